package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import io.ltq.fetch.PermitGrant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates each shard's permits under one layout. Thread-safe.
 *
 * <p>A handover has two stages, in both of which requests go to the present owner. In the first, it keeps all permits but has
 * few requests in transit, until its earlier ones have arrived. In the second, which lasts about a second, half of the
 * permits pass to the future owner. See journal/permit-handover.md.
 */
final class ShardAllocator {
    /** Enough to use all permits at a pod that responds in 0.4 s. The next owner waits for the arrival bound for this many. */
    private static final int HANDOVER_IN_TRANSIT_COUNT = 3;

    /** Requests go to {@code owner}. Each of {@code holders} is allocated {@code grant}. */
    record Allocation(Registration owner, List<Registration> holders, PermitGrant grant) {
        PermitGrant getGrant(int registrationId) {
            return holders.stream().anyMatch(holder -> holder.id() == registrationId) ? grant : PermitGrant.NONE;
        }
    }

    private final Layout layout;
    private final OwnerSelector presentOwners;
    private final OwnerSelector futureOwners;

    ShardAllocator(Layout layout) {
        this.layout = layout;
        List<Registration> future = selectOwners(MemberState.JOINING, layout.registrations());
        List<Registration> present = selectOwners(MemberState.LEAVING, future);
        futureOwners = new OwnerSelector(future, layout.futureShards());
        presentOwners = present.equals(future) && layout.shards().equals(layout.futureShards())
                ? futureOwners
                : new OwnerSelector(present, layout.shards());
    }

    Layout getLayout() {
        return layout;
    }

    /** Returns the member to which the requests for {@code shard} go, or null if the layout has no member. */
    @Nullable
    Registration findOwner(int shard) {
        return presentOwners.findOwner(shard);
    }

    /** Returns null if the layout has no member. */
    @Nullable
    Allocation allocateShard(int shard) {
        Registration owner = presentOwners.findOwner(shard);
        Registration futureOwner = futureOwners.findOwner(shard);
        if (owner == null || futureOwner == null) {
            return null;
        }
        boolean isMoving = owner.id() != futureOwner.id();
        List<Registration> holders = isMoving && layout.permitsSplit() ? List.of(owner, futureOwner) : List.of(owner);
        int maxInTransitCount = isMoving ? HANDOVER_IN_TRANSIT_COUNT : owner.maxInTransitCount();
        return new Allocation(owner, holders, PermitGrant.of(POD_PERMIT_COUNT / holders.size(), maxInTransitCount));
    }

    private List<Registration> selectOwners(MemberState transitionalState, List<Registration> fallback) {
        List<Registration> selected = layout.registrations().stream()
                .filter(registration ->
                        registration.state() == MemberState.ACTIVE || registration.state() == transitionalState)
                .toList();
        return selected.isEmpty() ? fallback : selected;
    }
}
