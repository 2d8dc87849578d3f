package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Allocates each shard's permits under one layout. Immutable. */
final class ShardAllocator {
    /** Requests go to {@code owner}; {@code successor} is allocated some of the permits in advance. */
    record Allocation(Registration owner, Registration successor, int successorPermitCount) {
        List<Registration> listHolders() {
            return successorPermitCount == 0 ? List.of(owner) : List.of(owner, successor);
        }

        int getPermitCount(int registrationId) {
            if (registrationId == owner.id()) {
                return POD_PERMIT_COUNT - successorPermitCount;
            }
            return registrationId == successor.id() ? successorPermitCount : 0;
        }
    }

    private final Layout layout;
    private final OwnerSelector presentOwners;
    private final OwnerSelector futureOwners;

    ShardAllocator(Layout layout) {
        this.layout = layout;
        List<Registration> future = selectOwners(MemberState.JOINING, layout.registrations());
        List<Registration> present = selectOwners(MemberState.LEAVING, future);
        futureOwners = new OwnerSelector(future, layout.originShardCount());
        presentOwners = present.equals(future) ? futureOwners : new OwnerSelector(present, layout.originShardCount());
    }

    Layout getLayout() {
        return layout;
    }

    /** Returns null if the layout has no member. */
    @Nullable
    Allocation allocateShard(int shard) {
        Registration owner = presentOwners.findOwner(shard);
        Registration futureOwner = futureOwners.findOwner(shard);
        if (owner == null || futureOwner == null) {
            return null;
        }
        if (futureOwner.id() != owner.id()) {
            return new Allocation(owner, futureOwner, POD_PERMIT_COUNT / 2);
        }
        Registration standby = owner.standbyPermitCount() == 0 ? null : presentOwners.findStandby(shard, owner);
        return standby == null
                ? new Allocation(owner, owner, 0)
                : new Allocation(owner, standby, owner.standbyPermitCount());
    }

    private List<Registration> selectOwners(MemberState transitionalState, List<Registration> fallback) {
        List<Registration> selected = layout.registrations().stream()
                .filter(registration ->
                        registration.state() == MemberState.ACTIVE || registration.state() == transitionalState)
                .toList();
        return selected.isEmpty() ? fallback : selected;
    }
}
