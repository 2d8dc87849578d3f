package io.ltq.cluster.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A removal adds load to the other members, so it must not lead to further removals of members that are only slow. */
class RemovalDampingTest {
    private static final int MEMBER_COUNT = 30;

    private final SimulatedCluster cluster = new SimulatedCluster(1, MEMBER_COUNT, MembershipConfig.DEFAULT);
    private final Simulation simulation = cluster.getSimulation();

    @Test
    void nodeWithoutConnectionsRemovesNoStalledMember() {
        cluster.partitionPeers((source, target) -> source == 3 || target == 3, ofSeconds(40));
        simulation.runFor(ofSeconds(3));

        stallAllNodes(1000);

        assertThat(countRemovals()).isEqualTo(1);
    }

    @Test
    void overloadedClusterKeepsItsMembers() {
        cluster.getCoordinator().setMaxDelayMillis(200);

        stallAllNodes(2500);

        assertThat(countRemovals()).isLessThanOrEqualTo(3);
    }

    @Test
    void simultaneousCrashesAreStillRemoved() {
        IntStream.range(10, MEMBER_COUNT)
                .forEach(index -> cluster.getNode(index).kill());

        assertThat(simulation.runUntil(() -> cluster.listMemberIndexes().size() == 10))
                .isLessThan(ofSeconds(7));
    }

    @Test
    void nodeThatKeepsLosingItsConnectionsRejoinsLessAndLessOften() {
        for (int round = 0; round < 20; round++) {
            cluster.partitionPeers((source, target) -> source == 3 || target == 3, ofSeconds(5));
            simulation.runFor(ofSeconds(6));
        }

        assertThat(countRemovals()).isBetween(2L, 7L);
        cluster.runUntilSettled();
    }

    /** Pauses every node once in five seconds, for half a minute. */
    private void stallAllNodes(int maxStallMs) {
        for (int round = 0; round < 6; round++) {
            cluster.listRunningNodes()
                    .forEach(node -> simulation.schedule(
                            simulation.drawDuration(5000 - maxStallMs),
                            () -> node.pauseProcess(simulation.drawDuration(maxStallMs))));
            simulation.runFor(ofMillis(5500));
        }
    }

    private long countRemovals() {
        return cluster.listRunningNodes().stream()
                .mapToLong(node -> node.getProtocol().getStatistics().removedMemberCount())
                .sum();
    }
}
