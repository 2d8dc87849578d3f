package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;
import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.PermitCalculation.Result;
import io.ltq.cluster.membership.view.ReleaseTimes.Release;
import io.ltq.fetch.PermitGrant;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private final ShardAllocator currentAllocator;
    /**
     * A bit for each shard that is known to be this node's. It is read for every request, and unlike the allocator's table it
     * stays in the processor's cache. A race may lose a bit, which is then set again.
     */
    private final int[] ownShardBits = new int[SHARD_COUNT / Integer.SIZE];

    private final ShardCache<Result> permits = new ShardCache<>();

    /** {@code previous} is this node's last table of the same cluster; {@code nowNanos} is after it read the view. */
    public PermitTable(ClusterView view, Member self, @Nullable PermitTable previous, long leaseNanos, long nowNanos) {
        this.view = view;
        this.self = view.findRegistration(self);
        this.exclusive = view.retiredLayouts().isEmpty()
                && view.layout().shards().equals(view.layout().futureShards())
                && view.listRegistrations().stream().allMatch(member -> member.state() == MemberState.ACTIVE);
        this.releaseTimes =
                new ReleaseTimes(view, previous == null ? null : previous.releaseTimes, leaseNanos, nowNanos);
        // Most views keep the layout, and with its allocator the owners that are already computed.
        Map<Integer, ShardAllocator> allocatorsByVersion = new HashMap<>();
        if (previous != null) {
            previous.allocators.forEach(
                    allocator -> allocatorsByVersion.put(allocator.getLayout().version(), allocator));
        }
        this.allocators = Stream.concat(
                        view.retiredLayouts().stream().map(RetiredLayout::layout), Stream.of(view.layout()))
                .map(layout ->
                        allocatorsByVersion.computeIfAbsent(layout.version(), version -> new ShardAllocator(layout)))
                .toList();
        this.currentAllocator = allocators.get(allocators.size() - 1);
        this.formerOwners = new FormerOwners(
                view, allocators, self, releaseTimes, previous == null ? null : previous.formerOwners, nowNanos);
    }

    public ClusterView getView() {
        return view;
    }

    /** Returns this node's registration, or null if it is not a member. */
    public @Nullable Registration getSelf() {
        return self;
    }

    public @Nullable Member getOwner(int shard) {
        Registration owner = currentAllocator.findOwner(shard);
        return owner == null ? null : owner.member();
    }

    /** Returns whether the requests for {@code shard} go to this node, which for most shards reads only one bit. */
    public boolean isOwnShard(int shard) {
        return self != null && isOwnShard(shard, self);
    }

    public PermitGrant getGrant(int shard, long nowNanos) {
        if (self == null || nowNanos - releaseTimes.getInitialReleaseNanos() < 0) {
            return PermitGrant.NONE;
        }
        if (exclusive) {
            return isOwnShard(shard, self)
                    ? PermitGrant.of(POD_PERMIT_COUNT, self.maxInTransitCount())
                    : PermitGrant.NONE;
        }
        Result result = permits.findValue(shard);
        if (result == null || nowNanos - result.validUntilNanos() >= 0) {
            result = new PermitCalculation(releaseTimes, self.id(), nowNanos).computePermits(allocators, shard);
            permits.putValue(shard, result);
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

    private boolean isOwnShard(int shard, Registration ownRegistration) {
        int bit = 1 << (shard % Integer.SIZE);
        if ((ownShardBits[shard / Integer.SIZE] & bit) != 0) {
            return true;
        }
        Registration owner = currentAllocator.findOwner(shard);
        boolean isOwn = owner != null && owner.id() == ownRegistration.id();
        if (isOwn) {
            ownShardBits[shard / Integer.SIZE] |= bit;
        }
        return isOwn;
    }
}
