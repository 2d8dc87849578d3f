package io.ltq.cluster.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.view.MemberState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members whose wall clock differs from the others'. */
class ClockSkewTest {
    @ParameterizedTest
    @CsvSource({"3, 1, -7200", "3, 1, 45", "4, 1, -45", "12, 1, 7200", "5, 2, 7200"})
    void minorityHandsOverItsPodsUntilItsClockIsCorrected(int memberCount, int skewedCount, int skewSeconds) {
        SimulatedCluster cluster = new SimulatedCluster(1, memberCount, MembershipConfig.DEFAULT);
        List<SimulatedNode> skewedNodes = cluster.listRunningNodes().subList(0, skewedCount);
        skewedNodes.forEach(node -> node.setWallClockSkew(ofSeconds(skewSeconds)));
        cluster.getSimulation().runFor(ofSeconds(20));
        int layoutVersion = getLayoutVersion(cluster);
        cluster.getSimulation().runFor(ofSeconds(30));

        assertThat(cluster.listRunningNodes())
                .filteredOn(node -> cluster.getCoordinator()
                                .getView()
                                .findRegistration(node.getMember())
                                .state()
                        == MemberState.DRAINED)
                .isEqualTo(skewedNodes);
        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
        assertThat(cluster.getMinPermitCount()).isEqualTo(10);

        skewedNodes.forEach(node -> node.setWallClockSkew(Duration.ZERO));
        cluster.runUntilSettled();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 20", "2, 1, 7200", "4, 2, 7200", "5, 5, -7200"})
    void noMemberHandsOverUnlessItDiffersFromMajority(int memberCount, int skewedCount, int skewSeconds) {
        SimulatedCluster cluster = new SimulatedCluster(1, memberCount, MembershipConfig.DEFAULT);
        int layoutVersion = getLayoutVersion(cluster);
        cluster.listRunningNodes()
                .subList(0, skewedCount)
                .forEach(node -> node.setWallClockSkew(ofSeconds(skewSeconds)));
        cluster.getSimulation().runFor(ofSeconds(30));

        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
    }

    private static int getLayoutVersion(SimulatedCluster cluster) {
        return cluster.getCoordinator().getView().layout().version();
    }
}
