package io.ltq.server.admission;

/**
 * The admitted time of compute-bound queries that exceeds what the query loops had to spare: a leaky bucket for all of
 * them, and one for those of normal priority. They wait for no pod, so every second in the bucket is a second of their
 * latency, and the bucket is much smaller than that of the {@link WorkBacklog}. Not thread-safe.
 */
final class ComputationBacklog {
    private static final double BUCKET_SECONDS_PER_LOOP = 0.5;

    /** Less than this is no more than the cost of a few hundred documents, so the {@link WorkBacklog} suffices. */
    private static final double MIN_COMPUTATION_SECONDS = 0.01;

    private static final double MIN_LOOP_SHARE = 0.1;

    private final int loopCount;
    private final double targetUtilization;
    private double normalSeconds;
    private double totalSeconds;

    /** The time that other queries have run since the last {@link #advanceClock}. */
    private double traversalSeconds;

    ComputationBacklog(int loopCount, double targetUtilization) {
        this.loopCount = loopCount;
        this.targetUtilization = targetUtilization;
    }

    boolean hasRoom(Priority priority, double computationSeconds) {
        return computationSeconds < MIN_COMPUTATION_SECONDS
                || (priority == Priority.NORMAL ? normalSeconds : totalSeconds) < BUCKET_SECONDS_PER_LOOP * loopCount;
    }

    /** Replaces the charge of one query, which takes at most one loop's bucket from the others of normal priority. */
    void replaceCharge(Priority priority, double oldSeconds, double newSeconds) {
        totalSeconds = Math.max(0, totalSeconds + newSeconds - oldSeconds);
        if (priority == Priority.NORMAL) {
            double increase =
                    Math.min(newSeconds, BUCKET_SECONDS_PER_LOOP) - Math.min(oldSeconds, BUCKET_SECONDS_PER_LOOP);
            normalSeconds = Math.max(0, normalSeconds + increase);
        }
    }

    void recordUsage(QueryUsage oldUsage, QueryUsage newUsage) {
        if (!newUsage.isComputeBound()) {
            traversalSeconds += (double) (newUsage.cpuNanos() - oldUsage.cpuNanos()) / 1e9;
        }
    }

    void advanceClock(double seconds) {
        double loopSeconds = loopCount * seconds;
        double spareSeconds =
                Math.max(MIN_LOOP_SHARE * loopSeconds, targetUtilization * loopSeconds - traversalSeconds);
        normalSeconds = Math.max(0, normalSeconds - spareSeconds);
        totalSeconds = Math.max(0, totalSeconds - spareSeconds);
        traversalSeconds = 0;
    }

    void clear() {
        normalSeconds = 0;
        totalSeconds = 0;
    }
}
