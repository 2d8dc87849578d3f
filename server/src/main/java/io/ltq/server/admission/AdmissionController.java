package io.ltq.server.admission;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.engine.execution.PreparedQuery;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.BacklogExtent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds the {@link AdmissionPolicy} with the load of this node, its queries and its peers. Thread-safe. */
public final class AdmissionController implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionController.class);
    private static final long PROBE_INTERVAL_MILLIS = 45;

    /** A query that left only this share of its documents unfinished still shows the size of its template. */
    private static final double MAX_STRAGGLER_SHARE = 0.1;

    /** The right of one query to run here. Its holder calls exactly one of the two methods. */
    public final class Permit {
        private final Ticket ticket;
        private final long admittedAtNanos = machine.time().getNanos();

        private Permit(Ticket ticket) {
            this.ticket = ticket;
            startingQueries.addQuery(ticket.submission.user());
        }

        /** Returns the {@link Submission#user}. */
        public String getUser() {
            return ticket.submission.user();
        }

        /** Wraps the query's fetch session; see {@link RegulatedSession}. */
        public FetchSession regulateSession(FetchSession session) {
            return new RegulatedSession(
                    session, ticket::isThrottled, throttle, overloadClock, machine.time()::getNanos);
        }

        /** Accounts for {@code query} until it stops. */
        public void trackQuery(QueryHandle query) {
            startingQueries.removeQuery(getUser());
            startingQueries.recordAcceptance(Duration.ofNanos(machine.time().getNanos() - admittedAtNanos));
            runningQueries.put(ticket, query);
            query.getStopFuture().thenRun(() -> {
                runningQueries.remove(ticket);
                policy.recordUsage(ticket, QueryUsage.measureQuery(query));
                policy.releaseTicket(ticket, isTruncated(query));
            });
        }

        /** Returns the permit of a query that did not start. */
        public void releaseUnused() {
            startingQueries.removeQuery(getUser());
            policy.releaseTicket(ticket, true);
        }
    }

    private record Peer(Member member, LoadReport report) {
        MemberLoad getLoad() {
            return new MemberLoad(report.utilization(), report.delaySeconds());
        }
    }

    private final AdmissionPolicy policy;
    private final StartingQueries startingQueries;
    private final QueueMonitor queues;
    private final Machine machine;
    private final WorkThrottle throttle;
    private final OverloadClock overloadClock = new OverloadClock();
    private final LoadSources sources;
    private final Map<Ticket, QueryHandle> runningQueries = Collections.synchronizedMap(new LinkedHashMap<>());
    private final ScheduledExecutorService sampler;
    private final AtomicLongArray refusalCounts = new AtomicLongArray(Refusal.values().length);
    private volatile List<Peer> readyPeers = List.of();
    private long lastSampleNanos;

    /** Starts sampling. {@code maxUtilization} is the share of the CPU that queries may use on average. */
    public AdmissionController(LoadSources sources, double maxUtilization) {
        this(sources, maxUtilization, Machine.ofProcess());
    }

    public AdmissionController(LoadSources sources, double maxUtilization, Machine machine) {
        this.sources = sources;
        this.machine = machine;
        sampler = machine.sampler();
        lastSampleNanos = machine.time().getNanos();
        policy = new AdmissionPolicy(machine.coreCount(), sources.queryLoops().size(), maxUtilization);
        startingQueries = new StartingQueries(machine.coreCount());
        queues = new QueueMonitor(sources, machine.time()::getNanos);
        throttle = new WorkThrottle(policy.getSpareRate(), machine.time().getNanos());

        sampler.scheduleWithFixedDelay(queues::submitProbes, 0, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        long tickMillis = ClusterTimes.TICK_INTERVAL.toMillis();
        sampler.scheduleWithFixedDelay(this::runSampler, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
    }

    /**
     * Throws {@code busy} if a new query is refused whoever sends it and whatever it costs, because neither this node nor,
     * if {@code mayForward}, a peer has room.
     */
    public void requireCapacity(boolean mayForward) {
        Refusal refusal = policy.findGeneralRefusal(mayForward);
        if (refusal != null) {
            throw refuseQuery(refusal);
        }
    }

    /** Returns a peer that should run {@code submission} instead of this node, or null. */
    public @Nullable Member findLessLoadedPeer(Submission submission) {
        Peer peer = policy.selectPeer(submission, readyPeers, Peer::report, machine.random());
        return peer == null ? null : peer.member();
    }

    /** Returns false if {@link #addTemplate} should precede the decision on {@code submission}. */
    public boolean containsTemplate(Submission submission) {
        return policy.containsTemplate(submission);
    }

    /** Derives a first estimate for queries like {@code submission} from its compiled {@code query}. */
    public void addTemplate(Submission submission, PreparedQuery query) {
        policy.addTemplate(
                submission,
                new QueryTemplate(query.getSeeds().size(), query.computeLinkDepth(QueryTemplate.MAX_LINK_DEPTH)));
    }

    /** Returns whether the first queries like {@code submission} have started too recently to predict its cost. */
    public boolean isAwaitingEstimate(Submission submission) {
        return policy.isAwaitingEstimate(submission);
    }

    /** Returns twice the time for which the first queries of a new template defer others, unless the node is saturated. */
    public static Duration getEstimateTimeout() {
        return Duration.ofSeconds(2L * QueryTemplate.OBSERVATION_SECONDS);
    }

    /** Returns a permit, or throws {@code busy}. */
    public Permit admitQuery(Submission submission) {
        synchronized (policy) {
            Refusal refusal =
                    policy.isAwaitingEstimate(submission) ? Refusal.NO_SPARE_CAPACITY : policy.findRefusal(submission);
            if (refusal != null) {
                throw refuseQuery(refusal);
            }
            // The policy does not know this limit, since it would forward the query, which costs a cold node more.
            if (!startingQueries.hasRoom(submission.user())) {
                throw refuseQuery(Refusal.COLD_START);
            }
            return new Permit(policy.admitQuery(submission));
        }
    }

    /** Returns false while further takeovers must wait, here or at another node, for earlier queries to progress. */
    public boolean hasRoomForTakeover() {
        return policy.hasRoomForTakeover();
    }

    /** Returns a permit whatever the load, for a query that the cluster has already accepted. */
    public Permit admitResumedQuery(String user, QueryRequest request) {
        return new Permit(policy.admitQuery(Submission.of(user, request)));
    }

    /** Returns the event loop on which the next query should run. */
    public ScheduledExecutorService selectEventLoop() {
        return queues.selectEventLoop();
    }

    /** Passes the loads of this node and its ready peers to {@code listener} once per second. */
    public void addLoadListener(Member self, Consumer<Map<Member, MemberLoad>> listener) {
        sampler.scheduleWithFixedDelay(
                () -> listener.accept(Stream.concat(readyPeers.stream(), Stream.of(new Peer(self, getLoadReport())))
                        .collect(Collectors.toMap(Peer::member, Peer::getLoad))),
                1,
                1,
                TimeUnit.SECONDS);
    }

    public int countPeerReports() {
        return sources.peerLoads().get().size();
    }

    /** Returns whether no query holds a permit. */
    public boolean isIdle() {
        return policy.isIdle();
    }

    public LoadReport getLoadReport() {
        return policy.createReport();
    }

    /** Returns the mean of the latest reports of all ready nodes. */
    public LoadReport getClusterReport() {
        return policy.getClusterReport();
    }

    /** Returns the standing delay, in seconds, by the name of each queue. */
    public Map<String, DoubleSupplier> getQueueDelays() {
        return queues.getDelays();
    }

    /** Returns the cluster's mean delay from which the window shrinks. */
    public double getTargetDelaySeconds() {
        return policy.getTargetDelaySeconds();
    }

    public long getRefusalCount(Refusal refusal) {
        return refusalCounts.get(refusal.ordinal());
    }

    @Override
    public void close() {
        sampler.shutdownNow();
    }

    private LtqException refuseQuery(Refusal refusal) {
        refusalCounts.incrementAndGet(refusal.ordinal());
        return new LtqException(ErrorCode.BUSY, refusal.getDetail() + "; retry later");
    }

    private void runSampler() {
        try {
            long nowNanos = machine.time().getNanos();
            double intervalSeconds = (nowNanos - lastSampleNanos) / 1e9;
            lastSampleNanos = nowNanos;
            overloadClock.expectSample(
                    nowNanos, nowNanos + 2 * TimeUnit.MILLISECONDS.toNanos(ClusterTimes.TICK_INTERVAL.toMillis()));
            sampleQueries();
            sampleLoad(intervalSeconds);
        } catch (RuntimeException exception) {
            // An exception would cancel the periodic task, after which the window would never change.
            LOG.error("Sampling the load failed", exception);
        }
    }

    private void sampleQueries() {
        // The map's lock orders each update before the release of its ticket.
        List.copyOf(runningQueries.keySet())
                .forEach(key -> runningQueries.computeIfPresent(key, (ticket, query) -> {
                    policy.recordUsage(ticket, QueryUsage.measureQuery(query));
                    return query;
                }));
    }

    private void sampleLoad(double intervalSeconds) {
        readyPeers = listReadyPeers(sources.peerLoads().get());
        LoadSample sample = new LoadSample(
                intervalSeconds,
                machine.cpuUtilization().applyAsDouble(intervalSeconds),
                queues.sampleQueues(intervalSeconds),
                queues.computeOwnerDelaySeconds(),
                sources.memoryUtilization().getAsDouble(),
                sources.poolDelayedQueryCount().getAsInt(),
                sources.backlogExtent().get() != BacklogExtent.NONE,
                queues.getParserWaitingCount());
        policy.recordSample(sample, readyPeers.stream().map(Peer::report).toList());
        throttle.setRate(policy.getSpareRate());
        overloadClock.recordInterval(
                intervalSeconds,
                Math.max(sample.delaySeconds(), getClusterReport().delaySeconds()));
    }

    private static List<Peer> listReadyPeers(Map<Member, PeerLoad> loads) {
        List<Peer> peers = new ArrayList<>();
        loads.forEach((member, load) -> {
            LoadReport report = LoadReport.decodeBytes(load.report());
            if (report != null) {
                peers.add(new Peer(member, report));
            }
        });
        return peers;
    }

    private static boolean isTruncated(QueryHandle query) {
        if (!(query.getTerminalEvent() instanceof QueryEvent.End end)) {
            return true;
        }
        int unfinishedCount =
                end.reasons().getOrDefault(Reason.CANCELLED, 0) + end.reasons().getOrDefault(Reason.DEADLINE, 0);
        int readCount = end.counts().getOrDefault(Outcome.READ, 0);
        return readCount == 0 || unfinishedCount > MAX_STRAGGLER_SHARE * readCount;
    }
}
