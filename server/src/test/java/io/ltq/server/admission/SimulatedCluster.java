package io.ltq.server.admission;

import io.ltq.api.QueryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Poisson arrivals of homepages at {@link SimulatedNode}s, routed as {@code QuerySubmitter} routes them. */
final class SimulatedCluster {
    final List<SimulatedNode> nodes = new ArrayList<>();

    /** The mean delay of the nodes after each step of the latest run. */
    final List<Double> meanDelaysSeconds = new ArrayList<>();

    private final RandomGenerator random = new SplittableRandom(1);
    private final List<List<SimulatedNode>> peersByNodeIndex = new ArrayList<>();

    /** Creates one node per relative speed, and warms them up at a low rate. */
    SimulatedCluster(double... speeds) {
        for (double speed : speeds) {
            nodes.add(new SimulatedNode(speed, random));
        }
        nodes.forEach(node ->
                peersByNodeIndex.add(nodes.stream().filter(peer -> peer != node).toList()));
        offerLoad(60, 2 * speeds[speeds.length - 1] * speeds.length);
    }

    SimulatedClient offerLoad(int durationSeconds, double queriesPerSecond) {
        SimulatedClient client = new SimulatedClient(null, queriesPerSecond);
        runClients(durationSeconds, client);
        return client;
    }

    void runClients(int durationSeconds, SimulatedClient... clients) {
        meanDelaysSeconds.clear();
        for (int step = 0; step < Math.round(durationSeconds / SimulatedNode.STEP_SECONDS); step++) {
            for (SimulatedClient client : clients) {
                double expectedCount = client.queriesPerSecond * SimulatedNode.STEP_SECONDS;
                for (double sum = random.nextExponential(); sum < expectedCount; sum += random.nextExponential()) {
                    submitQuery(client, 0, 3_000 + (int) (17_000 * Math.pow(random.nextDouble(), 11.0 / 6)));
                }
            }
            advanceClock();
        }
    }

    void submitQuery(SimulatedClient client, int templateHash, int documentCount) {
        String user = client.user != null ? client.user : "user-" + random.nextLong();
        Submission submission = new Submission(
                user,
                templateHash,
                QueryRequest.DEFAULT_MAX_DOCUMENTS,
                QueryRequest.DEFAULT_TIMEOUT_MS,
                0,
                client.isBatch);
        int receiverIndex = random.nextInt(nodes.size());
        SimulatedNode receiver = nodes.get(receiverIndex);
        SimulatedNode peer = receiver.policy.selectPeer(
                submission, peersByNodeIndex.get(receiverIndex), node -> node.receivedReport, random);
        boolean accepted = (peer != null && peer.submitQuery(client, submission, documentCount))
                || receiver.submitQuery(client, submission, documentCount);
        client.submittedCount++;
        client.acceptedCount += accepted ? 1 : 0;
        client.forwardedCount += peer != null ? 1 : 0;
        client.refusedAfterForwardingCount += peer != null && !accepted ? 1 : 0;
    }

    private void advanceClock() {
        double meanDelaySeconds =
                nodes.stream().mapToDouble(node -> node.delaySeconds).sum() / nodes.size();
        meanDelaysSeconds.add(meanDelaySeconds);
        double[] executedCounts = new double[nodes.size()];
        double totalCount = 0;
        for (int index = 0; index < nodes.size(); index++) {
            executedCounts[index] = nodes.get(index).advanceQueries(meanDelaySeconds);
            totalCount += executedCounts[index];
        }
        for (int index = 0; index < nodes.size(); index++) {
            List<LoadReport> peerReports = peersByNodeIndex.get(index).stream()
                    .map(peer -> peer.receivedReport)
                    .toList();
            nodes.get(index).processDocuments(executedCounts[index], totalCount / nodes.size(), peerReports);
        }
    }
}
