package io.ltq.cluster.membership.balance;

import com.google.common.primitives.Doubles;

/**
 * The share of the requests that one member should own, relative to a full share. A handover delays the moved pods' readers
 * and empties their cache, and a host takes a machine's cores mostly for under 30 s at a time. The weight therefore falls only once
 * the member's queues have cost about as much as a handover, or it has forwarded its queries for seconds, and never merely because it is busier than others. It rises in
 * steps while the member keeps up. Samples are a second apart. See journal/shard-balancing.md.
 */
final class MemberWeight {
    static final double FULL_WEIGHT = 1;

    /** That of a node which is new to a loaded cluster, and whose code is not compiled yet. */
    static final double INITIAL_WEIGHT = 0.25;

    private static final double MIN_WEIGHT = 0.05;
    private static final double MAX_DECREASE_FACTOR = 0.6;

    /** A member with half of its CPU time needs about this, because its fixed costs stay. */
    private static final double MIN_DECREASE_FACTOR = 0.4;

    /** Between those two factors, one decrease adds this to the share of each other member. */
    private static final double RECEIVED_SHARE = 0.1;

    private static final double INCREASE_FACTOR = 2;

    /** A delay is tolerated up to twice the median member's plus this. */
    private static final int TOLERATED_DELAY_MILLIS = 15;

    /**
     * From twice the median member's delay plus this, a member forwards most of its queries. That keeps its delay within
     * the tolerance, but leaves it no reserve for a burst or a collection cycle.
     */
    private static final int FORWARDING_DELAY_MILLIS = 8;

    /** What such a sample costs at least if the member is busy and has a full share, so that ten of them lower it. */
    private static final int FORWARDING_COST_MILLIS = 40;

    /** The sum of the samples' delays beyond the tolerance that justifies a handover. */
    private static final int HANDOVER_COST_MILLIS = 400;

    /** So the weight falls after four samples at the soonest. */
    private static final int MAX_SAMPLE_COST_MILLIS = HANDOVER_COST_MILLIS / 4;

    /** After a decrease, the handover and the remaining backlog take this long. */
    private static final int SETTLING_SAMPLE_COUNT = 10;

    /** A member has room for more if its utilization is at most this or the median member's. */
    private static final double LOW_UTILIZATION = 0.5;

    /** The samples with room that precede an increase. One without room cancels {@link #SAMPLES_PER_SETBACK} of them. */
    private static final int RAMP_SAMPLE_COUNT = 10;

    /** The same after a decrease of a warm member, whose cause may return. */
    private static final int RECOVERY_SAMPLE_COUNT = 150;

    private static final int SAMPLES_PER_SETBACK = 3;

    /** For this many samples under load, a member's delay is probably that of its compiler. */
    private static final int WARMUP_SAMPLE_COUNT = 60;

    private double weight;
    private long sampleCount;
    private int ignoredSampleCount;
    private long delayCostMillis;
    private int roomSampleCount;
    private int requiredRoomSampleCount = RAMP_SAMPLE_COUNT;

    MemberWeight(double weight) {
        this.weight = weight;
    }

    double getWeight() {
        return weight;
    }

    void recordLoad(MemberLoad load, MemberLoad median) {
        sampleCount++;
        if (ignoredSampleCount > 0) {
            ignoredSampleCount--;
            return;
        }
        long relativeDelayMillis = Math.round(1000 * (load.delaySeconds() - 2 * median.delaySeconds()));
        boolean isForwarding = relativeDelayMillis > FORWARDING_DELAY_MILLIS && load.utilization() > LOW_UTILIZATION;
        long excessMillis = relativeDelayMillis - TOLERATED_DELAY_MILLIS;
        long costMillis =
                isForwarding && weight == FULL_WEIGHT ? Math.max(FORWARDING_COST_MILLIS, excessMillis) : excessMillis;
        delayCostMillis = Math.max(
                0, Math.min(HANDOVER_COST_MILLIS, delayCostMillis + Math.min(costMillis, MAX_SAMPLE_COST_MILLIS)));
        boolean hasRoom = excessMillis <= 0
                && !isForwarding
                && load.utilization() <= Math.max(LOW_UTILIZATION, median.utilization());
        roomSampleCount =
                Math.max(0, Math.min(requiredRoomSampleCount, roomSampleCount + (hasRoom ? 1 : -SAMPLES_PER_SETBACK)));
    }

    /** Applies the samples so far in a cluster of {@code memberCount}, and returns whether the weight has changed. */
    boolean adjustWeight(int memberCount) {
        double previousWeight = weight;
        if (delayCostMillis == HANDOVER_COST_MILLIS) {
            double factor = Doubles.constrainToRange(
                    1 - RECEIVED_SHARE * (memberCount - 1), MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR);
            weight = Math.max(MIN_WEIGHT, weight * factor);
            delayCostMillis = 0;
            ignoredSampleCount = SETTLING_SAMPLE_COUNT;
            roomSampleCount = 0;
            requiredRoomSampleCount = sampleCount < WARMUP_SAMPLE_COUNT ? RAMP_SAMPLE_COUNT : RECOVERY_SAMPLE_COUNT;
        } else if (roomSampleCount == requiredRoomSampleCount) {
            weight = Math.min(FULL_WEIGHT, weight * INCREASE_FACTOR);
            roomSampleCount = 0;
            requiredRoomSampleCount = RAMP_SAMPLE_COUNT;
        }
        return weight != previousWeight;
    }
}
