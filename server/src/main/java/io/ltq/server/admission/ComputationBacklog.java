package io.ltq.server.admission;

import java.util.Collection;

/**
 * Limits compute-bound queries by the time of the query loops. They wait for no pod, so every second of backlog is a
 * second of their latency. A small leaky bucket paces them by their estimates, and the length of the run queue corrects
 * for wrong ones. Queries of normal priority compete only with each other. Not thread-safe.
 */
final class ComputationBacklog {
    private static final double BUCKET_SECONDS_PER_LOOP = 0.4;

    /** Less than this is the cost of a few hundred documents, for which the {@link WorkBacklog} suffices. */
    private static final double MIN_COMPUTATION_SECONDS = 0.01;

    /** A query whose charge grows beyond this no longer counts against those of normal priority. */
    private static final double MAX_NORMAL_SECONDS = 2.5;

    /** Below this share of the loops' time, queries that have run lately are waiting for documents, not for a loop. */
    private static final double SATURATED_SHARE = 0.8;

    private final int loopCount;
    private final double targetUtilization;
    private final PriorityBuckets buckets = new PriorityBuckets(MAX_NORMAL_SECONDS);
    private int normalRunnableCount;
    private int totalRunnableCount;

    /** The time that all queries have run since the last {@link #advanceClock}. */
    private double busySeconds;

    ComputationBacklog(int loopCount, double targetUtilization) {
        this.loopCount = loopCount;
        this.targetUtilization = targetUtilization;
    }

    boolean hasRoom(Priority priority, double computationSeconds) {
        int runnableCount = priority == Priority.NORMAL ? normalRunnableCount : totalRunnableCount;
        return computationSeconds < MIN_COMPUTATION_SECONDS
                || (buckets.getLevel(priority) < BUCKET_SECONDS_PER_LOOP * loopCount && runnableCount <= loopCount);
    }

    void replaceCharge(Priority priority, double oldSeconds, double newSeconds) {
        buckets.replaceCharge(priority, oldSeconds, newSeconds);
    }

    void recordBusyTime(long nanos) {
        busySeconds += (double) nanos / 1e9;
    }

    void advanceClock(double seconds, Collection<Ticket> runningTickets) {
        double loopSeconds = loopCount * seconds;
        for (Priority priority : Priority.values()) {
            buckets.drainBucket(priority, targetUtilization * loopSeconds);
        }
        normalRunnableCount = 0;
        totalRunnableCount = 0;
        if (busySeconds >= SATURATED_SHARE * loopSeconds) {
            runningTickets.stream().filter(ticket -> ticket.isComputing).forEach(ticket -> {
                totalRunnableCount++;
                normalRunnableCount +=
                        buckets.getNormalCharge(ticket.priority, ticket.charge.computationSeconds()) > 0 ? 1 : 0;
            });
        }
        busySeconds = 0;
    }

    void clear() {
        buckets.clear();
        normalRunnableCount = 0;
        totalRunnableCount = 0;
    }
}
