package io.ltq.cluster.peer;

import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.cluster.peer.ScriptedFetcher.Request;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures the process CPU per document of a full mesh of cluster fetchers whose pods are stubs. The figure includes
 * the load generator; a run with one node gives that share. See journal/peer-transport.md.
 */
public final class PeerTransportBenchmark implements Callable<Integer> {
    private static final int DOCUMENTS_PER_QUERY = 9000;
    private static final int POPULARITY_SKEW = 3;
    private static final int MAX_POD_DELAY_MS = 400;
    private static final PodCredential CREDENTIAL = new PodCredential.Bearer("t".repeat(600));

    private final LongAdder resultCount = new LongAdder();
    private final List<Node> nodes = new ArrayList<>();

    @Option(names = "--nodes")
    int nodeCount = 8;

    @Option(names = "--event-loops")
    int eventLoopCount = 1;

    @Option(names = "--documents-per-second")
    int documentsPerSecond = 60_000;

    @Option(names = "--body-bytes")
    int bodyBytes = 1000;

    @Option(names = "--certificates")
    Path certificateDirectory;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PeerTransportBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        ClusterCertificates certificates =
                certificateDirectory == null ? null : new ClusterCertificates(certificateDirectory);
        PeerConfig config = new PeerConfig("127.0.0.1", 0, certificates, Long.MAX_VALUE);
        PeerTestCluster cluster = new PeerTestCluster();
        List<ScriptedFetcher> pods =
                Stream.generate(ScriptedFetcher::new).limit(nodeCount).toList();
        for (ScriptedFetcher nodePods : pods) {
            nodes.add(cluster.startNode(config, nodePods, eventLoopCount));
        }
        cluster.connectNodes();
        cluster.setOwners(shard -> nodes.get(shard % nodeCount).getSelf());
        for (int index = 0; index < nodeCount; index++) {
            startLoad(nodes.get(index), pods.get(index));
        }
        TimeUnit.SECONDS.sleep(5);
        measureLoad(3);
        return 0;
    }

    private void startLoad(Node node, ScriptedFetcher pods) {
        List<LoadGenerator> generators = Stream.generate(() -> new LoadGenerator(node))
                .limit(eventLoopCount)
                .toList();
        pods.requestHandler = request -> generators
                .get(ThreadLocalRandom.current().nextInt(eventLoopCount))
                .delayResponse(request);
        generators.forEach(generator -> node.eventLoops.scheduleAtFixedRate(generator, 100, 1, TimeUnit.MILLISECONDS));
    }

    private void measureLoad(int seconds) throws InterruptedException {
        long startCpuNanos = getCpuNanos();
        long startFlushCount = getFlushCount();
        resultCount.reset();
        TimeUnit.SECONDS.sleep(seconds);
        long documentCount = resultCount.sum();
        System.out.printf(
                "%.2f us/document; per node %d documents/s, %d flushes/s%n",
                (getCpuNanos() - startCpuNanos) / 1000.0 / documentCount,
                documentCount / seconds / nodeCount,
                (getFlushCount() - startFlushCount) / seconds / nodeCount);
    }

    private long getFlushCount() {
        return nodes.stream()
                .mapToLong(node -> node.fetcher.getCount(PeerCounter.FLUSHES))
                .sum();
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Each millisecond, sends one event loop's share of requests and completes the responses that are due. */
    private final class LoadGenerator implements Runnable {
        private final Node node;

        private final List<Queue<Request>> responsesByTick = Stream.<Queue<Request>>generate(ConcurrentLinkedQueue::new)
                .limit(MAX_POD_DELAY_MS)
                .toList();
        private FetchSession session;
        private int tickCount;
        private int requestCount;

        LoadGenerator(Node node) {
            this.node = node;
        }

        void delayResponse(Request request) {
            responsesByTick
                    .get(ThreadLocalRandom.current().nextInt(MAX_POD_DELAY_MS))
                    .add(request);
        }

        @Override
        public void run() {
            Queue<Request> due = responsesByTick.get(tickCount++ % MAX_POD_DELAY_MS);
            while (!due.isEmpty()) {
                due.remove().complete(createDocument());
            }
            for (int count = documentsPerSecond / 1000 / eventLoopCount; count > 0; count--) {
                if (requestCount % DOCUMENTS_PER_QUERY == 0) {
                    startQuery();
                }
                int pod =
                        (int) (2_000_000 * Math.pow(ThreadLocalRandom.current().nextDouble(), POPULARITY_SKEW));
                session.requestDocument(
                        requestCount++, PeerTestCluster.ORIGIN + "/u" + pod + "/posts/17", FetchPriority.NORMAL);
            }
            session.flushRequests();
        }

        /** A third of the documents may be shared, but expire at once, so that every request is sent. */
        private FetchResult createDocument() {
            boolean shareable = ThreadLocalRandom.current().nextInt(3) == 0;
            Access access = shareable ? Access.ANONYMOUS : Access.CREDENTIALED;
            return new FetchResult.Fetched(
                    new byte[bodyBytes], "text/turtle", new byte[32], access, 0, 0, shareable ? 1 : 0);
        }

        private void startQuery() {
            if (session != null) {
                node.eventLoops.schedule(session::close, 1, TimeUnit.SECONDS);
            }
            FetchContext context = new FetchContext("user", CREDENTIAL, node.getNanos(), node.getNanos(), 3000, 60);
            session = node.fetcher.openSession(context, (requestId, result) -> resultCount.increment());
        }
    }
}
