package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.SimulatedCluster.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.membership.balance.ShardPlanner;
import io.ltq.cluster.membership.view.ShardTable;
import io.ltq.fetch.FetchPolicy;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks the pod limit through overlapping random faults, and that the cluster fully recovers afterwards. */
class RandomFaultTest {
    private static final int FAULT_COUNT = 40;
    private static final int FAULT_TYPE_COUNT = 11;

    @Test
    void keepsPodLimitAndRecovers() {
        LongStream.range(0, 40).forEach(RandomFaultTest::runFaults);
    }

    @Test
    @Tag("slow")
    void keepsPodLimitAndRecoversWithManySeeds() {
        LongStream.range(40, Long.getLong("ltq.seedCount", 600)).parallel().forEach(RandomFaultTest::runFaults);
    }

    /** Each fault hits a node whose packets have just begun to be delayed. */
    @Test
    void keepsPodLimitAndRecoversWithDelayedPackets() {
        LongStream.range(0, Long.getLong("ltq.seedCount", 40))
                .parallel()
                .forEach(seed -> runFaults(seed, (cluster, index) -> {
                    Simulation simulation = cluster.getSimulation();
                    cluster.getNode(index)
                            .delayPackets(
                                    simulation.drawDuration((int) SimulatedSender.ARRIVAL_BOUND.toMillis()),
                                    simulation.drawDuration(5000));
                    simulation.runFor(simulation.drawDuration(1000));
                    injectFault(cluster, index, RandomFaultTest::createPatternPolicy);
                    simulation.runFor(simulation.drawDuration(10_000));
                }));
    }

    /** Before each fault, three rounds of samples show random nodes as slow. */
    @Test
    void keepsPodLimitAndRecoversWithChangingShardTables() {
        long seedCount = Long.getLong("ltq.seedCount", 60);
        Set<ShardTable> tables = ConcurrentHashMap.newKeySet();
        LongStream.range(0, seedCount)
                .parallel()
                .forEach(seed -> runFaults(seed, (cluster, index) -> {
                    Simulation simulation = cluster.getSimulation();
                    Map<Member, MemberLoad> loads = cluster.listRunningNodes().stream()
                            .collect(Collectors.toMap(
                                    SimulatedNode::getMember,
                                    node -> new MemberLoad(
                                            0.7, simulation.getRandom().nextInt(3) == 0 ? 0.1 : 0.005)));
                    for (SimulatedNode node : cluster.listRunningNodes()) {
                        node.runTask(() -> {
                            for (int count = 0; count <= 3 * ShardPlanner.SAMPLES_PER_ROUND; count++) {
                                ShardBalancingTest.reportSample(node, loads);
                            }
                        });
                    }
                    simulation.runFor(simulation.drawDuration(10_000));
                    tables.add(cluster.getCoordinator().getView().layout().shards());
                    injectFault(cluster, index, RandomFaultTest::createPatternPolicy);
                }));

        assertThat((long) tables.size()).as("the tables that took effect").isGreaterThan(seedCount);
    }

    /** Each fault hits all nodes of a zone within 300 ms, so that their joins, drains and removals share views. */
    @Test
    void keepsPodLimitAndRecoversWithZoneFaults() {
        int nodeCount = 9;
        LongStream.range(0, Long.getLong("ltq.seedCount", 20)).parallel().forEach(seed -> {
            SimulatedCluster cluster =
                    new SimulatedCluster(seed, nodeCount, MembershipConfig.DEFAULT, index -> "zone-" + index % 3, 125);
            runFaults(cluster, nodeCount, (faulty, index) -> {
                Simulation simulation = faulty.getSimulation();
                int faultType = simulation.getRandom().nextInt(FAULT_TYPE_COUNT);
                for (int zoneIndex = index % 3; zoneIndex < nodeCount; zoneIndex += 3) {
                    injectFault(faulty, zoneIndex, () -> faultType, RandomFaultTest::createPatternPolicy);
                    simulation.runFor(simulation.drawDuration(100));
                }
            });
        });
    }

    private static FetchPolicy createPatternPolicy(int number) {
        return SimulatedCluster.createPolicy("p" + number);
    }

    private static void runFaults(long seed) {
        runFaults(seed, (cluster, index) -> injectFault(cluster, index, RandomFaultTest::createPatternPolicy));
    }

    private static void runFaults(long seed, ObjIntConsumer<SimulatedCluster> faultInjector) {
        int nodeCount = 2 + (int) (seed % 5);
        MembershipConfig defaults = MembershipConfig.DEFAULT;
        SimulatedCluster cluster = new SimulatedCluster(
                seed,
                nodeCount,
                new MembershipConfig(
                        defaults.lease(),
                        defaults.removalTimeout(),
                        seed % 4 == 0 ? 0 : defaults.standbyPermitCount()));
        runFaults(cluster, nodeCount, faultInjector);
    }

    private static void runFaults(
            SimulatedCluster cluster, int nodeCount, ObjIntConsumer<SimulatedCluster> faultInjector) {
        Simulation simulation = cluster.getSimulation();
        for (int count = 0; count < FAULT_COUNT; count++) {
            faultInjector.accept(cluster, simulation.getRandom().nextInt(nodeCount));
            simulation.runFor(simulation.drawDuration(simulation.getRandom().nextBoolean() ? 300 : 5000));
        }
        cluster.getCoordinator().setMaxDelayMillis(3);
        simulation.runFor(Duration.ofSeconds(20));
        for (int index = 0; index < nodeCount; index++) {
            if (cluster.getNode(index).isKilled()) {
                cluster.startNode(index, POLICY);
            }
        }

        cluster.runUntilSettled();

        assertThat(cluster.listMemberIndexes())
                .as("seed %d", simulation.getSeed())
                .hasSize(nodeCount);
    }

    private static void injectFault(SimulatedCluster cluster, int index, IntFunction<FetchPolicy> policyByNumber) {
        injectFault(
                cluster, index, () -> cluster.getSimulation().getRandom().nextInt(FAULT_TYPE_COUNT), policyByNumber);
    }

    private static void injectFault(
            SimulatedCluster cluster, int index, IntSupplier faultType, IntFunction<FetchPolicy> policyByNumber) {
        Random random = cluster.getSimulation().getRandom();
        SimulatedNode node = cluster.getNode(index);
        MembershipProtocol protocol = node.getProtocol();
        Duration duration = cluster.getSimulation().drawDuration(8000);
        switch (node.isKilled() ? 0 : faultType.getAsInt()) {
            case 0 -> cluster.startNode(index, POLICY);
            case 1 -> node.kill();
            case 2 -> node.pauseProcess(duration);
            case 3 -> node.pauseEventLoops(duration);
            case 4 -> node.disconnectFromCoordinator(duration);
            case 5 ->
                cluster.listRunningNodes().forEach(other -> other.disconnectFromCoordinator(duration.dividedBy(2)));
            case 6 -> cluster.partitionPeers((source, target) -> target == index, duration);
            case 7 ->
                node.runTask(() -> protocol.handOverPods()
                        .thenCompose(drained -> protocol.leaveCluster())
                        .thenRun(node::kill));
            case 8 -> node.runTask(() -> protocol.leaveCluster().thenRun(node::kill));
            case 9 -> cluster.getCoordinator().setMaxDelayMillis(random.nextBoolean() ? 3 : 300);
            default ->
                node.runTask(() -> protocol.updatePolicy(
                        cluster.getCoordinator().getView().policy().version(),
                        policyByNumber.apply(random.nextInt(100))));
        }
    }
}
