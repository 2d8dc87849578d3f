package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import io.ltq.cluster.membership.view.ReleaseTimes.Release;
import io.ltq.cluster.membership.view.ShardAllocator.Allocation;
import io.ltq.fetch.PermitGrant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes how many permits one member may use for one shard at one time. Single use.
 *
 * <p>Under a layout, the member may use what the others leave: for each of them, its allocation under that layout or
 * the unreleased part of one under an earlier layout, whichever is larger. It keeps these permits for as long as every
 * later layout allocates it as many. Of the members whose requests reach a pod within one second, the one that acquired
 * its permits under the newest layout has therefore accounted for all the others.
 */
final class PermitCalculation {
    /** Bounds the permits held back for possibly paused owners, so that a series of crashes cannot starve a pod. */
    private static final int MAX_HOLDBACK_COUNT = POD_PERMIT_COUNT / 2 - 1;

    /** Marks a member whose permits are released, but which may still write one request per pod. */
    private static final int HOLDBACK_ONLY = 0;

    record Result(PermitGrant grant, long validUntilNanos) {}

    private final ReleaseTimes releaseTimes;
    private final int selfId;
    private final long nowNanos;

    /** By registration id, what members may still use under the layouts visited so far. */
    private final Map<Integer, Integer> retiredUse = new HashMap<>();

    private long validForNanos = Long.MAX_VALUE / 2;

    PermitCalculation(ReleaseTimes releaseTimes, int selfId, long nowNanos) {
        this.releaseTimes = releaseTimes;
        this.selfId = selfId;
        this.nowNanos = nowNanos;
    }

    /** {@code allocators} are those of the retired layouts, oldest first, and then of the current layout. */
    Result computePermits(List<ShardAllocator> allocators, int shard) {
        ShardAllocator current = allocators.get(allocators.size() - 1);
        Allocation currentAllocation = current.allocateShard(shard);
        if (currentAllocation == null || currentAllocation.getGrant(selfId).permitCount() == 0) {
            return new Result(PermitGrant.NONE, nowNanos + validForNanos);
        }
        int permitCount = 0;
        int previousVersion = -1;
        for (ShardAllocator allocator : allocators) {
            Layout layout = allocator.getLayout();
            if (layout.podPatternsVersion() == current.getLayout().podPatternsVersion()) {
                int retainedCount = layout.version() == previousVersion + 1 ? permitCount : 0;
                permitCount = visitLayout(allocator, shard, retainedCount);
                previousVersion = layout.version();
            } else if (visitLayoutWithOtherPatterns(layout)) {
                break;
            }
        }
        return new Result(currentAllocation.grant().limitPermits(permitCount), nowNanos + validForNanos);
    }

    private int visitLayout(ShardAllocator allocator, int shard, int retainedCount) {
        Allocation allocation = allocator.allocateShard(shard);
        if (allocation == null) {
            return 0;
        }
        Map<Integer, Integer> use = new HashMap<>(retiredUse);
        for (Registration holder : allocation.holders()) {
            int permitCount = allocation.grant().permitCount();
            use.merge(holder.id(), permitCount, Math::max);
            addRetiredUse(
                    holder.id(),
                    permitCount,
                    allocation.grant().maxInTransitCount(),
                    releaseTimes.findRelease(allocator.getLayout(), holder));
        }
        return Math.min(allocation.getGrant(selfId).permitCount(), Math.max(retainedCount, countFreePermits(use)));
    }

    /**
     * Under other pod patterns any member may have owned this shard's URLs, and its limiter counted those
     * requests for other pods. They therefore add to its later ones, under a negated id. Returns whether they rule out
     * sending.
     */
    private boolean visitLayoutWithOtherPatterns(Layout layout) {
        boolean unreleased = false;
        for (Registration holder : layout.registrations()) {
            unreleased |= addRetiredUse(
                    -holder.id(), POD_PERMIT_COUNT, POD_PERMIT_COUNT, releaseTimes.findRelease(layout, holder));
        }
        return unreleased;
    }

    /** Returns whether the permits of the registration {@code id} are still to be released. */
    private boolean addRetiredUse(int id, int permitCount, int inTransitCount, @Nullable Release release) {
        if (release == null || release.isComplete(nowNanos)) {
            return false;
        }
        if (nowNanos - release.arrivedNanos() < 0) {
            recordRetiredUse(id, permitCount, release.arrivedNanos());
        } else if (nowNanos - release.inTransitNanos() < 0) {
            recordRetiredUse(id, inTransitCount, release.inTransitNanos());
        } else {
            recordRetiredUse(id, HOLDBACK_ONLY, release.holdbackNanos());
            return false;
        }
        return true;
    }

    private void recordRetiredUse(int id, int permitCount, long untilNanos) {
        validForNanos = Math.min(validForNanos, untilNanos - nowNanos);
        retiredUse.merge(id, permitCount, Math::max);
    }

    private int countFreePermits(Map<Integer, Integer> use) {
        int usedCount = 0;
        int holdbackCount = 0;
        for (Map.Entry<Integer, Integer> entry : use.entrySet()) {
            if (entry.getKey() != selfId) {
                usedCount += entry.getValue();
                holdbackCount += entry.getValue() == HOLDBACK_ONLY ? 1 : 0;
            }
        }
        return POD_PERMIT_COUNT - usedCount - Math.min(holdbackCount, MAX_HOLDBACK_COUNT);
    }
}
