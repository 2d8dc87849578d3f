package io.ltq.server.admission;

/**
 * The work, in documents, that the cluster may have in flight per node. Every query loads every node as an owner, so all
 * nodes adapt it to the same signal: the standing delay of {@link LoadReport#average}, less its baseline.
 *
 * <p>The delay follows a change of the size by seconds, so the {@link Throughput} bounds each change. The size falls quickly
 * only to just below what the cluster still finishes, and exceeds its recent mean only while more work raises that rate.
 * After a transient overload it returns to near that mean as soon as the queues are short. Not thread-safe. The constants
 * come from journal/admission.md and journal/admission-transients.md.
 */
final class WorkWindow {
    /** The delay above the baseline. A first result waits in a dozen queues, whose peaks are twice this, and may be 250 ms late. */
    static final double TARGET_DELAY_SECONDS = 0.008;

    /** Delay at a lower utilization is the machines' baseline, such as the host's scheduling, which refusals do not remove. */
    private static final double MAX_BASELINE_UTILIZATION = 0.5;

    /** Every query waits for the slowest owner, whose {@link LastingDelay} beyond this scales the window down. */
    static final double MAX_NODE_DELAY_SECONDS = AdmissionPolicy.MAX_DELAY_SECONDS / 2;

    /** What a JVM can carry before it has compiled its hot paths. */
    private static final double INITIAL_SIZE_PER_CORE = 10_000;

    private static final double MIN_SIZE_PER_CORE = 3_000;

    /** Far above what any core carries. From here, overload brings the size back within seconds. */
    private static final double MAX_SIZE_PER_CORE = 300_000;

    /** About the fill at which admission limits the rate of homepages; see {@link AdmissionPolicy#REFILL_SECONDS}. */
    private static final double LIMITING_FILL = 0.7;

    /** While nothing waits, the window grows from this much below {@link #LIMITING_FILL}, ahead of a rising load. */
    private static final double MAX_RESERVED_FILL = 0.25;

    /** Work becomes load a second or two after its admission, so faster changes overshoot. */
    private static final double MAX_GROWTH_PER_SECOND = 0.1;

    private static final double MAX_DECREASE_PER_SECOND = 0.4;

    /** At this share of the size that sustains the throughput, the queues drain. The delay shows that only seconds later. */
    private static final double DRAINING_SHARE = 0.8;

    private static final double MAX_DRAINING_DECREASE_PER_SECOND = 0.05;

    /** Longer than a collection cycle or a failover, so that the mean size over this time outlasts them. */
    private static final double RECENT_SECONDS = 20;

    /** The size returns quickly to this share of its recent mean. That mean itself may be above the capacity. */
    private static final double RESTORED_SHARE = 0.85;

    /** While nothing waits, this part of the distance to the restored size, on a logarithmic scale, is covered in a second. */
    private static final double RESTORATION_PER_SECOND = 0.8;

    /** An unused window returns to its initial size, since caches and connections expire. */
    private static final double DECAY_PER_SECOND = 0.01;

    /** Growth resumes over this time after a decrease, so that a cluster with bursty queues seldom has one. */
    private static final double RECOVERY_SECONDS = 10;

    /** A node that joins, or has missed reports, adopts the others' size within about this time. */
    private static final double CONVERGENCE_SECONDS = 3;

    private final double initialSize;
    private final double minSize;
    private final double maxSize;
    private final double maxUtilization;
    private final MovingAverage baselineSeconds = new MovingAverage(CONVERGENCE_SECONDS, 0);
    private final Throughput throughput = new Throughput();
    private final MovingAverage recentSize;
    private double size;
    private double usableShare = 1;
    private double delayLoad;
    private double secondsSinceDecrease = RECOVERY_SECONDS;

    /** Above {@code maxUtilization} of the CPU, the window falls although nothing waits. */
    WorkWindow(int coreCount, double maxUtilization) {
        initialSize = INITIAL_SIZE_PER_CORE * coreCount;
        minSize = MIN_SIZE_PER_CORE * coreCount;
        maxSize = MAX_SIZE_PER_CORE * coreCount;
        this.maxUtilization = maxUtilization;
        size = initialSize;
        recentSize = new MovingAverage(RECENT_SECONDS, initialSize);
    }

    /** Adapts the size to the {@code cluster}'s mean report, and to the longest {@link LastingDelay} of a node. */
    void recordLoad(double intervalSeconds, LoadReport cluster, double maxDelaySeconds) {
        if (cluster.utilization() < MAX_BASELINE_UTILIZATION || cluster.delaySeconds() < baselineSeconds.getMean()) {
            baselineSeconds.addSample(Math.min(cluster.delaySeconds(), TARGET_DELAY_SECONDS), intervalSeconds);
        }
        delayLoad = Math.max(0, cluster.delaySeconds() - baselineSeconds.getMean()) / TARGET_DELAY_SECONDS;
        usableShare = Math.min(
                usableShare + intervalSeconds / RECOVERY_SECONDS,
                MAX_NODE_DELAY_SECONDS / Math.max(MAX_NODE_DELAY_SECONDS, maxDelaySeconds));
        double load = Math.max(delayLoad, cluster.utilization() / maxUtilization);
        secondsSinceDecrease = load > 1 ? 0 : secondsSinceDecrease + intervalSeconds;
        throughput.recordLoad(intervalSeconds, cluster);
        recentSize.addSample(size, Math.min(1, intervalSeconds));
        double changePerSecond = load > 1 ? -computeDecreasePerSecond(load) : computeGrowthPerSecond(cluster);
        size += (cluster.windowSize() - size) * Math.min(1, intervalSeconds / CONVERGENCE_SECONDS);
        // A pause of this process makes one interval long, and says nothing about the rest of it.
        size = Math.max(minSize, Math.min(maxSize, size * Math.exp(changePerSecond * Math.min(1, intervalSeconds))));
    }

    /** Returns the delay at which the size stops growing. */
    double getTargetDelaySeconds() {
        return baselineSeconds.getMean() + TARGET_DELAY_SECONDS;
    }

    double getSize() {
        return size;
    }

    /** Returns the part of the size that the slowest node's queue allows now. */
    double getUsableSize() {
        return usableShare * size;
    }

    /** Returns 1 if no work waits and none has lately, and 0 at the target delay. */
    double getHeadroom() {
        return Math.max(0, usableShare - delayLoad) * Math.min(1, secondsSinceDecrease / RECOVERY_SECONDS);
    }

    private double computeDecreasePerSecond(double load) {
        boolean isDraining = size < DRAINING_SHARE * throughput.computeSustainingSize();
        return (isDraining ? MAX_DRAINING_DECREASE_PER_SECOND : MAX_DECREASE_PER_SECOND) * (1 - 1 / load);
    }

    private double computeGrowthPerSecond(LoadReport cluster) {
        double slack = 1 - delayLoad;
        double shortfall = Math.log(RESTORED_SHARE * recentSize.getMean() / size);
        if (shortfall > 0) {
            return slack * (MAX_GROWTH_PER_SECOND + RESTORATION_PER_SECOND * slack * shortfall);
        }
        if (usableShare < 1) {
            return 0;
        }
        if (size < initialSize) {
            return MAX_GROWTH_PER_SECOND * slack;
        }
        // Short queries are limited by their rate while little of their work is in flight.
        double fill = Math.max(cluster.background().work() / size, cluster.usedBurst());
        boolean isNeeded = fill > LIMITING_FILL - MAX_RESERVED_FILL * slack;
        return isNeeded && throughput.isProportionalToWork()
                ? MAX_GROWTH_PER_SECOND * getHeadroom()
                : -DECAY_PER_SECOND;
    }
}
