package io.ltq.server.admission;

import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.cluster.Member;
import io.ltq.engine.execution.QueryHandle;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds the {@link AdmissionPolicy} with the load of this node, its queries and its peers. Thread-safe. */
public final class AdmissionController implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionController.class);
    private static final long PROBE_INTERVAL_MILLIS = 10;
    private static final long SAMPLE_INTERVAL_MILLIS = 100;
    private static final double OVERLOAD_UTILIZATION = 0.85;

    /** A query that left only this share of its documents unfinished still shows the size of its template. */
    private static final double MAX_STRAGGLER_SHARE = 0.1;

    /** The right of one query to run here. Its holder calls exactly one of the two methods. */
    public final class Permit {
        private final AdmissionPolicy.Ticket ticket;

        private Permit(AdmissionPolicy.Ticket ticket) {
            this.ticket = ticket;
        }

        /** Accounts for {@code query} until it stops. */
        public void trackQuery(QueryHandle query) {
            runningQueries.put(ticket, query);
            query.getStopFuture().thenRun(() -> {
                runningQueries.remove(ticket);
                recordProgress(ticket, query);
                policy.releaseTicket(ticket, isTruncated(query));
            });
        }

        /** Returns the permit of a query that did not start. */
        public void releaseUnused() {
            policy.releaseTicket(ticket, true);
        }
    }

    private final AdmissionPolicy policy;
    private final LoadMonitor monitor;
    private final DoubleSupplier memoryUtilization;
    private final Supplier<Map<Member, LoadReport>> peerLoads;
    private final Map<AdmissionPolicy.Ticket, QueryHandle> runningQueries = new ConcurrentHashMap<>();
    private final ScheduledExecutorService sampler =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("ltq-admission", true));
    private final int coreCount;
    private final AtomicLong overloadNanos = new AtomicLong();
    private long lastSampleNanos = System.nanoTime();

    /**
     * Starts sampling.
     *
     * @param eventLoops the loops that run queries and fetches, one per core
     * @param memoryUtilization the used share of the memory for running queries
     */
    public AdmissionController(
            List<? extends Executor> eventLoops,
            double targetUtilization,
            DoubleSupplier memoryUtilization,
            Supplier<Map<Member, LoadReport>> peerLoads) {
        this.memoryUtilization = memoryUtilization;
        this.peerLoads = peerLoads;
        coreCount = eventLoops.size();
        policy = new AdmissionPolicy(coreCount, targetUtilization);
        monitor = new LoadMonitor(eventLoops);
        sampler.scheduleWithFixedDelay(monitor::probeNextLoop, 0, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        sampler.scheduleWithFixedDelay(
                this::takeSample, SAMPLE_INTERVAL_MILLIS, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns whether the first queries like {@code request} have started too recently to predict its cost. */
    public boolean isAwaitingEstimate(QueryRequest request) {
        return policy.isAwaitingEstimate(QueryTemplate.computeHash(request));
    }

    /** Returns a permit, or null if this node has no room. {@code client} is the unit of fairness. */
    public @Nullable Permit tryAdmitQuery(String client, QueryRequest request) {
        AdmissionPolicy.Ticket ticket =
                policy.tryAdmitQuery(client, QueryTemplate.computeHash(request), request.maxDocuments());
        return ticket == null ? null : new Permit(ticket);
    }

    /** Returns a permit whatever the load, for a query that the cluster has already accepted. */
    public Permit admitResumedQuery(String client, QueryRequest request) {
        return new Permit(policy.admitQuery(client, QueryTemplate.computeHash(request), request.maxDocuments()));
    }

    /** Returns a peer that should run the next query, or null. It is a random one: all would pick the least loaded. */
    public @Nullable Member findLessLoadedPeer() {
        LoadReport load = getLoadReport();
        double pressureLimit = policy.getPeerPressureLimit();
        List<Member> candidates = peerLoads.get().entrySet().stream()
                .filter(entry -> entry.getValue().pressure() < pressureLimit
                        || entry.getValue().hasMuchMoreIdleCpuThan(load))
                .map(Map.Entry::getKey)
                .toList();
        return candidates.isEmpty()
                ? null
                : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    public boolean hasPeerReports() {
        return !peerLoads.get().isEmpty();
    }

    /** Returns whether no query holds a permit. */
    public boolean isIdle() {
        return policy.isIdle();
    }

    public LoadReport getLoadReport() {
        return new LoadReport((float) monitor.getUtilization(), (float) policy.getPressure());
    }

    /** Returns the total time for which queries competed for a saturated CPU, here or on the peers. */
    public long getOverloadNanos() {
        return overloadNanos.get();
    }

    public double getLagSeconds() {
        return monitor.getLagSeconds();
    }

    /** Returns the estimated documents per second of this node's queries at full utilization. */
    public double getCapacity() {
        return policy.getCapacity();
    }

    @Override
    public void close() {
        sampler.shutdownNow();
    }

    private void takeSample() {
        try {
            long nowNanos = System.nanoTime();
            double intervalSeconds = (nowNanos - lastSampleNanos) / 1e9;
            lastSampleNanos = nowNanos;
            monitor.takeSample(intervalSeconds);
            // The map's lock orders each update before the release of its ticket.
            runningQueries
                    .keySet()
                    .forEach(key -> runningQueries.computeIfPresent(key, (ticket, query) -> {
                        recordProgress(ticket, query);
                        return query;
                    }));
            // Most of a query's fetches run on other nodes, so their load limits this node's queries too.
            double peerUtilization = peerLoads.get().values().stream()
                    .mapToDouble(LoadReport::utilization)
                    .average()
                    .orElse(0);
            double utilization = Math.max(monitor.getUtilization(), peerUtilization);
            // Queries that each have a core to themselves are slow on their own account.
            if (utilization > OVERLOAD_UTILIZATION && runningQueries.size() > coreCount) {
                overloadNanos.addAndGet((long) (intervalSeconds * 1e9));
            }
            policy.recordSample(new LoadSample(
                    intervalSeconds, utilization, monitor.getLagSeconds(), memoryUtilization.getAsDouble()));
        } catch (RuntimeException exception) {
            // An exception would cancel the periodic task, after which the backlog would never drain.
            LOG.error("Sampling the load failed", exception);
        }
    }

    private static boolean isTruncated(QueryHandle query) {
        if (!(query.getTerminalEvent() instanceof QueryEvent.End end)) {
            return true;
        }
        int unfinishedCount =
                end.reasons().getOrDefault(Reason.CANCELLED, 0) + end.reasons().getOrDefault(Reason.DEADLINE, 0);
        return unfinishedCount > MAX_STRAGGLER_SHARE * end.counts().getOrDefault(Outcome.READ, 0);
    }

    private void recordProgress(AdmissionPolicy.Ticket ticket, QueryHandle query) {
        QueryEvent.Progress progress = query.getProgress();
        int settledCount = 0;
        for (Map.Entry<Outcome, Integer> count : progress.counts().entrySet()) {
            settledCount += count.getKey() == Outcome.SKIPPED ? 0 : count.getValue();
        }
        policy.recordProgress(ticket, settledCount, progress.documentsPending());
        policy.recordCpuTime(ticket, query.getCpuNanos());
    }
}
