package io.ltq.cluster.membership;

import io.ltq.cluster.membership.balance.Medians;
import io.ltq.cluster.membership.view.Heartbeat;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's wall clock differs so much from that of a majority of the members that it should own no pod: it
 * would reject valid certificates, and pods would reject its DPoP proofs. Confined to the membership thread.
 */
final class ClockSkewDetector {
    private static final Logger LOG = LoggerFactory.getLogger(ClockSkewDetector.class);

    /** Well above the age of a member's heartbeat. The node recovers at half of this. */
    private static final long MAX_SKEW_MILLIS = 30_000;

    /** After a pause of the cluster or a common clock step, all heartbeats are renewed within this many reads. */
    private static final int CONFIRMING_READ_COUNT = 10;

    private final RejoinBackoff recoveryBackoff;
    private boolean suspected;
    private int outlierReadCount;
    private boolean selfSkewed;

    ClockSkewDetector(long nowNanos) {
        recoveryBackoff = new RejoinBackoff(nowNanos);
    }

    /** Records one read of {@code heartbeats}, by registration id, in a view with {@code memberCount} members. */
    void recordHeartbeats(
            Map<Integer, Heartbeat> heartbeats, int selfId, int memberCount, long epochMillis, long nowNanos) {
        // A read may be stale, which affects this node's own heartbeat like the others.
        Heartbeat own = heartbeats.get(selfId);
        long ownMillis = own == null || own.epochMillis() == 0 ? epochMillis : own.epochMillis();
        long medianMillis = (long) Medians.computeLowerMedian(
                heartbeats.values().stream().mapToDouble(Heartbeat::epochMillis).filter(millis -> millis != 0));
        suspected = medianMillis != 0 && Math.abs(ownMillis - medianMillis) > MAX_SKEW_MILLIS / (selfSkewed ? 2 : 1);
        if (suspected && heartbeats.size() < memberCount) {
            return;
        }
        long agreeingCount = heartbeats.values().stream()
                .filter(heartbeat -> Math.abs(heartbeat.epochMillis() - medianMillis) <= MAX_SKEW_MILLIS / 2)
                .count();
        boolean isOutlier = suspected && 2 * agreeingCount > memberCount;
        outlierReadCount = isOutlier ? Math.min(outlierReadCount + 1, CONFIRMING_READ_COUNT) : 0;
        if (outlierReadCount == CONFIRMING_READ_COUNT && !selfSkewed) {
            recoveryBackoff.recordRemoval(nowNanos);
            selfSkewed = true;
            LOG.warn(
                    "Handing over all pods: the wall clock differs by {} ms from the median member's",
                    ownMillis - medianMillis);
        } else if (selfSkewed && !isOutlier && recoveryBackoff.allowsRejoin(nowNanos)) {
            LOG.info("Taking the pods back: the wall clock no longer differs from a majority's");
            selfSkewed = false;
        }
    }

    boolean needsAllHeartbeats() {
        return suspected || selfSkewed;
    }

    boolean isSelfSkewed() {
        return selfSkewed;
    }
}
