package io.ltq.cluster.membership;

import io.ltq.cluster.membership.balance.Medians;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.Intent;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's network is so much slower than the other members' that it should own no pod and start no
 * query, although it keeps its lease. The measure is the round trip of a lease renewal, which waits for no event loop and
 * which every member publishes in its heartbeat. See journal/slow-nodes.md. Confined to the membership thread, except for
 * {@link #isSelfSlow}.
 */
final class SlowNetworkDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNetworkDetector.class);

    /** An owner adds its delay twice to each request. The node recovers at half of this. */
    private static final int MAX_EXCESS_MILLIS = 80;

    /** Five seconds of renewals at the default lease, whose median ignores a pause or an election. */
    private static final int SAMPLE_COUNT = 25;

    /** If more than one in this many members are slow, the cause is shared, and the others could not replace them. */
    private static final int MEMBERS_PER_SLOW_MEMBER = 5;

    /** The medians of members with a common delay change within this many reads of each other. */
    private static final int CONFIRMING_READ_COUNT = 5;

    /**
     * A node whose host takes most of its cores has slow renewals only while it owns pods, so its recovery proves nothing. Each
     * return costs the cluster several handovers. See journal/lease-lapses.md.
     */
    private static final Duration DELAY_PER_RELAPSE = Duration.ofMinutes(1);

    private static final Duration RELAPSE_WINDOW = Duration.ofMinutes(10);

    private final int[] roundTripsMillis = new int[SAMPLE_COUNT];
    private final RejoinBackoff recoveryBackoff;
    private int nextSampleIndex;
    private boolean suspected;
    private int outlierReadCount;
    private volatile boolean selfSlow;

    SlowNetworkDetector(long nowNanos) {
        recoveryBackoff = new RejoinBackoff(DELAY_PER_RELAPSE, RELAPSE_WINDOW, nowNanos);
    }

    void recordRenewal(long roundTripNanos) {
        roundTripsMillis[nextSampleIndex] = (int) TimeUnit.NANOSECONDS.toMillis(roundTripNanos);
        nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    }

    int getRoundTripMillis() {
        return (int) Medians.computeLowerMedian(Arrays.stream(roundTripsMillis).asDoubleStream());
    }

    /** Records the latest {@code heartbeatsById}, in a view with {@code memberCount} members. */
    void recordHeartbeats(Map<Integer, Heartbeat> heartbeatsById, int selfId, int memberCount, long nowNanos) {
        Collection<Heartbeat> heartbeats = heartbeatsById.values();
        // Under a common delay, the heartbeats lag behind this node's own measurement, its own heartbeat included.
        Heartbeat own = heartbeatsById.get(selfId);
        int ownMillis = Math.min(getRoundTripMillis(), own == null ? Integer.MAX_VALUE : own.roundTripMillis());
        int medianMillis =
                (int) Medians.computeLowerMedian(heartbeats.stream().mapToDouble(Heartbeat::roundTripMillis));
        suspected = ownMillis - medianMillis > MAX_EXCESS_MILLIS / (selfSlow ? 2 : 1);
        if (suspected && heartbeats.size() < memberCount) {
            return;
        }
        // Members that await their return have timely renewals, but no other may join them beyond the limit.
        long slowCount = heartbeats.stream()
                .filter(heartbeat -> heartbeat.roundTripMillis() - medianMillis > MAX_EXCESS_MILLIS
                        || (!selfSlow && heartbeat.intent() == Intent.DRAIN))
                .count();
        boolean isOutlier = suspected && Math.max(1, slowCount) <= memberCount / MEMBERS_PER_SLOW_MEMBER;
        outlierReadCount = isOutlier ? Math.min(outlierReadCount + 1, CONFIRMING_READ_COUNT) : 0;
        if (outlierReadCount == CONFIRMING_READ_COUNT && !selfSlow) {
            recoveryBackoff.recordRemoval(nowNanos);
            selfSlow = true;
            LOG.warn(
                    "Handing over all pods: lease renewals take {} ms here and {} ms at the median member",
                    getRoundTripMillis(),
                    medianMillis);
        } else if (selfSlow && !isOutlier && recoveryBackoff.allowsRejoin(nowNanos)) {
            LOG.info("Taking the pods back: lease renewals take {} ms", getRoundTripMillis());
            selfSlow = false;
        }
    }

    boolean needsAllHeartbeats() {
        return suspected || selfSlow;
    }

    boolean isSelfSlow() {
        return selfSlow;
    }
}
