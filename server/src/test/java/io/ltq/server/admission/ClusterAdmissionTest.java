package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The policies of a whole cluster in a closed loop with its load, on a simulated clock and with a fixed seed. */
class ClusterAdmissionTest {
    /** The queries per second at which the sixty nodes have a mean delay of 10 ms, and little latency to spare. */
    private static final double CAPACITY = 290;

    /** The same for each node of a cluster with a speed of 1. */
    private static final double NODE_CAPACITY = 4.85;

    private static final double MAX_BUSY_SHARE = 0.001;
    private static final double MAX_LATENCY_RATIO = 1.5;
    private static final int HUB_TEMPLATE_HASH = 1;

    @Test
    void refusesAtMostOneInAThousandJustBelowCapacity() {
        SimulatedCluster cluster = createSixtyNodes(1);
        cluster.offerLoad(10, 0.75 * CAPACITY);

        SimulatedClient client = cluster.offerLoad(120, 0.95 * CAPACITY);

        assertThat(client.getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
        assertThat(client.forwardedCount).isLessThan(client.acceptedCount / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void keepsLatencyAndThroughputUnderOverloadAndRefusesWithoutForwarding(int load) {
        SimulatedClient client = createSixtyNodes(1).offerLoad(60, load * CAPACITY);

        assertThat(client.getAcceptedRate()).isGreaterThan(0.95 * CAPACITY);
        assertThat(client.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
        assertThat(client.refusedAfterForwardingCount).isLessThan((client.submittedCount - client.acceptedCount) / 100);
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "3, 10", "6, 10", "60, 2"})
    void keepsThroughputAndBoundsLatencyUnderOverloadAtAnySize(int nodeCount, int load) {
        SimulatedClient client = createUniformCluster(nodeCount).offerLoad(60, load * nodeCount * NODE_CAPACITY);

        assertThat(client.getAcceptedRate()).isGreaterThan(0.9 * nodeCount * NODE_CAPACITY);
        assertThat(client.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
    }

    @Test
    void refusesNothingAtThreeQuartersOfTheCapacityOfMachinesWithJitterAndPauses() {
        SimulatedCluster cluster = createSixtyNodes(1);
        cluster.nodes.forEach(node -> {
            node.jitterSeconds = 0.006;
            node.meanPauseIntervalSeconds = 3;
        });
        cluster.offerLoad(10, 0.25 * CAPACITY);
        cluster.offerLoad(20, 0.75 * CAPACITY);

        assertThat(cluster.offerLoad(60, 0.75 * CAPACITY).getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
    }

    @Test
    void keepsThroughputWhenJitterAloneReachesTheTargetDelay() {
        SimulatedCluster cluster = createUniformCluster(6);
        cluster.nodes.forEach(node -> node.jitterSeconds = WorkWindow.TARGET_DELAY_SECONDS);

        SimulatedClient client = cluster.offerLoad(60, 10 * 6 * NODE_CAPACITY);

        assertThat(client.getAcceptedRate()).isGreaterThan(0.75 * 6 * NODE_CAPACITY);
    }

    @Test
    void regainsItsCapacityWithinHalfAMinuteOfALongDisturbance() {
        SimulatedCluster cluster = createSixtyNodes(1);
        cluster.nodes.forEach(node -> node.jitterSeconds = 0.2);
        cluster.offerLoad(60, 2 * CAPACITY);
        cluster.nodes.forEach(node -> node.jitterSeconds = 0);

        cluster.offerLoad(30, 2 * CAPACITY);

        assertThat(cluster.offerLoad(10, 2 * CAPACITY).getAcceptedRate()).isGreaterThan(0.9 * CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1, 3})
    void settlesAtTheTargetDelayWhateverADocumentCosts(double speed) {
        SimulatedCluster cluster = createSixtyNodes(speed);
        cluster.offerLoad(20, 2 * speed * CAPACITY);

        cluster.offerLoad(30, 2 * speed * CAPACITY);

        // The simulated delay includes the collection pauses, which admission ignores.
        for (int startIndex = 0; startIndex < 300; startIndex += 20) {
            List<Double> delays = cluster.meanDelaysSeconds.subList(startIndex, startIndex + 20);
            assertThat(delays.stream().mapToDouble(Double::doubleValue).sum() / 20)
                    .isBetween(0.008, 0.02);
        }
    }

    @Test
    void keepsLatencyThroughAStepFromIdleToTenTimesTheCapacity() {
        SimulatedCluster cluster = createSixtyNodes(1);
        cluster.offerLoad(30, CAPACITY);
        cluster.runClients(30);

        SimulatedClient firstSecond = cluster.offerLoad(1, 10 * CAPACITY);
        SimulatedClient nextSeconds = cluster.offerLoad(5, 10 * CAPACITY);

        assertThat(nextSeconds.getAcceptedRate()).isBetween(0.8 * CAPACITY, 1.05 * CAPACITY);
        assertThat(firstSecond.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
        assertThat(nextSeconds.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
    }

    @Test
    void boundsTheQueueOfASaturatedOwner() {
        SimulatedCluster cluster = new SimulatedCluster(IntStream.range(0, 60)
                .mapToDouble(index -> index < 59 ? 1 : 0.3)
                .toArray());
        cluster.offerLoad(20, CAPACITY);

        for (int second = 0; second < 40; second++) {
            assertThat(cluster.offerLoad(1, CAPACITY).acceptedCount).isPositive();
            assertThat(cluster.nodes.get(59).delaySeconds).isLessThan(0.75);
        }
    }

    @Test
    void regainsItsCapacityWithinEightSecondsOfOneOwnersStall() {
        SimulatedCluster cluster = createUniformCluster(60);
        cluster.offerLoad(40, 2 * CAPACITY);
        cluster.nodes.get(0).jitterSeconds = 0.6;
        SimulatedClient duringStall = cluster.offerLoad(8, 2 * CAPACITY);
        cluster.nodes.get(0).jitterSeconds = 0;
        cluster.offerLoad(8, 2 * CAPACITY);

        SimulatedClient afterStall = cluster.offerLoad(5, 2 * CAPACITY);

        assertThat(duringStall.getAcceptedRate()).isLessThan(0.5 * CAPACITY);
        assertThat(afterStall.getAcceptedRate()).isGreaterThan(0.9 * CAPACITY);
        assertThat(afterStall.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
    }

    @Test
    void refusesAtMostOneInAThousandWhileSingleMachinesPauseForHalfASecond() {
        SimulatedCluster cluster = createUniformCluster(20);
        SimulatedClient client = new SimulatedClient(null, 0.85 * 20 * NODE_CAPACITY);
        cluster.offerLoad(20, client.queriesPerSecond);

        for (SimulatedNode node : cluster.nodes) {
            node.pauseProcess(0.5);
            cluster.runClients(4, client);
        }

        assertThat(client.getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
        assertThat(client.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
    }

    @Test
    void keepsItsCapacityBesideOneNodeAtHalfSpeed() {
        SimulatedCluster cluster = createUniformCluster(60);
        cluster.nodes.get(0).speed = 0.5;
        cluster.offerLoad(20, 0.9 * CAPACITY);

        SimulatedClient client = cluster.offerLoad(60, 0.9 * CAPACITY);

        assertThat(client.getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
        assertThat(client.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
    }

    @Test
    void runsFewerQueriesOnASlowMachine() {
        SimulatedCluster cluster = createSixtyNodes(1);

        cluster.offerLoad(60, 0.9 * CAPACITY);

        assertThat(cluster.nodes.get(59).acceptedCount).isLessThan(cluster.nodes.get(0).acceptedCount * 2 / 3);
    }

    @Test
    void refusesAtMostOneInAThousandAtThreeQuartersOfTheCapacityOfSixNodes() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, 1, 1, 1, 1);

        SimulatedClient client = cluster.offerLoad(600, 0.75 * 6 * NODE_CAPACITY);

        assertThat(client.getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
    }

    @Test
    void limitsASimultaneousBurstAtOneNodeToAFewSecondsOfWork() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        cluster.runClients(60);
        SimulatedClient client = new SimulatedClient(null, 0);

        IntStream.range(0, 500).forEach(index -> cluster.submitQuery(client, 0, 9_000));

        assertThat(client.acceptedCount / NODE_CAPACITY).isBetween(1.5, 3.5);
    }

    @Test
    void givesAGreedyUserOnlyTheRemainingCapacity() {
        SimulatedClient greedy = new SimulatedClient("greedy", 10 * CAPACITY);
        SimulatedClient others = new SimulatedClient(null, 0.7 * CAPACITY);
        SimulatedCluster cluster = createSixtyNodes(1);
        cluster.offerLoad(10, others.queriesPerSecond);

        cluster.runClients(60, greedy, others);

        assertThat(others.getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
        assertThat(others.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
        assertThat(greedy.getAcceptedRate()).isBetween(0.2 * CAPACITY, 0.4 * CAPACITY);
        assertThat(greedy.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 60})
    void givesABatchJobOfManyUsersOnlyTheRemainingCapacity(int nodeCount) {
        double capacity = nodeCount * NODE_CAPACITY;
        SimulatedClient job = new SimulatedClient(null, 2 * capacity);
        job.isBatch = true;
        SimulatedClient others = new SimulatedClient(null, 0.5 * capacity);
        SimulatedCluster cluster = new SimulatedCluster(
                IntStream.range(0, nodeCount).mapToDouble(index -> 1).toArray());
        cluster.offerLoad(20, others.queriesPerSecond);

        cluster.runClients(60, job, others);
        assertThat(others.getBusyShare()).isZero();
        assertThat(others.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
        assertThat(job.getAcceptedRate()).isGreaterThan(0.3 * capacity);
    }

    @Test
    void acceptsOrdinaryQueriesBesideFiftyHubQueriesOfAnUnknownTemplate() {
        SimulatedCluster cluster = createSixtyNodes(1);
        cluster.offerLoad(20, 0.6 * CAPACITY);
        SimulatedClient hubs = new SimulatedClient(null, 0);

        IntStream.range(0, 50).forEach(index -> cluster.submitQuery(hubs, HUB_TEMPLATE_HASH, 50_000));
        SimulatedClient others = cluster.offerLoad(10, 0.6 * CAPACITY);

        assertThat(hubs.acceptedCount).isEqualTo(50);
        assertThat(others.getP99LatencyRatio()).isLessThan(MAX_LATENCY_RATIO);
        assertThat(others.getBusyShare()).isLessThanOrEqualTo(MAX_BUSY_SHARE);
    }

    /** The speeds fall from 1.25 to 0.75 times {@code meanSpeed}; the last machine has half the speed of the first. */
    private static SimulatedCluster createSixtyNodes(double meanSpeed) {
        return new SimulatedCluster(IntStream.range(0, 60)
                .mapToDouble(index -> meanSpeed * (index < 59 ? 1.25 - index / 116.0 : 0.625))
                .toArray());
    }

    private static SimulatedCluster createUniformCluster(int nodeCount) {
        return new SimulatedCluster(
                DoubleStream.generate(() -> 1).limit(nodeCount).toArray());
    }
}
