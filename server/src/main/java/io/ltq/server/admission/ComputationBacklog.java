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
    private double normalSeconds;
    private double totalSeconds;
    private int normalRunnableCount;
    private int totalRunnableCount;

    /** The time that all queries have run since the last {@link #advanceClock}. */
    private double busySeconds;

    ComputationBacklog(int loopCount, double targetUtilization) {
        this.loopCount = loopCount;
        this.targetUtilization = targetUtilization;
    }

    boolean hasRoom(Priority priority, double computationSeconds) {
        boolean isNormal = priority == Priority.NORMAL;
        return computationSeconds < MIN_COMPUTATION_SECONDS
                || ((isNormal ? normalSeconds : totalSeconds) < BUCKET_SECONDS_PER_LOOP * loopCount
                        && (isNormal ? normalRunnableCount : totalRunnableCount) <= loopCount);
    }

    void replaceCharge(Priority priority, double oldSeconds, double newSeconds) {
        totalSeconds = Math.max(0, totalSeconds + newSeconds - oldSeconds);
        normalSeconds = Math.max(
                0, normalSeconds + getNormalSeconds(priority, newSeconds) - getNormalSeconds(priority, oldSeconds));
    }

    void recordBusyTime(long nanos) {
        busySeconds += (double) nanos / 1e9;
    }

    void advanceClock(double seconds, Collection<Ticket> runningTickets) {
        double loopSeconds = loopCount * seconds;
        normalSeconds = Math.max(0, normalSeconds - targetUtilization * loopSeconds);
        totalSeconds = Math.max(0, totalSeconds - targetUtilization * loopSeconds);
        normalRunnableCount = 0;
        totalRunnableCount = 0;
        if (busySeconds >= SATURATED_SHARE * loopSeconds) {
            runningTickets.stream().filter(ticket -> ticket.isComputing).forEach(ticket -> {
                totalRunnableCount++;
                normalRunnableCount +=
                        getNormalSeconds(ticket.priority, ticket.charge.computationSeconds()) > 0 ? 1 : 0;
            });
        }
        busySeconds = 0;
    }

    void clear() {
        normalSeconds = 0;
        totalSeconds = 0;
        normalRunnableCount = 0;
        totalRunnableCount = 0;
    }

    private static double getNormalSeconds(Priority priority, double seconds) {
        return priority == Priority.NORMAL && seconds <= MAX_NORMAL_SECONDS ? seconds : 0;
    }
}
