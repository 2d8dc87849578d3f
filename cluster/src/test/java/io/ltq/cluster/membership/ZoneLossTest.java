package io.ltq.cluster.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.ClusterTimes;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The loss and return of one of three zones. The cluster checks the pod limit at every arrival, and the coordinator the size of
 * every view.
 */
class ZoneLossTest {
    private static final Duration SAMPLE_INTERVAL = ofMillis(50);
    private static final Duration PHASE_TIMEOUT = ofSeconds(30);

    /** The first permits take 1.5 s, and a second more if a new supervisor must first notice its predecessors' silence. */
    private static final Duration MAX_UNSERVED_TIME = ofSeconds(3);

    /** The simulated store has no watches, so a new owner learns of its shards up to one renewal interval late. */
    private static final Duration MAX_VIEW_DELAY =
            MembershipConfig.DEFAULT.getRenewalInterval().plus(SAMPLE_INTERVAL);

    /** What happened until a condition held. The times are those for which some pod had no permit, or under five. */
    private record Phase(
            Duration duration,
            Duration unservedTime,
            Duration throttledTime,
            int layoutCount,
            double readsPerMemberSecond) {}

    private SimulatedCluster cluster;
    private int memberCount;
    private IntUnaryOperator zoneByIndex;

    /** The lost zone has the supervisor. */
    @Test
    @Tag("slow")
    void sixHundredMembersSurviveCutOffZone() {
        startCluster(600, index -> index % 3);

        cutOffSupervisorsZoneAndRestoreIt();

        assertThat(cluster.getCoordinator().getMaxViewByteCount()).isLessThan(ZnodeCodec.MAX_VIEW_BYTES / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffZoneLeavesAndReturnsInOneStep(boolean zonesStartInTurn) {
        startCluster(60, zonesStartInTurn ? index -> index / 20 : index -> index % 3);

        cutOffSupervisorsZoneAndRestoreIt();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void killedZoneLeavesAndRestartsInOneStep(int zone) {
        startCluster(60, index -> index / 20);

        listIndexes(zone).forEach(index -> cluster.getNode(index).kill());
        assertFailover();

        listIndexes(zone).forEach(index -> cluster.startNode(index, SimulatedCluster.POLICY));
        assertReturnInterruptsNoPod();
    }

    @Test
    void failedLinkBetweenTwoZonesRemovesOneOfThem() {
        startCluster(60, index -> index % 3);

        cluster.partitionPeers((source, target) -> source % 3 + target % 3 == 1, ofSeconds(10));
        assertFailover();

        assertThat(cluster.listMemberIndexes().stream().map(index -> index % 3).distinct())
                .hasSize(2)
                .contains(2);
        assertReturnInterruptsNoPod();
    }

    @Test
    void zoneDrainsAndStopsInBatches() {
        startCluster(60, index -> index % 3);

        listIndexes(0)
                .mapToObj(cluster::getNode)
                .forEach(node -> node.getProtocol()
                        .handOverPods()
                        .thenCompose(drained -> node.getProtocol().leaveCluster())
                        .thenRun(node::kill));
        Phase drain = runPhase(() -> cluster.listRunningNodes().size() == 40 && cluster.isSettled());

        assertThat(drain.throttledTime()).isLessThanOrEqualTo(MAX_VIEW_DELAY);
        assertThat(drain.layoutCount()).isLessThanOrEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void killedMemberDoesNotMakeAllMembersReadAllHeartbeats(int position) {
        startCluster(60, index -> index % 3);

        cluster.getNode(findIndex(position)).kill();
        Phase removal = runPhase(() -> cluster.listMemberIndexes().size() == 59);

        assertThat(removal.duration()).isLessThan(ofMillis(1400));
        assertThat(removal.readsPerMemberSecond()).isLessThan(20);
    }

    private void startCluster(int count, IntUnaryOperator zones) {
        memberCount = count;
        zoneByIndex = zones;
        cluster = new SimulatedCluster(
                1, count, MembershipConfig.DEFAULT, index -> "zone-" + zones.applyAsInt(index), 10);
    }

    /** As in the peer transport, the other members' connections break only after a silence. */
    private void cutOffSupervisorsZoneAndRestoreIt() {
        int zone = zoneByIndex.applyAsInt(findIndex(0));
        Duration outage = ofSeconds(8);
        listIndexes(zone).forEach(index -> cluster.getNode(index).disconnectFromCoordinator(outage));
        cluster.getSimulation()
                .schedule(
                        ClusterTimes.SILENCE_TIMEOUT,
                        () -> cluster.partitionPeers(
                                (source, target) -> (zoneByIndex.applyAsInt(source) == zone)
                                        != (zoneByIndex.applyAsInt(target) == zone),
                                outage.minus(ClusterTimes.SILENCE_TIMEOUT)));

        assertFailover();
        assertReturnInterruptsNoPod();
    }

    private void assertFailover() {
        Phase failover = runPhase(
                () -> cluster.listMemberIndexes().size() == memberCount * 2 / 3 && cluster.getMinPermitCount() == 9);

        assertThat(failover.unservedTime()).isPositive().isLessThanOrEqualTo(MAX_UNSERVED_TIME);
        assertThat(failover.duration()).isLessThan(ofMillis(7500));
        assertThat(failover.layoutCount()).isLessThanOrEqualTo(2);
        assertThat(failover.readsPerMemberSecond()).isLessThan(30);
    }

    private void assertReturnInterruptsNoPod() {
        Phase recovery = runPhase(() -> cluster.listMemberIndexes().size() == memberCount && cluster.isSettled());

        assertThat(recovery.throttledTime()).isLessThanOrEqualTo(MAX_VIEW_DELAY.multipliedBy(2));
        assertThat(recovery.layoutCount()).isLessThanOrEqualTo(6);
        assertThat(recovery.readsPerMemberSecond()).isLessThan(30);
    }

    private Phase runPhase(BooleanSupplier endCondition) {
        SimulatedCoordinator coordinator = cluster.getCoordinator();
        int layoutVersion = coordinator.getView().layout().version();
        long readCount = coordinator.getHeartbeatReadCount();
        Duration duration = Duration.ZERO;
        Duration unservedTime = Duration.ZERO;
        Duration throttledTime = Duration.ZERO;
        while (!endCondition.getAsBoolean()) {
            assertThat(duration).isLessThan(PHASE_TIMEOUT);
            cluster.getSimulation().runFor(SAMPLE_INTERVAL);
            duration = duration.plus(SAMPLE_INTERVAL);
            int permitCount = cluster.getMinPermitCount();
            unservedTime = permitCount == 0 ? unservedTime.plus(SAMPLE_INTERVAL) : unservedTime;
            throttledTime = permitCount < 5 ? throttledTime.plus(SAMPLE_INTERVAL) : throttledTime;
        }
        return new Phase(
                duration,
                unservedTime,
                throttledTime,
                coordinator.getView().layout().version() - layoutVersion,
                (coordinator.getHeartbeatReadCount() - readCount) * 1000.0 / duration.toMillis() / memberCount);
    }

    private IntStream listIndexes(int zone) {
        return IntStream.range(0, memberCount).filter(index -> zoneByIndex.applyAsInt(index) == zone);
    }

    /** Returns the index of the node that joined at {@code position}. */
    private int findIndex(int position) {
        return cluster.getCoordinator()
                .getView()
                .listRegistrations()
                .get(position)
                .member()
                .peerPort();
    }
}
