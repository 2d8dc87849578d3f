package io.ltq.cluster.membership.balance;

import com.google.common.primitives.Doubles;

/**
 * The share of the requests that one member should own, relative to a full share. A handover delays the moved pods' readers
 * and empties their cache, and most queues last only for a collection cycle or a burst of stolen time. The weight therefore
 * falls only for a delay in most samples, sooner for a longer one, and never merely because the member is busier than
 * others. It rises in steps while the member keeps up. Samples are a second apart. See journal/shard-balancing.md.
 */
final class MemberWeight {
    static final double FULL_WEIGHT = 1;

    /** That of a node which joins a loaded cluster, with an empty cache and possibly without compiled code. */
    static final double INITIAL_WEIGHT = 0.25;

    private static final double MIN_WEIGHT = 0.05;
    private static final double MAX_DECREASE_FACTOR = 0.6;

    /** A member with half of its CPU time needs about this, because its fixed costs stay. */
    private static final double MIN_DECREASE_FACTOR = 0.4;

    /** Between those two factors, one decrease adds this to the share of each other member. */
    private static final double RECEIVED_SHARE = 0.1;

    /** One handover undoes one decrease. */
    private static final double INCREASE_FACTOR = 1 / MIN_DECREASE_FACTOR;

    /**
     * A member with a full share is behind from twice the median member's delay plus this. The margin is divided by the
     * weight, because a smaller share delays fewer requests, and a host's wake-up latency does not fall with the load.
     */
    private static final int TOLERATED_DELAY_MILLIS = 12;

    /** The sum of the samples' excess delays that justifies a handover. */
    private static final int HANDOVER_COST_MILLIS = 1200;

    /** A member that forwards its queries has a short delay, but no reserve. Its weight falls after 30 samples. */
    private static final int MIN_SAMPLE_COST_MILLIS = HANDOVER_COST_MILLIS / 30;

    /** While all members have a full share, the weight falls after six samples at the soonest. */
    private static final int MAX_FIRST_SAMPLE_COST_MILLIS = HANDOVER_COST_MILLIS / 6;

    /** Otherwise it takes 15, because each decrease prolongs the other members' bursts, which would lower them in turn. */
    private static final int MAX_SAMPLE_COST_MILLIS = HANDOVER_COST_MILLIS / 15;

    /** The part of the sum that a sample without excess leaves, so that only frequent bursts add up. */
    private static final double RETAINED_COST_SHARE = 0.95;

    /** An excess delay at which admission throttles the whole cluster, and which ordinary bursts do not reach for long. */
    private static final int STALL_DELAY_MILLIS = 600;

    private static final int STALL_SAMPLE_COUNT = 3;

    /** A member has room for more if its utilization is at most this, or near the median member's. */
    private static final double LOW_UTILIZATION = 0.5;

    private static final double UTILIZATION_MARGIN = 0.1;

    /**
     * The samples with room that precede an increase, about six of which fall into the previous handover. One without room
     * cancels {@link #SAMPLES_PER_SETBACK} of them.
     */
    private static final int RAMP_SAMPLE_COUNT = 15;

    /** The same after a decrease of a warm member, whose cause may return. */
    private static final int RECOVERY_SAMPLE_COUNT = 150;

    private static final int SAMPLES_PER_SETBACK = 3;

    /** For this many samples under load, a member's delay is probably that of its compiler. */
    private static final int WARMUP_SAMPLE_COUNT = 60;

    private double weight;
    private long sampleCount;
    private double delayCostMillis;
    private int stalledSampleCount;
    private int roomSampleCount;
    private int requiredRoomSampleCount = RAMP_SAMPLE_COUNT;

    MemberWeight(double weight) {
        this.weight = weight;
    }

    double getWeight() {
        return weight;
    }

    /** Counts a sample toward a decrease. {@code meanWeight} is that of all members. */
    void recordDelay(MemberLoad load, MemberLoad median, double meanWeight) {
        double excessMillis = (double) computeExcessMillis(load, median);
        if (excessMillis >= TOLERATED_DELAY_MILLIS / weight) {
            int maxCostMillis = meanWeight == FULL_WEIGHT ? MAX_FIRST_SAMPLE_COST_MILLIS : MAX_SAMPLE_COST_MILLIS;
            double costMillis = Doubles.constrainToRange(excessMillis, MIN_SAMPLE_COST_MILLIS, maxCostMillis);
            delayCostMillis = Math.min(HANDOVER_COST_MILLIS, delayCostMillis + costMillis);
        } else {
            delayCostMillis *= RETAINED_COST_SHARE;
        }
    }

    /** Counts a sample, and returns whether it completes a series that justifies a decrease in any state of the cluster. */
    boolean detectStall(MemberLoad load, MemberLoad median) {
        stalledSampleCount = computeExcessMillis(load, median) >= STALL_DELAY_MILLIS ? stalledSampleCount + 1 : 0;
        return stalledSampleCount >= STALL_SAMPLE_COUNT;
    }

    /** Counts a sample toward an increase. */
    void recordRoom(MemberLoad load, MemberLoad median) {
        sampleCount++;
        boolean hasRoom = computeExcessMillis(load, median) < TOLERATED_DELAY_MILLIS
                && load.utilization() <= Math.max(LOW_UTILIZATION, median.utilization() + UTILIZATION_MARGIN);
        roomSampleCount =
                Math.max(0, Math.min(requiredRoomSampleCount, roomSampleCount + (hasRoom ? 1 : -SAMPLES_PER_SETBACK)));
    }

    boolean isDurablyBehind() {
        return delayCostMillis == HANDOVER_COST_MILLIS;
    }

    /** Lowers the weight by one step for a cluster of {@code memberCount}, and returns whether it has changed. */
    boolean decreaseWeight(int memberCount) {
        double previousWeight = weight;
        double factor = Doubles.constrainToRange(
                1 - RECEIVED_SHARE * (memberCount - 1), MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR);
        weight = Math.max(MIN_WEIGHT, weight * factor);
        delayCostMillis = 0;
        stalledSampleCount = 0;
        roomSampleCount = 0;
        requiredRoomSampleCount = sampleCount < WARMUP_SAMPLE_COUNT ? RAMP_SAMPLE_COUNT : RECOVERY_SAMPLE_COUNT;
        return weight != previousWeight;
    }

    void increaseIfKeepingUp() {
        if (roomSampleCount == requiredRoomSampleCount) {
            weight = Math.min(FULL_WEIGHT, weight * INCREASE_FACTOR);
            roomSampleCount = 0;
            requiredRoomSampleCount = RAMP_SAMPLE_COUNT;
        }
    }

    private static long computeExcessMillis(MemberLoad load, MemberLoad median) {
        return Math.round(1000 * (load.delaySeconds() - 2 * median.delaySeconds()));
    }
}
