package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.ARRIVAL_BOUND_NANOS;
import static io.ltq.fetch.SendAuthority.MAX_SERVER_PAUSE_NANOS;
import static io.ltq.fetch.SendAuthority.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.fetch.FetchPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FormerOwnersTest {
    private static final long LEASE_NANOS = Duration.ofMillis(800).toNanos();
    private static final long LATER_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MAX_IN_TRANSIT_COUNT = 7;
    private static final Member SELF = new Member("self", 1, "host", 1, 0, "");
    private static final Member OTHER = new Member("other", 2, "host", 2, 0, "");
    private static final int OTHER_ID = 2;

    private final ClusterView view = createView();
    private final PermitTable table = new PermitTable(view, SELF, null, LEASE_NANOS, 0);
    private final int ownShard = findShard(SELF);
    private final int inheritedShard = findShard(OTHER);

    @Test
    void remembersRequestsAfterViewHasForgottenThem() {
        PermitTable removal = createTable(grantIntent(Intent.STOP), table, 0);
        ClusterView pruned = removal.getView().withSenders((layout, registration, sender) -> null);
        FormerOwners owners = createTable(pruned, removal, LATER_NANOS).getFormerOwners();

        assertThat(owners.countRequests(inheritedShard, ARRIVAL_BOUND_NANOS - 1))
                .isEqualTo(MAX_IN_TRANSIT_COUNT);
        assertThat(owners.countRequests(inheritedShard, ARRIVAL_BOUND_NANOS)).isZero();
        assertThat(owners.countRequests(ownShard, 0)).isZero();
        assertThat(owners.hasPrunedRequests(LATER_NANOS)).isTrue();
        assertThat(owners.hasUnreadRequests(MAX_SERVER_PAUSE_NANOS)).isTrue();
        assertThat(owners.hasUnreadRequests(MAX_SERVER_PAUSE_NANOS + LATER_NANOS))
                .isFalse();
    }

    @Test
    void forgetsOwnerThatAcknowledgesAsIdle() {
        PermitTable draining = createTable(grantIntent(Intent.DRAIN), table, 0);
        assertThat(draining.getFormerOwners().countRequests(inheritedShard, 0)).isEqualTo(MAX_IN_TRANSIT_COUNT);

        int version = draining.getView().layout().version();
        Heartbeat heartbeat = new Heartbeat(version, version, Set.of(), false, 0, true, 0, Map.of(), Intent.DRAIN);
        ClusterView acknowledged = draining.getView().withAcknowledgements(Map.of(OTHER_ID, heartbeat));

        assertThat(createTable(acknowledged, draining, 0).getFormerOwners().countRequests(inheritedShard, 0))
                .isZero();
    }

    private ClusterView grantIntent(Intent intent) {
        return view.withIntents(
                Map.of(OTHER_ID, new Heartbeat(-1, -1, Set.of(), false, 0, false, 0, Map.of(), intent)));
    }

    private int findShard(Member owner) {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard -> owner.equals(table.getOwner(shard)))
                .findFirst()
                .orElseThrow();
    }

    private static PermitTable createTable(ClusterView next, PermitTable previous, long nowNanos) {
        return new PermitTable(next, SELF, previous, LEASE_NANOS, nowNanos);
    }

    private static ClusterView createView() {
        ClusterView created =
                ClusterView.createEmpty("cluster", new FetchPolicy(List.of(), List.of(), List.of(), List.of(), true));
        for (Member member : List.of(SELF, OTHER)) {
            created = created.withMembers(List.of(new Registration(
                    Registration.NO_ID,
                    member,
                    MemberState.ACTIVE,
                    LEASE_NANOS,
                    LEASE_NANOS / 2,
                    MAX_IN_TRANSIT_COUNT,
                    null)));
        }
        return created.withSenders((layout, registration, sender) -> null);
    }
}
