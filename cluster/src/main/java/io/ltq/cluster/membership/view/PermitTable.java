package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;
import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.PermitCalculation.Result;
import io.ltq.cluster.membership.view.ReleaseTimes.Release;
import io.ltq.cluster.membership.view.ShardAllocator.Allocation;
import io.ltq.fetch.PermitGrant;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owners of all shards under one view, and the permits that this node may use while it holds a lease under it.
 *
 * <p>Thread-safe. Shards are computed on first use; the caches hold immutable values, so races are harmless.
 */
public final class PermitTable {
    /** A process that stays paused between its lease check and a socket write for longer is assumed to be dead. */
    public static final Duration MAX_HOLDBACK_DURATION = Duration.ofMinutes(15);

    private final ClusterView view;
    private final @Nullable Registration self;
    private final ReleaseTimes releaseTimes;
    private final FormerOwners formerOwners;

    /** Oldest first; the last is the current layout's. */
    private final List<ShardAllocator> allocators;

    /** Whether each shard's permits all belong to its owner, which is the usual case. */
    private final boolean exclusive;

    /** By shard, one more than the owner's index among the registrations, or 0 if that is not yet computed. */
    private final short[] ownerNumbers = new short[SHARD_COUNT];

    private final int selfIndex;
    private final @Nullable Result[] permits = new Result[SHARD_COUNT];

    /** {@code previous} is this node's last table of the same cluster; {@code nowNanos} is after it read the view. */
    public PermitTable(ClusterView view, Member self, @Nullable PermitTable previous, long leaseNanos, long nowNanos) {
        this.view = view;
        this.self = view.findRegistration(self);
        this.selfIndex = this.self == null ? -1 : view.listRegistrations().indexOf(this.self);
        this.exclusive = view.retiredLayouts().isEmpty()
                && view.layout().shards().equals(view.layout().futureShards())
                && view.listRegistrations().stream().allMatch(member -> member.state() == MemberState.ACTIVE);
        this.releaseTimes =
                new ReleaseTimes(view, previous == null ? null : previous.releaseTimes, leaseNanos, nowNanos);
        this.formerOwners =
                new FormerOwners(view, self, releaseTimes, previous == null ? null : previous.formerOwners, nowNanos);
        this.allocators = Stream.concat(
                        view.retiredLayouts().stream().map(RetiredLayout::layout), Stream.of(view.layout()))
                .map(ShardAllocator::new)
                .toList();
    }

    public ClusterView getView() {
        return view;
    }

    /** Returns this node's registration, or null if it is not a member. */
    public @Nullable Registration getSelf() {
        return self;
    }

    public @Nullable Member getOwner(int shard) {
        int index = getOwnerIndex(shard);
        return index < 0 ? null : view.listRegistrations().get(index).member();
    }

    public PermitGrant getGrant(int shard, long nowNanos) {
        if (self == null || nowNanos - releaseTimes.getInitialReleaseNanos() < 0) {
            return PermitGrant.NONE;
        }
        if (exclusive) {
            return getOwnerIndex(shard) == selfIndex
                    ? PermitGrant.of(POD_PERMIT_COUNT, self.maxInTransitCount())
                    : PermitGrant.NONE;
        }
        Result result = permits[shard];
        if (result == null || nowNanos - result.validUntilNanos() >= 0) {
            result = new PermitCalculation(releaseTimes, self.id(), nowNanos).computePermits(allocators, shard);
            permits[shard] = result;
        }
        return result.grant();
    }

    public FormerOwners getFormerOwners() {
        return formerOwners;
    }

    /** Returns whether a handover can advance without leaving a pod under half of its permits. Safety does not depend on it. */
    public boolean isHandoverStageComplete(long nowNanos) {
        return view.layout().permitsSplit()
                ? nowNanos - releaseTimes.getInitialReleaseNanos() >= 0
                        && releaseTimes.haveAllPassed(Release::arrivedNanos, nowNanos)
                : releaseTimes.haveAllPassed(Release::getArrivalNanos, nowNanos);
    }

    /** Returns the view without the senders that no longer reduce any member's permits. */
    public ClusterView pruneView(long nowNanos) {
        return view.withSenders((layout, registration, sender) -> {
            Release release = releaseTimes.findRelease(layout, registration);
            return release == null || release.isComplete(nowNanos) ? null : sender;
        });
    }

    /** Returns -1 if there is no member. */
    private int getOwnerIndex(int shard) {
        if (ownerNumbers[shard] == 0) {
            Allocation allocation = allocators.get(allocators.size() - 1).allocateShard(shard);
            if (allocation != null) {
                ownerNumbers[shard] = (short) (view.listRegistrations().indexOf(allocation.owner()) + 1);
            }
        }
        return ownerNumbers[shard] - 1;
    }
}
