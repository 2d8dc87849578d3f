package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.SimulatedCluster.POLICY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.VersionedPolicy;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single faults on a simulated clock. The cluster itself checks the pod limit at every arrival. */
class MembershipProtocolTest {
    private static final FetchPolicy OTHER_POLICY = SimulatedCluster.createPolicy("other");

    /** The simulated store has no watches, so a new view takes up to one renewal interval to reach a node. */
    private static final Duration MAX_VIEW_DELAY =
            MembershipConfig.DEFAULT.getRenewalInterval().plusMillis(25);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);
    private final Simulation simulation = cluster.getSimulation();

    @Test
    void killedOwnersPermitsReturnInTwoStages() {
        cluster.getNode(2).kill();

        assertThat(measureFailover(cluster)).isBetween(ofMillis(1200), ofMillis(1650));
        assertThat(cluster.getMinPermitCount()).isEqualTo(3);
        assertThat(simulation.runUntil(() -> cluster.getMinPermitCount() == 9))
                .isEqualTo(SimulatedSender.ARRIVAL_BOUND.plus(MembershipConfig.DEFAULT.getReducedLease()));
        assertThat(cluster.listMemberIndexes()).containsExactly(0, 1, 3, 4);
    }

    @Test
    void standbyPermitsAreUnusedForOneSecondBeforeTheyPassToTheSuccessor() {
        SimulatedNode owner = cluster.getNode(2);
        LeaseAuthority authority = owner.getProtocol().getAuthority();
        int pod = findOwnedPod(owner);
        int shard = SimulatedSender.getShard(pod, POLICY);
        owner.kill();
        simulation.runUntil(
                () -> authority.getPermitGrant(shard, owner.getNanos()).permitCount() <= 7);

        assertThat(authority.getPermitGrant(shard, owner.getNanos()).permitCount())
                .isEqualTo(7);
        assertThat(simulation.runUntil(
                        () -> cluster.listRunningNodes().stream().anyMatch(node -> node.getOwnerPermitCount(pod) > 0)))
                .isGreaterThan(ofSeconds(1));
    }

    @Test
    void requestsStayBufferedAfterTheLeaseUntilRetransmissionsCouldMissTheArrivalBound() {
        SimulatedNode owner = cluster.getNode(2);
        LeaseAuthority authority = owner.getProtocol().getAuthority();
        int shard = SimulatedSender.getShard(findOwnedPod(owner), POLICY);
        assertThat(cluster.listRunningNodes())
                .filteredOn(node -> node.getProtocol().getAuthority().allowsBuffering(shard, node.getNanos()))
                .containsExactly(owner);
        owner.kill();
        simulation.runUntil(() -> !authority.hasLease(owner.getNanos()));

        assertThat(simulation.runUntil(() -> !authority.allowsBuffering(shard, owner.getNanos())))
                .isEqualTo(ofMillis(800));
    }

    @Test
    void permitIsHeldBackUntilPausedOwnerRejoins() {
        cluster.getNode(2).pauseProcess(ofSeconds(10));

        assertThat(measureFailover(cluster)).isBetween(ofMillis(1300), ofMillis(1850));
        simulation.runFor(ofSeconds(7));
        assertThat(cluster.getMinPermitCount()).isEqualTo(9);

        cluster.runUntilSettled();
        assertThat(cluster.getNode(2).getProtocol().getStatistics().rejoinCount())
                .isEqualTo(1);
    }

    @Test
    void permitIsHeldBackUntilKilledOwnerIsDeclaredDead() {
        MembershipProtocol protocol = cluster.getNode(3).getProtocol();
        assertThat(protocol.declareDead("node-2")).isCompletedExceptionally();
        cluster.getNode(2).kill();
        simulation.runFor(ofSeconds(10));

        CompletableFuture<Boolean> unknown = protocol.declareDead("node-9");
        simulation.runFor(ofSeconds(10));
        assertThat(unknown).isCompletedWithValue(false);
        assertThat(cluster.getMinPermitCount()).isEqualTo(9);

        CompletableFuture<Boolean> declared = protocol.declareDead("node-2");
        assertThat(simulation.runUntil(() -> cluster.getMinPermitCount() == 10)).isBetween(ofSeconds(4), ofSeconds(5));
        assertThat(declared).isCompletedWithValue(true);
    }

    @Test
    void holdbackIsBoundedInCountAndDuration() {
        SimulatedCluster shrinking = new SimulatedCluster(1, 20, MembershipConfig.DEFAULT);
        for (int index = 1; index < 20; index++) {
            shrinking.getNode(index).kill();
            shrinking.getSimulation().runFor(ofSeconds(6));
        }
        assertThat(shrinking.getMinPermitCount()).isEqualTo(6);

        shrinking.getSimulation().runFor(PermitTable.MAX_HOLDBACK_DURATION);
        assertThat(shrinking.getMinPermitCount()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1200, 1500, 2000, 3000})
    void delayedPacketsDoNotExceedThePodLimit(int delayMs) {
        for (int index = 0; index < 5; index++) {
            cluster.getNode(index).delayPackets(ofMillis(delayMs), ofSeconds(2 + index));
            simulation.runFor(ofSeconds(10));
            cluster.runUntilSettled();
            assertThat(cluster.getNode(index).getProtocol().getStatistics().leaseExpiryCount())
                    .isPositive();
        }
    }

    @Test
    void stallsOfHalfASecondCostNoLease() {
        SimulatedCluster large = new SimulatedCluster(1, 60, MembershipConfig.DEFAULT);
        Simulation clock = large.getSimulation();
        large.getCoordinator().setMaxDelayMillis(40);
        clock.runFor(ofSeconds(1));
        List<MembershipStatistics> initialStatistics = listStatistics(large);

        for (int round = 0; round < 10; round++) {
            large.listRunningNodes()
                    .forEach(node -> clock.schedule(clock.drawDuration(1000), () -> node.pauseProcess(ofMillis(500))));
            clock.runFor(ofSeconds(2));
        }

        assertThat(listStatistics(large)).isEqualTo(initialStatistics);
    }

    @Test
    void joinAndDrainDoNotInterruptAnyPod() {
        SimulatedNode joining = cluster.startNode(5, POLICY);
        assertThat(measureTimeBelowPermitCount(5, ofSeconds(10))).isLessThan(MAX_VIEW_DELAY);
        assertThat(joining.getJoinFuture()).isCompleted();

        MembershipProtocol leaving = cluster.getNode(0).getProtocol();
        CompletableFuture<Void> left = leaving.handOverPods().thenCompose(drained -> leaving.leaveCluster());
        assertThat(measureTimeBelowPermitCount(5, ofSeconds(10))).isLessThan(MAX_VIEW_DELAY);
        assertThat(left).isCompleted();
        assertThat(cluster.getMinPermitCount()).isEqualTo(10);
    }

    @Test
    void handoverKeepsPodsAtHalfRateForUnderFourSeconds() {
        cluster.startNode(5, POLICY);

        assertThat(measureTimeBelowPermitCount(7, ofSeconds(10))).isLessThan(ofSeconds(4));
        assertThat(cluster.getMinPermitCount()).isEqualTo(10);
    }

    @Test
    void ownerThatCrashesInAHandoverLeavesItsSuccessorsPermitsUnusedForOneSecond() {
        SimulatedNode owner = cluster.getNode(2);
        LeaseAuthority authority = owner.getProtocol().getAuthority();
        int pod = findOwnedPod(owner);
        int shard = SimulatedSender.getShard(pod, POLICY);
        owner.getProtocol().handOverPods();
        simulation.runFor(ofSeconds(2));
        assertThat(authority.getPermitGrant(shard, owner.getNanos())).isEqualTo(PermitGrant.of(10, 3));
        owner.kill();

        simulation.runUntil(
                () -> authority.getPermitGrant(shard, owner.getNanos()).permitCount() < 10);
        assertThat(authority.getPermitGrant(shard, owner.getNanos()).permitCount())
                .isEqualTo(3);
        assertThat(measureFailover(cluster)).isGreaterThan(ofSeconds(1));
    }

    @Test
    void podsAreServedWhileAllNodesDrain() {
        CompletableFuture<?>[] drains = cluster.listRunningNodes().stream()
                .map(node -> node.getProtocol().handOverPods())
                .toArray(CompletableFuture[]::new);

        simulation.runFor(ofSeconds(3));
        assertThat(CompletableFuture.allOf(drains)).isCompleted();

        simulation.runFor(ofSeconds(5));
        assertThat(cluster.getMinPermitCount()).isEqualTo(10);
    }

    @Test
    void electionPausesFetchingAndRemovesNobody() {
        int viewVersion = cluster.getCoordinator().getView().version();
        for (int index = 0; index < 5; index++) {
            cluster.getNode(index).disconnectFromCoordinator(ofMillis(6000 + 600L * index));
        }

        simulation.runFor(ofSeconds(1));
        assertThat(cluster.getMinPermitCount()).isZero();
        cluster.runUntilSettled();

        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    @Test
    void nodeThatPeersCannotReachIsRemovedUntilThePartitionHeals() {
        cluster.partitionPeers((source, target) -> source == 0 || target == 0, ofSeconds(20));

        simulation.runFor(ofSeconds(19));
        assertThat(cluster.listMemberIndexes()).containsExactly(1, 2, 3, 4);
        assertThat(cluster.getMinPermitCount()).isEqualTo(9);

        cluster.runUntilSettled();
        assertThat(cluster.getNode(0).getProtocol().getStatistics().rejoinCount())
                .isEqualTo(1);
    }

    @Test
    void splitClusterKeepsItsLargerSide() {
        cluster.partitionPeers((source, target) -> (source < 2) != (target < 2), ofSeconds(20));

        simulation.runFor(ofSeconds(10));

        assertThat(cluster.listMemberIndexes()).containsExactly(2, 3, 4);
    }

    @Test
    void nodesRegisterAgainAfterCoordinatorLostItsData() {
        cluster.getCoordinator().eraseData();

        cluster.runUntilSettled();

        assertThat(cluster.listMemberIndexes()).hasSize(5);
    }

    @Test
    void policyUpdateIsCompareAndSetAndSurvivesRestartWithOldOptions() {
        CompletableFuture<Boolean> first = cluster.getNode(1).getProtocol().updatePolicy(1, OTHER_POLICY);
        CompletableFuture<Boolean> second =
                cluster.getNode(1).getProtocol().updatePolicy(1, SimulatedCluster.createPolicy("third"));
        simulation.runFor(ofSeconds(1));
        assertThat(first).isCompletedWithValue(true);
        assertThat(second).isCompletedWithValue(false);

        restartAllNodes(POLICY);

        assertThat(cluster.getCoordinator().getView().policy()).isEqualTo(new VersionedPolicy(2, OTHER_POLICY));
    }

    @Test
    void restartedClusterAdoptsNewOptions() {
        restartAllNodes(OTHER_POLICY);
        assertThat(cluster.getCoordinator().getView().policy()).isEqualTo(new VersionedPolicy(2, OTHER_POLICY));

        restartAllNodes(POLICY);
        assertThat(cluster.getCoordinator().getView().policy()).isEqualTo(new VersionedPolicy(3, POLICY));
    }

    @Test
    void runningClusterAcceptsItsOptionsInAnotherOrder() {
        restartAllNodes(POLICY.withIssuers(List.of("https://a.example", "https://b.example")));

        SimulatedNode joining =
                cluster.startNode(5, POLICY.withIssuers(List.of("https://b.example", "https://a.example")));
        cluster.runUntilSettled();

        assertThat(joining.getJoinFuture()).isCompleted();
    }

    @Test
    void runningClusterRefusesOtherOptionsAndDuplicateNodeId() {
        SimulatedNode otherOptions = cluster.startNode(5, OTHER_POLICY);
        SimulatedNode duplicate = cluster.startNode(6, "node-1", POLICY);

        simulation.runFor(ofSeconds(2));

        assertThatThrownBy(() -> otherOptions.getJoinFuture().getNow(null))
                .hasMessageContaining("differ from the running cluster's");
        assertThatThrownBy(() -> duplicate.getJoinFuture().getNow(null)).hasMessageContaining("node-1 is in use");
        assertThat(cluster.listMemberIndexes()).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void sixtyNodesShareShardsEvenlyAndLoadTheCoordinatorLinearly() {
        SimulatedCluster large = new SimulatedCluster(1, 60, MembershipConfig.DEFAULT);
        SimulatedCoordinator coordinator = large.getCoordinator();
        large.getSimulation().runFor(ofSeconds(1));
        long writeCount = coordinator.getWriteCount();
        long readCount = coordinator.getHeartbeatReadCount();

        large.getSimulation().runFor(ofSeconds(1));

        assertThat(coordinator.getWriteCount() - writeCount).isLessThanOrEqualTo(60 * 5);
        assertThat(coordinator.getHeartbeatReadCount() - readCount).isLessThanOrEqualTo(60 * 5 * 3);
        PermitTable table = large.getNode(0).getProtocol().getAuthority().getTable();
        Collection<Long> shardCounts = IntStream.range(0, SendAuthority.SHARD_COUNT)
                .boxed()
                .collect(Collectors.groupingBy(table::getOwner, Collectors.counting()))
                .values();
        assertThat(shardCounts)
                .hasSize(60)
                .allSatisfy(count -> assertThat(count).isBetween(980L, 1200L));
    }

    private static List<MembershipStatistics> listStatistics(SimulatedCluster measured) {
        return measured.listRunningNodes().stream()
                .map(node -> node.getProtocol().getStatistics())
                .toList();
    }

    private static int findOwnedPod(SimulatedNode owner) {
        return IntStream.range(0, SimulatedSender.POD_COUNT)
                .filter(index -> owner.getOwnerPermitCount(index) == 10)
                .findFirst()
                .orElseThrow();
    }

    private static Duration measureFailover(SimulatedCluster failing) {
        return failing.getSimulation().runUntil(() -> failing.getMinPermitCount() > 0);
    }

    private Duration measureTimeBelowPermitCount(int permitCount, Duration period) {
        Duration step = ofMillis(5);
        Duration total = Duration.ZERO;
        for (long count = period.dividedBy(step); count > 0; count--) {
            simulation.runFor(step);
            total = cluster.getMinPermitCount() < permitCount ? total.plus(step) : total;
        }
        return total;
    }

    private void restartAllNodes(FetchPolicy policy) {
        IntStream.range(0, 5).forEach(index -> cluster.startNode(index, policy));
        cluster.runUntilSettled();
    }
}
