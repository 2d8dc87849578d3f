package io.ltq.server.admission;

/**
 * The work, in documents, that the cluster may have in flight per node. Every query loads every node as an owner, so all
 * nodes adapt it to the same signals: the CPU utilization and the standing delay of the median node.
 *
 * <p>Invariants: the size grows toward the work that the measured CPU time per document allows. It shrinks, other than by
 * disuse, only if the median node has both a standing queue and less than a quarter of its CPU time idle, or if a fifth of
 * the nodes have long queues. Not thread-safe. The constants come from journal/admission-median.md.
 */
final class WorkWindow {
    /** A first result waits in a dozen queues, whose peaks are twice this, and may be 250 ms late. */
    static final double TARGET_DELAY_SECONDS = 0.008;

    static final double SATURATED_UTILIZATION = 0.9;

    /** From this {@link LoadReport#lastingDelaySeconds} on, a single node reduces the usable share. */
    private static final double MAX_LASTING_DELAY_SECONDS = 0.22;

    /** Below this, delay comes from the host's scheduling or from single bursts, which refusals hardly remove. */
    private static final double TARGET_UTILIZATION = 0.75;

    /** The limit of {@link ClusterLoad#upperDelaySeconds}. One thread can be saturated while other cores are idle. */
    private static final double MAX_UPPER_DELAY_SECONDS = 0.04;

    /** What a JVM can carry before it has compiled its hot paths. */
    private static final double INITIAL_SIZE_PER_CORE = 10_000;

    private static final double MIN_SIZE_PER_CORE = 3_000;

    /** Far above what any core carries. From here, overload brings the size back within seconds. */
    private static final double MAX_SIZE_PER_CORE = 300_000;

    /** About the fill at which admission limits the rate of homepages; see {@link AdmissionPolicy#REFILL_SECONDS}. */
    private static final double LIMITING_FILL = 0.7;

    /** The window grows from this fill on, so that a rise of the load or of the pods' latency causes no refusal. */
    private static final double GROWTH_FILL = 0.48;

    /** Utilization is nearly linear in the work, so it permits large steps. */
    private static final double CPU_GAIN_PER_SECOND = 0.3;

    /** Delay rises steeply near saturation, so larger steps overshoot. */
    private static final double DELAY_GAIN_PER_SECOND = 0.1;

    private static final double MAX_DECREASE_PER_SECOND = 0.4;

    /** Utilization cannot exceed its target by more than a third. This power gives it the range of the delay. */
    private static final double CPU_OVERLOAD_EXPONENT = 3;

    private static final double DECAY_PER_SECOND = 0.015;

    /** An unused window decays to this share of its size, since caches and connections expire but compiled code stays. */
    private static final double RETAINED_SHARE = 0.6;

    /** The time from a query's admission until the reported utilization includes it. */
    private static final double UTILIZATION_LAG_SECONDS = 2.5;

    /** The time in which the usable share returns from 0 to 1. With less, a saturated owner's queue oscillates. */
    private static final double RECOVERY_SECONDS = 10;

    /** A node that joins, or has missed reports, adopts the others' size within about this time. */
    private static final double CONVERGENCE_SECONDS = 1;

    private final double initialSize;
    private final double minSize;
    private final double maxSize;
    private final double maxUtilization;
    private final MovingAverage meanFill = new MovingAverage(UTILIZATION_LAG_SECONDS, 0);
    private double size;
    private double lastUsedSize;
    private double usableShare = 1;

    // Each of these is 1 at its target.
    private double cpuLoad;
    private double delayLoad;
    private double upperDelayLoad;
    private double hardLimitLoad;

    /** Above {@code maxUtilization} of the CPU, the window falls although nothing waits. */
    WorkWindow(int coreCount, double maxUtilization) {
        initialSize = INITIAL_SIZE_PER_CORE * coreCount;
        minSize = MIN_SIZE_PER_CORE * coreCount;
        maxSize = MAX_SIZE_PER_CORE * coreCount;
        this.maxUtilization = maxUtilization;
        size = initialSize;
    }

    /** See {@link LoadSample} for {@code compilationShare}. */
    void recordLoad(double intervalSeconds, ClusterLoad cluster, double compilationShare) {
        LoadReport typical = cluster.typical();
        cpuLoad = typical.utilization() / TARGET_UTILIZATION;
        delayLoad = typical.delaySeconds() / TARGET_DELAY_SECONDS;
        // Compilers saturate a cold JVM, but are no cost of its queries.
        double queryUtilization = typical.utilization() * (1 - compilationShare);
        upperDelayLoad = cluster.upperDelaySeconds() / MAX_UPPER_DELAY_SECONDS;
        hardLimitLoad = Math.max(upperDelayLoad, queryUtilization / maxUtilization);
        double slowestLoad = Math.max(1, cluster.lastingDelaySeconds() / MAX_LASTING_DELAY_SECONDS);
        usableShare = Math.min(usableShare + intervalSeconds / RECOVERY_SECONDS, Math.pow(slowestLoad, -2));
        // Short queries are limited by their rate while little of their work is in flight.
        double fill = Math.max(typical.background().work() / size, Math.min(LIMITING_FILL, typical.usedBurst()));
        meanFill.addSample(fill, intervalSeconds);
        double changePerSecond = getLoad() > 1 ? -computeDecreasePerSecond(fill) : computeGrowthPerSecond(fill);
        if (changePerSecond != 0) {
            lastUsedSize = size;
        } else if (size > RETAINED_SHARE * lastUsedSize && usableShare == 1) {
            changePerSecond = -DECAY_PER_SECOND * (1 - meanFill.getMean());
        }
        size += (typical.windowSize() - size) * Math.min(1, intervalSeconds / CONVERGENCE_SECONDS);
        // A pause of this process makes one interval long, and says nothing about the rest of it.
        size = Math.max(minSize, Math.min(maxSize, size * Math.exp(changePerSecond * Math.min(1, intervalSeconds))));
    }

    /** Returns the median delay from which the size certainly shrinks at the present utilization. */
    double getTargetDelaySeconds() {
        return cpuLoad < 1 ? MAX_UPPER_DELAY_SECONDS : TARGET_DELAY_SECONDS;
    }

    double getSize() {
        return size;
    }

    /** Returns 1 unless one node has been so far behind for seconds that every query is late until its pods have moved. */
    double getUsableShare() {
        return usableShare;
    }

    /** Returns the cluster's load, where 1 is the load from which the size shrinks. */
    double getLoad() {
        return Math.max(Math.min(cpuLoad, delayLoad), hardLimitLoad);
    }

    /** Returns 1 if no work waits, and 0 from twice the target delay on. */
    double getHeadroom() {
        return Math.max(0, usableShare - delayLoad / 2);
    }

    private double computeDecreasePerSecond(double fill) {
        // A cold JVM's compilers use all CPU time even beside few queries, which is no reason to shrink a small window.
        boolean isBarelyUsed = size < 2 * initialSize && fill < LIMITING_FILL / 2;
        double overload = isBarelyUsed ? 1 : Math.min(Math.pow(cpuLoad, CPU_OVERLOAD_EXPONENT), delayLoad);
        return MAX_DECREASE_PER_SECOND * (1 - 1 / Math.max(overload, hardLimitLoad));
    }

    private double computeGrowthPerSecond(double fill) {
        // Above LIMITING_FILL * cpuLoad, a full window would take less CPU time than the target.
        boolean isNeeded = size < initialSize || fill > Math.min(GROWTH_FILL, LIMITING_FILL * cpuLoad);
        if (usableShare < 1 || !isNeeded) {
            return 0;
        }
        // The signals do not show yet what was admitted in the last seconds.
        double pendingLoad = Math.max(0, fill - meanFill.getMean());
        double cpuGrowth = CPU_GAIN_PER_SECOND * (1 - pendingLoad - Math.max(cpuLoad, hardLimitLoad));
        // A saturated CPU that causes no queue is busy with compilers or with other processes.
        boolean isUnrelated = maxUtilization == 1 && cpuLoad * TARGET_UTILIZATION > SATURATED_UTILIZATION;
        double load = isUnrelated ? Math.min(getLoad(), Math.max(2 * delayLoad, upperDelayLoad)) : getLoad();
        return Math.max(0, Math.max(cpuGrowth, DELAY_GAIN_PER_SECOND * (1 - pendingLoad - load)));
    }
}
