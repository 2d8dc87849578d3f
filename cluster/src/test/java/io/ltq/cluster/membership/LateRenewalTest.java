package io.ltq.cluster.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Registration;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members whose renewals arrive regularly, but too late to keep a lease. */
class LateRenewalTest {
    private static final int DELAY_STEP_MS = 250;

    @ParameterizedTest
    @CsvSource({"2, 1, 2000", "3, 1, 750", "3, 1, 1000", "3, 1, 3000", "12, 1, 2000", "12, 4, 2000"})
    void lateMembersAreRemovedUntilTheDelayEnds(int memberCount, int lateCount, int delayMs) {
        SimulatedCluster cluster = new SimulatedCluster(1, memberCount, MembershipConfig.DEFAULT);
        Simulation simulation = cluster.getSimulation();

        increasePacketDelay(cluster, lateCount, delayMs);

        assertThat(simulation.runUntil(() -> cluster.listMemberIndexes().get(0) == lateCount))
                .isLessThan(ofSeconds(3 + 3L * lateCount));
        assertThat(simulation.runUntil(() -> cluster.getMinPermitCount() > 0)).isLessThan(ofSeconds(6));
        int layoutVersion = getLayoutVersion(cluster);
        simulation.runFor(ofSeconds(60));
        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
        assertThat(cluster.listMemberIndexes()).hasSize(memberCount - lateCount);

        cluster.listRunningNodes().forEach(node -> node.setPacketDelay(Duration.ZERO));
        cluster.runUntilSettled();
    }

    @Test
    void secondDelaySoonAfterRemovalPausesPodsForBoundedTime() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, MembershipConfig.DEFAULT);
        Simulation simulation = cluster.getSimulation();
        cluster.getNode(0).delayPackets(ofSeconds(2), ofSeconds(5));
        simulation.runUntil(() -> !cluster.listMemberIndexes().contains(0));
        cluster.runUntilSettled();

        cluster.getNode(1).setPacketDelay(ofSeconds(2));
        simulation.runFor(ofSeconds(14));

        assertThat(cluster.listMemberIndexes()).containsExactly(0, 2);
        assertThat(cluster.getMinPermitCount()).isPositive();
    }

    /** A delay on all members is equivalent to slow coordinators. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 2", "3, 3", "12, 5", "12, 11", "12, 12"})
    void noMemberIsRemovedIfMoreThanOneThirdAreLate(int memberCount, int lateCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, memberCount, MembershipConfig.DEFAULT);
        int layoutVersion = getLayoutVersion(cluster);

        increasePacketDelay(cluster, lateCount, 1000);
        cluster.getSimulation().runFor(ofSeconds(60));
        for (SimulatedNode node : cluster.listRunningNodes()) {
            node.setPacketDelay(Duration.ZERO);
            cluster.getSimulation().runFor(ofMillis(500));
        }
        cluster.runUntilSettled();

        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
    }

    @RepeatedTest(20)
    void repeatedShortDelaysRemoveNoMember(RepetitionInfo repetition) {
        SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 3, MembershipConfig.DEFAULT);
        // With an outdated view, the node would be silent for two delays, which exceeds the removal timeout.
        LeaseAuthority authority = cluster.getNode(0).getProtocol().getAuthority();
        cluster.getSimulation()
                .runUntil(() -> authority
                        .getTable()
                        .getView()
                        .equals(cluster.getCoordinator().getView()));
        int layoutVersion = getLayoutVersion(cluster);

        for (int round = 0; round < 10; round++) {
            cluster.getNode(0).delayPackets(ofMillis(800), ofSeconds(2));
            cluster.getSimulation().runFor(ofSeconds(4));
        }

        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
    }

    /** The first renewal is rejected, so the node is silent for two delays and up to one renewal interval. */
    @RepeatedTest(20)
    void shortDelaysUnderOutdatedViewRemoveNoMember(RepetitionInfo repetition) {
        SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 3, MembershipConfig.DEFAULT);
        int layoutVersion = getLayoutVersion(cluster);

        for (int round = 0; round < 10; round++) {
            delayPacketsAtViewChange(cluster, ofMillis(600), round);
        }

        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
    }

    @RepeatedTest(20)
    void longerDelayUnderOutdatedViewRemovesAtMostThatMemberUntilItEnds(RepetitionInfo repetition) {
        SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 3, MembershipConfig.DEFAULT);
        List<Registration> others = cluster.getCoordinator().getView().listRegistrations().stream()
                .filter(registration -> registration.member().peerPort() != 0)
                .toList();

        delayPacketsAtViewChange(cluster, ofMillis(800), 0);

        assertThat(cluster.getSimulation()
                        .runUntil(() -> cluster.listMemberIndexes().contains(0)))
                .isLessThan(ofSeconds(3));
        cluster.runUntilSettled();
        assertThat(cluster.getCoordinator().getView().listRegistrations()).containsAll(others);
    }

    /** Node 0 learns of the new view only after {@code delay}. */
    private static void delayPacketsAtViewChange(SimulatedCluster cluster, Duration delay, int round) {
        ClusterView view = cluster.getCoordinator().getView();
        cluster.getNode(0).delayPackets(delay, ofSeconds(2));
        cluster.getNode(1)
                .getProtocol()
                .updatePolicy(
                        view.policy().version(),
                        SimulatedCluster.POLICY.withIssuers(List.of("http://127.0.0.1:1/" + round)));
        cluster.getSimulation().runFor(ofSeconds(4));
        assertThat(cluster.getCoordinator().getView().policy().version())
                .isGreaterThan(view.policy().version());
    }

    /** Delays the first {@code nodeCount} nodes in steps, so that none of them is ever silent. */
    private static void increasePacketDelay(SimulatedCluster cluster, int nodeCount, int finalDelayMs) {
        List<SimulatedNode> nodes = cluster.listRunningNodes().subList(0, nodeCount);
        for (int delayMs = DELAY_STEP_MS; delayMs <= finalDelayMs; delayMs += DELAY_STEP_MS) {
            Duration delay = ofMillis(delayMs);
            nodes.forEach(node -> node.setPacketDelay(delay));
            cluster.getSimulation().runFor(ofMillis(DELAY_STEP_MS));
        }
    }

    private static int getLayoutVersion(SimulatedCluster cluster) {
        return cluster.getCoordinator().getView().layout().version();
    }
}
