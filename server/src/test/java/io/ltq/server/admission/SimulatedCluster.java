package io.ltq.server.admission;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Poisson arrivals of homepages at {@link SimulatedNode}s, with one attempt at a less loaded node. */
final class SimulatedCluster {
    static final int MEAN_DOCUMENT_COUNT = 9_000;

    /** A source of queries at {@code load} times the capacity, from one {@code user} or, if that is null, from many. */
    static final class Client {
        final String user;
        final double load;
        int submittedCount;
        int acceptedCount;

        Client(String user, double load) {
            this.user = user;
            this.load = load;
        }

        double getBusyShare() {
            return 1 - (double) acceptedCount / submittedCount;
        }

        double getAcceptedLoad() {
            return load * (1 - getBusyShare());
        }
    }

    private final Random random = new Random(1);
    private final List<SimulatedNode> nodes;
    private final double queriesPerSecond;

    /** Creates the nodes and warms them up at half load. */
    SimulatedCluster(int nodeCount, int microsPerDocument) {
        double documentsPerSecond = 4e6 / microsPerDocument;
        nodes = Stream.generate(() -> new SimulatedNode(documentsPerSecond))
                .limit(nodeCount)
                .toList();
        queriesPerSecond = nodeCount * documentsPerSecond / MEAN_DOCUMENT_COUNT;
        runClients(30, new Client(null, 0.5));
        nodes.forEach(node -> node.delaysSeconds.clear());
    }

    void runClients(int durationSeconds, Client... clients) {
        for (int step = 0; step < durationSeconds / SimulatedNode.STEP_SECONDS; step++) {
            for (Client client : clients) {
                double expectedCount = client.load * queriesPerSecond * SimulatedNode.STEP_SECONDS;
                for (double sum = random.nextExponential(); sum < expectedCount; sum += random.nextExponential()) {
                    submitQuery(client);
                }
            }
            nodes.forEach(SimulatedNode::advanceClock);
        }
    }

    void submitQuery(Client client) {
        String user = client.user != null ? client.user : "user-" + random.nextLong();
        int documentCount = 3_000 + (int) (17_000 * Math.pow(random.nextDouble(), 11.0 / 6));
        SimulatedNode receiver = selectNode(nodes);
        List<SimulatedNode> peers = nodes.stream()
                .filter(node -> node != receiver && node.reportedPressure < receiver.policy.getPeerPressureLimit())
                .toList();
        boolean accepted = (!peers.isEmpty() && selectNode(peers).submitQuery(user, documentCount))
                || receiver.submitQuery(user, documentCount);
        client.submittedCount++;
        client.acceptedCount += accepted ? 1 : 0;
    }

    double getMedianDelaySeconds() {
        List<Double> delays = nodes.stream()
                .flatMap(node -> node.delaysSeconds.stream())
                .sorted()
                .toList();
        return delays.get(delays.size() / 2);
    }

    private SimulatedNode selectNode(List<SimulatedNode> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }
}
