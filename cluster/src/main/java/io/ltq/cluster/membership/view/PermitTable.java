package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;
import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.RetiredLayout.Sender;
import io.ltq.cluster.membership.view.ShardAllocator.Allocation;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The owners of all shards under one view, and the permits that this node may use while it holds a lease under it.
 *
 * <p>Invariant: this node's permits plus, for every other member, its largest allocation under any layout that is not
 * yet released, never exceed the pod limit. Of the nodes whose requests reach a pod within one second, the one with
 * the newest view has therefore accounted for all the others.
 *
 * <p>Thread-safe. Shards are computed on first use; the caches hold immutable values, so races are harmless.
 */
public final class PermitTable {
    /** A process that stays paused between its lease check and a socket write for longer is assumed to be dead. */
    public static final Duration MAX_HOLDBACK_DURATION = Duration.ofMinutes(15);

    /** Bounds the permits held back for possibly paused owners, so that a series of crashes cannot starve a pod. */
    private static final int MAX_HOLDBACK_COUNT = POD_PERMIT_COUNT / 2 - 1;

    private record CachedCount(int permitCount, long validUntilNanos) {}

    private final ClusterView view;
    private final @Nullable Registration self;
    private final ReleaseTimes releaseTimes;
    private final ShardAllocator allocator;
    private final List<ShardAllocator> retiredAllocators;
    private final @Nullable Member[] owners = new Member[SHARD_COUNT];
    private final @Nullable CachedCount[] permitCounts = new CachedCount[SHARD_COUNT];

    /** {@code previous} is this node's last table of the same cluster; {@code nowNanos} is after it read the view. */
    public PermitTable(ClusterView view, Member self, @Nullable PermitTable previous, long leaseNanos, long nowNanos) {
        this.view = view;
        this.self = view.findRegistration(self);
        this.releaseTimes =
                new ReleaseTimes(view, previous == null ? null : previous.releaseTimes, leaseNanos, nowNanos);
        this.allocator = new ShardAllocator(view.layout());
        this.retiredAllocators = view.retiredLayouts().stream()
                .map(retired -> new ShardAllocator(retired.layout()))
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
        Member owner = owners[shard];
        if (owner == null) {
            Allocation allocation = allocator.allocateShard(shard);
            owner = allocation == null ? null : allocation.owner().member();
            owners[shard] = owner;
        }
        return owner;
    }

    public int getPermitCount(int shard, long nowNanos) {
        if (self == null || nowNanos - releaseTimes.getInitialReleaseNanos() < 0) {
            return 0;
        }
        CachedCount cached = permitCounts[shard];
        if (cached == null || nowNanos - cached.validUntilNanos() >= 0) {
            cached = new PermitCalculation(self.id(), shard, nowNanos).computeCount();
            permitCounts[shard] = cached;
        }
        return cached.permitCount();
    }

    /** Returns whether every member has acquired its allocation, apart from permits that are held back. */
    public boolean isSettled(long nowNanos) {
        return releaseTimes.areAllReleased(nowNanos);
    }

    /** Returns the view without the senders that no longer reduce any member's permits. */
    public ClusterView pruneView(long nowNanos) {
        return view.withSenders((layout, registration, sender) -> {
            long releasedForNanos = nowNanos - releaseTimes.getReleaseNanos(layout, registration.id());
            return releasedForNanos >= (sender.stopped() ? 0 : MAX_HOLDBACK_DURATION.toNanos()) ? null : sender;
        });
    }

    /** Adds up what other members may be using of one shard's permits at one time. */
    private final class PermitCalculation {
        /** Marks a member whose permits are released, but which may still write one request per pod. */
        private static final int HOLDBACK_ONLY = 0;

        private final int selfId;
        private final int shard;
        private final long nowNanos;
        private final Int2IntMap foreignPermitCounts = new Int2IntArrayMap();
        private long validForNanos = Long.MAX_VALUE / 2;
        private boolean podPatternsChanging;

        PermitCalculation(int selfId, int shard, long nowNanos) {
            this.selfId = selfId;
            this.shard = shard;
            this.nowNanos = nowNanos;
        }

        CachedCount computeCount() {
            Allocation allocation = allocator.allocateShard(shard);
            if (allocation == null || allocation.getPermitCount(selfId) == 0) {
                return new CachedCount(0, nowNanos + validForNanos);
            }
            allocation.listHolders().forEach(holder -> addUse(holder, allocation.getPermitCount(holder.id())));
            for (int index = 0; index < retiredAllocators.size(); index++) {
                addRetiredLayout(view.retiredLayouts().get(index), retiredAllocators.get(index));
            }
            int permitCount = podPatternsChanging ? 0 : Math.min(allocation.getPermitCount(selfId), countFreePermits());
            return new CachedCount(permitCount, nowNanos + validForNanos);
        }

        private void addRetiredLayout(RetiredLayout retired, ShardAllocator retiredAllocator) {
            if (retired.layout().podPatternsVersion() != view.layout().podPatternsVersion()) {
                // Any member may have owned this shard's URLs, and this node counted its own requests for other pods.
                for (Registration holder : retired.layout().registrations()) {
                    podPatternsChanging |= addRetiredUse(retired, holder, POD_PERMIT_COUNT);
                }
                return;
            }
            Allocation allocation = retiredAllocator.allocateShard(shard);
            if (allocation != null) {
                allocation
                        .listHolders()
                        .forEach(holder -> addRetiredUse(retired, holder, allocation.getPermitCount(holder.id())));
            }
        }

        /** Returns whether the permits of {@code holder} are still to be released. */
        private boolean addRetiredUse(RetiredLayout retired, Registration holder, int permitCount) {
            Sender sender = retired.senders().get(holder.id());
            if (sender == null) {
                return false;
            }
            long remainingNanos = releaseTimes.getReleaseNanos(retired.layout(), holder.id()) - nowNanos;
            if (remainingNanos > 0) {
                validForNanos = Math.min(validForNanos, remainingNanos);
                addUse(holder, permitCount);
            } else if (!sender.stopped()) {
                addUse(holder, HOLDBACK_ONLY);
            }
            return remainingNanos > 0;
        }

        private void addUse(Registration holder, int permitCount) {
            if (holder.id() != selfId) {
                foreignPermitCounts.put(holder.id(), Math.max(foreignPermitCounts.get(holder.id()), permitCount));
            }
        }

        private int countFreePermits() {
            int usedCount = 0;
            int holdbackCount = 0;
            for (int permitCount : foreignPermitCounts.values()) {
                usedCount += permitCount;
                holdbackCount += permitCount == HOLDBACK_ONLY ? 1 : 0;
            }
            return Math.max(0, POD_PERMIT_COUNT - usedCount - Math.min(holdbackCount, MAX_HOLDBACK_COUNT));
        }
    }
}
