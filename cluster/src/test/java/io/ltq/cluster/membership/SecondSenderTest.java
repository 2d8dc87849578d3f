package io.ltq.cluster.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.fetch.SendAuthority;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster itself checks the pod limit at every arrival. */
class SecondSenderTest {
    private static final MembershipConfig CONFIG = MembershipConfig.DEFAULT.withSecondSenders();

    @Test
    void secondSenderIsInAnotherZone() {
        SimulatedCluster cluster = new SimulatedCluster(1, 6, CONFIG, index -> "zone-" + index % 3, 125);
        PermitTable table = cluster.getNode(0).getProtocol().getAuthority().getTable();

        assertThat(IntStream.range(0, SendAuthority.SHARD_COUNT))
                .noneMatch(shard -> table.getOwner(shard)
                        .zone()
                        .equals(table.getSecondTable().getOwner(shard).zone()));
    }

    @Test
    void onlyMemberHasAllPermits() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, CONFIG);

        assertThat(cluster.getNode(0).getOwnerPermitCount(0)).isEqualTo(10);
        assertThat(cluster.getNode(0).getProtocol().getAuthority().getOverflowPermitCount(0))
                .isZero();
    }

    /** The pod's second sender changes only if it succeeds the owner. */
    @Test
    void mostPodsKeepThreePermitsThroughTheLossOfTheirOwner() {
        SimulatedCluster cluster = new SimulatedCluster(1, 12, CONFIG);
        SimulatedNode owner = cluster.listRunningNodes().stream()
                .filter(node -> node.getOwnerPermitCount(0) > 0)
                .findAny()
                .orElseThrow();
        List<Integer> pods = IntStream.range(0, SimulatedSender.POD_COUNT)
                .filter(pod -> owner.getOwnerPermitCount(pod) == 7)
                .boxed()
                .toList();
        assertThat(pods).isNotEmpty();
        owner.kill();

        for (int step = 0; step < 100; step++) {
            assertThat(pods)
                    .allMatch(pod ->
                            cluster.listRunningNodes().stream().anyMatch(node -> node.getSecondPermitCount(pod) == 3));
            cluster.getSimulation().runFor(ofMillis(50));
        }

        cluster.getSimulation().runFor(ofSeconds(1));
        assertThat(cluster.getMinPermitCount()).isEqualTo(9);
    }
}
