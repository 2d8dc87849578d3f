package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Allocates each shard's permits under one layout. Immutable. */
final class ShardAllocator {
    /** Requests go to {@code owner}; during a handover, {@code futureOwner} is allocated half the permits. */
    record Allocation(Registration owner, Registration futureOwner) {
        List<Registration> listHolders() {
            return owner.id() == futureOwner.id() ? List.of(owner) : List.of(owner, futureOwner);
        }

        int getPermitCount(int registrationId) {
            if (registrationId != owner.id() && registrationId != futureOwner.id()) {
                return 0;
            }
            return owner.id() == futureOwner.id() ? POD_PERMIT_COUNT : POD_PERMIT_COUNT / 2;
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
        presentOwners = new OwnerSelector(present, layout.shards());
    }

    Layout getLayout() {
        return layout;
    }

    /** Returns null if the layout has no member. */
    @Nullable
    Allocation allocateShard(int shard) {
        Registration owner = presentOwners.findOwner(shard);
        Registration futureOwner = futureOwners.findOwner(shard);
        return owner == null || futureOwner == null ? null : new Allocation(owner, futureOwner);
    }

    private List<Registration> selectOwners(MemberState transitionalState, List<Registration> fallback) {
        List<Registration> selected = layout.registrations().stream()
                .filter(registration ->
                        registration.state() == MemberState.ACTIVE || registration.state() == transitionalState)
                .toList();
        return selected.isEmpty() ? fallback : selected;
    }
}
