package io.ltq.server.admission;

import io.ltq.cluster.membership.balance.Medians;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.fetch.BacklogExtent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Measures the standing delay of each queue in which this node's work waits, and places new queries by it. Thread-safe. */
final class QueueMonitor {
    /** The length of a slice. Smaller differences between query loops are noise. */
    private static final double BASE_DELAY_SECONDS = 0.001;

    /** The delay that stands for a connection backlog, whose length is not measured. It makes the node refuse. */
    private static final double CONNECTION_BACKLOG_SECONDS = 2 * AdmissionPolicy.MAX_DELAY_SECONDS;

    /**
     * The delay that stands for one query per loop whose bodies wait for a thread. Queries take turns, so a probe sees only
     * one slice of each, and not the seconds of parsing behind it. Two such queries per loop keep the threads busy.
     */
    private static final double SECONDS_PER_QUERY_AWAITING_PARSER = WorkWindow.TARGET_DELAY_SECONDS / 2;

    private static final String REQUEST_QUEUE = "requests";

    /**
     * A loop that is short of time defers background requests first, and only the end of a query waits for those. At this
     * weight a single node limits the cluster once they wait for over 2 s. See journal/admission-single-node.md.
     */
    private static final double OWNER_REQUEST_WEIGHT = 1.0 / 3;

    private record Queue(DoubleSupplier sampler, DelayFilter filter) {}

    private static final class QueryLoop {
        private final ScheduledExecutorService executor;
        private final ExecutorProbe probe;
        private final DelayFilter delay = new DelayFilter();

        /** Decays with {@link AdmissionPolicy#FLIGHT_SECONDS}. The delay does not show these queries yet. */
        private double recentQueryCount;

        private QueryLoop(ScheduledExecutorService executor, ExecutorProbe probe) {
            this.executor = executor;
            this.probe = probe;
        }

        private double sampleDelaySeconds() {
            double seconds = probe.sampleDelaySeconds();
            delay.addSample(seconds);
            return seconds;
        }
    }

    private final List<ExecutorProbe> probes = new ArrayList<>();
    private final List<QueryLoop> queryLoops;
    private final Map<String, Queue> queues = new LinkedHashMap<>();
    private final LongSupplier nanoClock;
    private double parserWaitingCount;
    private long parserWaitNanos;
    private long parserWaitSampledAtNanos;

    QueueMonitor(LoadSources sources, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        queryLoops = sources.queryLoops().stream()
                .map(loop -> new QueryLoop(loop, createProbe(loop)))
                .toList();
        addMeanQueue(
                "query_loops",
                queryLoops.stream()
                        .<DoubleSupplier>map(loop -> loop::sampleDelaySeconds)
                        .toList());
        sources.executors()
                .forEach((name, executors) -> addMeanQueue(
                        name,
                        executors.stream()
                                .<DoubleSupplier>map(executor -> createProbe(executor)::sampleDelaySeconds)
                                .toList()));
        // The delay of a few paths is that of their peers, not of this node.
        addQueue(
                "peers",
                () -> Medians.computeLowerMedian(
                                sources.peerLoads().get().values().stream().mapToDouble(PeerLoad::queueingDelayNanos))
                        / 1e9);
        addQueue(REQUEST_QUEUE, () -> sources.backlogDelayNanos().getAsLong() / 1e9);
        parserWaitSampledAtNanos = nanoClock.getAsLong();
        addQueue(
                "bodies", () -> sampleBodyDelaySeconds(sources.parserWaitNanos().getAsLong()));
        addQueue(
                "connections",
                () -> sources.backlogExtent().get() == BacklogExtent.WIDESPREAD ? CONNECTION_BACKLOG_SECONDS : 0);
    }

    void submitProbes() {
        probes.forEach(ExecutorProbe::submitProbe);
    }

    /** Samples every queue, and returns the longest standing delay. */
    synchronized double sampleQueues(double intervalSeconds) {
        double maxDelaySeconds = 0;
        for (Queue queue : queues.values()) {
            queue.filter().addSample(queue.sampler().getAsDouble());
            maxDelaySeconds = Math.max(maxDelaySeconds, queue.filter().getDelaySeconds());
        }
        queryLoops.forEach(
                loop -> loop.recentQueryCount *= Math.exp(-intervalSeconds / AdmissionPolicy.FLIGHT_SECONDS));
        return maxDelaySeconds;
    }

    /** Returns the standing delay by which this node, if it alone has one, holds up the queries of all nodes. */
    synchronized double computeOwnerDelaySeconds() {
        return queues.entrySet().stream()
                .mapToDouble(entry -> entry.getValue().filter().getDelaySeconds()
                        * (entry.getKey().equals(REQUEST_QUEUE) ? OWNER_REQUEST_WEIGHT : 1))
                .max()
                .orElseThrow();
    }

    /** Returns the mean number of queries whose bodies waited for a thread in the latest sampling interval. */
    synchronized double getParserWaitingCount() {
        return parserWaitingCount;
    }

    synchronized ScheduledExecutorService selectEventLoop() {
        QueryLoop selected = Collections.min(
                queryLoops,
                Comparator.comparingDouble(
                        loop -> (1 + loop.recentQueryCount) * (BASE_DELAY_SECONDS + loop.delay.getDelaySeconds())));
        selected.recentQueryCount++;
        return selected.executor;
    }

    /** Returns the standing delay, in seconds, by the name of each queue. */
    Map<String, DoubleSupplier> getDelays() {
        Map<String, DoubleSupplier> delays = new LinkedHashMap<>();
        queues.forEach((name, queue) -> delays.put(name, queue.filter()::getDelaySeconds));
        return delays;
    }

    /** The growth of the summed waits per unit of time is the mean number of queries that wait. */
    private double sampleBodyDelaySeconds(long newWaitNanos) {
        long nowNanos = nanoClock.getAsLong();
        parserWaitingCount =
                (double) (newWaitNanos - parserWaitNanos) / (double) Math.max(1, nowNanos - parserWaitSampledAtNanos);
        parserWaitNanos = newWaitNanos;
        parserWaitSampledAtNanos = nowNanos;
        return SECONDS_PER_QUERY_AWAITING_PARSER * parserWaitingCount / queryLoops.size();
    }

    private ExecutorProbe createProbe(Executor executor) {
        ExecutorProbe probe = new ExecutorProbe(executor, nanoClock);
        probes.add(probe);
        return probe;
    }

    private void addMeanQueue(String name, List<DoubleSupplier> samplers) {
        addQueue(
                name,
                () -> samplers.stream()
                        .mapToDouble(DoubleSupplier::getAsDouble)
                        .average()
                        .orElse(0));
    }

    private void addQueue(String name, DoubleSupplier sampler) {
        queues.put(name, new Queue(sampler, new DelayFilter()));
    }
}
