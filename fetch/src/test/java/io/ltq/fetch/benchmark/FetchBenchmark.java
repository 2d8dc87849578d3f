package io.ltq.fetch.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.ltq.api.PodCredential;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Measures CPU time and memory per document against a {@link BenchmarkServer}, in an open loop on two event loops. The
 * load is that of one node in 60: visits of three documents to 33,000 pods, half of them public, with 1,500 tokens of
 * 600 bytes, between which a {@link CachePolluter} runs. Arguments:
 * {@code h1|h2 basePort documentsPerSecond flushIntervalMs bearer|dpop}.
 */
public final class FetchBenchmark {
    private static final int LOOP_COUNT = Integer.getInteger("loopCount", 2);
    private static final int SESSIONS_PER_LOOP = 1500 / LOOP_COUNT;
    private static final int DOCUMENTS_PER_VISIT = 3;
    private static final int WARMUP_SECONDS = Integer.getInteger("warmupSeconds", 7);
    private static final int MEASURED_SECONDS = Integer.getInteger("measuredSeconds", 4);
    private static final int ORIGIN_COUNT = Integer.getInteger("originCount", 8);
    private static final int PODS_PER_VISIBILITY = 16_500;
    private static final int VISITS_PER_POD = 100;
    private static final PredicateSet PREDICATES = PredicateSet.of(List.of("urn:example:kept".getBytes(UTF_8)));

    private final LongAdder readCount = new LongAdder();
    private final Map<FetchResult, Integer> missedCounts = new ConcurrentHashMap<>();
    private final LongAdder sendDelayMicros = new LongAdder();
    private final CachePolluter polluter = new CachePolluter();
    private final List<Long> loopThreadIds = new ArrayList<>();
    private final List<String> origins;

    private FetchBenchmark(int basePort) {
        origins = IntStream.range(0, ORIGIN_COUNT)
                .mapToObj(index -> "http://" + BenchmarkServer.HOST + ":" + (basePort + index))
                .toList();
    }

    public static void main(String[] arguments) throws Exception {
        FetchBenchmark benchmark = new FetchBenchmark(Integer.parseInt(arguments[1]));
        List<String> origins = benchmark.origins;
        FetchPolicy policy = new FetchPolicy(
                origins.stream().map(origin -> origin + "/*/").toList(),
                origins,
                origins,
                arguments[0].equals("h2") ? origins : List.of(),
                true,
                origins,
                List.of());
        FetchConfig defaults = FetchConfig.DEFAULT;
        FetchConfig config = new FetchConfig(
                defaults.cacheBytes(),
                defaults.maxDocumentBytes(),
                defaults.maxConnections(),
                Duration.ofMillis(Long.parseLong(arguments[3])),
                defaults.hedgeDelay(),
                List.of());
        EventLoopGroup group = Transports.createEventLoopGroup(LOOP_COUNT, "fetch");
        try (PodFetcher fetcher =
                new PodFetcher(config, () -> policy, SendAuthority.EXCLUSIVE, group, TimeSource.SYSTEM)) {

            for (EventExecutor loop : group) {
                benchmark.loopThreadIds.add(
                        loop.submit(() -> Thread.currentThread().getId()).get());
                benchmark.startLoad(
                        loop,
                        benchmark.openSessions(fetcher, arguments[4].equals("dpop")),
                        Integer.parseInt(arguments[2]) / LOOP_COUNT);
            }
            SECONDS.sleep(WARMUP_SECONDS);
            benchmark.printMeasurement(fetcher);
        }
    }

    private List<FetchSession> openSessions(DocumentFetcher fetcher, boolean dpop) throws JOSEException {
        List<FetchSession> sessions = new ArrayList<>();
        for (int index = 0; index < SESSIONS_PER_LOOP; index++) {
            String token = UUID.randomUUID().toString().repeat(17).substring(0, 600);
            PodCredential credential = dpop
                    ? new PodCredential.Dpop(
                            token, new ECKeyGenerator(Curve.P_256).generate().toJSONObject())
                    : new PodCredential.Bearer(token);
            sessions.add(fetcher.openSession(
                    new FetchContext(token.substring(0, 36), credential, System.nanoTime(), System.nanoTime(), 3000, 60)
                            .withPredicates(PREDICATES),
                    this::recordResult));
        }
        return sessions;
    }

    /** A request's id is the time of the request in microseconds, modulo 2^32; it is odd if the pod fails. */
    private void recordResult(int requestId, FetchResult result) {
        if (result instanceof FetchResult.Fetched fetched) {
            readCount.increment();
            sendDelayMicros.add(Math.max(0, (int) (fetched.sentAtNanos() / 1000) - requestId));
        } else if (requestId % 2 == 0) {
            missedCounts.merge(result, 1, Integer::sum);
        }
    }

    private void startLoad(EventExecutor loop, List<FetchSession> sessions, int requestsPerSecond) {
        int periodMs = 5;
        long startNanos = System.nanoTime();
        loop.scheduleAtFixedRate(
                () -> {
                    Random random = ThreadLocalRandom.current();
                    int evenMicros = (int) (System.nanoTime() / 2000) * 2;
                    double rampUp = Math.min(1, (System.nanoTime() - startNanos) / (WARMUP_SECONDS * 0.7e9));
                    for (int visit = 0;
                            visit < rampUp * requestsPerSecond * periodMs / 1000 / DOCUMENTS_PER_VISIT;
                            visit++) {
                        FetchSession session = sessions.get(random.nextInt(sessions.size()));
                        String prefix = createVisitPrefix(random);
                        String path = prefix.substring(prefix.indexOf('/', "http://".length()));
                        int requestId = evenMicros + (BenchmarkServer.isFailing(path) ? 1 : 0);
                        for (int document = 0; document < DOCUMENTS_PER_VISIT; document++) {
                            session.requestDocument(requestId, prefix + document, FetchPriority.NORMAL);
                        }
                        session.flushRequests();
                    }
                    polluter.polluteCaches();
                },
                500,
                periodMs,
                MILLISECONDS);
    }

    /** Private documents are equally popular; a few public ones are far more popular than the rest. */
    private String createVisitPrefix(Random random) {
        boolean isPublic = random.nextBoolean();
        int rank = (int) (Math.pow(random.nextDouble(), isPublic ? 10 : 1) * PODS_PER_VISIBILITY * VISITS_PER_POD);
        int pod = rank % PODS_PER_VISIBILITY;
        return origins.get(pod % origins.size()) + (isPublic ? "/public" : "/private") + pod + "/posts/"
                + rank / PODS_PER_VISIBILITY;
    }

    private void printMeasurement(PodFetcher fetcher) throws InterruptedException {
        long[] start = readTotals(fetcher);
        SECONDS.sleep(MEASURED_SECONDS);
        long[] end = readTotals(fetcher);
        double count = (double) (end[0] - start[0]);
        double[] means = IntStream.range(0, start.length)
                .mapToDouble(index -> (end[index] - start[index]) / count)
                .toArray();
        System.gc();
        System.out.printf(
                "%.0f documents/s, missed at working pods %s, %d connections, %d MB live; per document: %.2f us CPU (%.2f on event loops), "
                        + "%.0f bytes allocated, %.2f cache hits, %.2f flushes, %.0f bytes sent, %.0f us until sent, %.3f connections opened%n",
                count / MEASURED_SECONDS,
                missedCounts,
                fetcher.getConnectionCount(),
                ManagementFactory.getMemoryPoolMXBeans().stream()
                                .filter(pool -> pool.getType() == MemoryType.HEAP)
                                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                                .sum()
                        / 1_000_000,
                means[1] / 1000,
                means[5] / 1000,
                means[6],
                means[7],
                means[2],
                means[3],
                means[4],
                means[8]);
    }

    private long[] readTotals(PodFetcher fetcher) {
        long cpuNanos = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime()
                - MILLISECONDS.toNanos(ManagementFactory.getCompilationMXBean().getTotalCompilationTime());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return new long[] {
            readCount.sum(),
            cpuNanos - polluter.getCpuNanos(),
            fetcher.getCount(FetchCounter.SOCKET_FLUSHES),
            fetcher.getCount(FetchCounter.REQUEST_BYTES),
            sendDelayMicros.sum(),
            loopThreadIds.stream().mapToLong(threads::getThreadCpuTime).sum() - polluter.getCpuNanos(),
            loopThreadIds.stream().mapToLong(threads::getThreadAllocatedBytes).sum() - polluter.getAllocatedBytes(),
            fetcher.getCount(FetchCounter.CACHE_HITS),
            fetcher.getCount(FetchCounter.CONNECTIONS_OPENED)
        };
    }
}
