package io.ltq.system.performance;

import com.google.common.util.concurrent.Futures;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.PreparedQuery;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.WorldSettings;
import io.netty.channel.EventLoopGroup;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Measures what a takeover adds to full-size homepages, apart from detection and the failover of pods. Each query runs
 * at the same time on three engines with fetchers of their own. Two abandon it at the same random age and resume it
 * from its log a second later, one of them without the hints. Takes the number of queries and a seed.
 */
final class TakeoverBenchmark {
    private static final int ARRIVAL_INTERVAL_MILLIS = 500;
    private static final int WARM_UP_QUERY_COUNT = 25;
    private static final int MAX_AGE_MILLIS = 7_000;
    private static final int OUTAGE_MILLIS = 1_000;

    private record Sample(
            long ageMillis,
            long referenceMillis,
            long hintedMillis,
            long unhintedMillis,
            long logBytes,
            long hintBytes) {}

    private record MemoryLog(List<byte[]> records) implements QueryLog {
        @Override
        public CompletableFuture<Void> appendRecord(byte[] record) {
            records.add(record);
            return new CompletableFuture<Void>().completeOnTimeout(null, 50, TimeUnit.MILLISECONDS);
        }

        @Override
        public void close() {}
    }

    private final Simulator simulator;
    private final QueryEngine referenceEngine;
    private final QueryEngine hintedEngine;
    private final QueryEngine unhintedEngine;

    private TakeoverBenchmark(Simulator simulator) {
        this.simulator = simulator;
        referenceEngine = createEngine(simulator);
        hintedEngine = createEngine(simulator);
        unhintedEngine = createEngine(simulator);
    }

    public static void main(String[] arguments) throws Exception {
        Simulator simulator = Simulator.start(WorldSettings.of().withPodCount(50_000));
        TakeoverBenchmark benchmark = new TakeoverBenchmark(simulator);
        Random random = new Random(Long.parseLong(arguments[1]));
        ExecutorService clients = Executors.newCachedThreadPool();
        List<Future<Sample>> runs = new ArrayList<>();
        while (runs.size() < WARM_UP_QUERY_COUNT + Integer.parseInt(arguments[0])) {
            WorkloadQuery query = new Workload(simulator.getWorld()).sampleQuery(random, System.currentTimeMillis());
            int ageMillis = random.nextInt(MAX_AGE_MILLIS);
            runs.add(clients.submit(() -> benchmark.runQuery(query, ageMillis)));
            Thread.sleep(ARRIVAL_INTERVAL_MILLIS);
        }
        printSummary(runs.stream()
                .skip(WARM_UP_QUERY_COUNT)
                .map(Futures::getUnchecked)
                .toList());
        System.exit(0);
    }

    private static QueryEngine createEngine(Simulator simulator) {
        EngineSettings settings = EngineSettings.of(simulator.getContent(), null);
        FetchPolicy policy = new FetchPolicy(
                settings.podPatterns(),
                settings.allowedOrigins(),
                settings.bearerOrigins(),
                settings.http2Origins(),
                /* allowedOriginsOnly= */ true);
        EventLoopGroup loops = Transports.createEventLoopGroup(2, "loop");
        PodFetcher fetcher =
                new PodFetcher(FetchConfig.DEFAULT, () -> policy, SendAuthority.EXCLUSIVE, loops, TimeSource.SYSTEM);
        return new QueryEngine(
                EngineConfig.DEFAULT, fetcher, TimeSource.SYSTEM, loops::next, ForkJoinPool.commonPool());
    }

    private Sample runQuery(WorkloadQuery query, int ageMillis) throws InterruptedException {
        String token = simulator
                .getTokenIssuer()
                .mintToken(query.viewer(), Instant.now().plusSeconds(600));
        Caller caller = new Caller("user-" + query.viewer(), new PodCredential.Bearer(token));
        PreparedQuery prepared = referenceEngine.prepareQuery(
                QueryRequest.newBuilder(query.sparql()).build());
        long startNanos = System.nanoTime();
        Function<CompletableFuture<QueryHandle>, CompletableFuture<Long>> measureEnd =
                start -> start.thenCompose(QueryHandle::getStopFuture)
                        .thenApply(unused -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        MemoryLog referenceLog = new MemoryLog(new ArrayList<>());
        MemoryLog hintedLog = new MemoryLog(new ArrayList<>());
        MemoryLog unhintedLog = new MemoryLog(new ArrayList<>());
        CompletableFuture<Long> reference =
                measureEnd.apply(referenceEngine.startQuery(prepared, "id", caller, referenceLog));
        List<QueryHandle> originals = Stream.of(
                        hintedEngine.startQuery(prepared, "id", caller, hintedLog),
                        unhintedEngine.startQuery(prepared, "id", caller, unhintedLog))
                .map(CompletableFuture::join)
                .toList();

        Thread.sleep(ageMillis);
        originals.forEach(QueryHandle::abandonQuery);
        Thread.sleep(OUTAGE_MILLIS);
        originals.forEach(original -> original.getStopFuture().join());
        unhintedLog.records().removeIf(TakeoverBenchmark::isHintRecord);
        CompletableFuture<Long> hinted =
                measureEnd.apply(hintedEngine.resumeQuery(List.copyOf(hintedLog.records()), caller, hintedLog));
        CompletableFuture<Long> unhinted =
                measureEnd.apply(unhintedEngine.resumeQuery(List.copyOf(unhintedLog.records()), caller, unhintedLog));

        return new Sample(
                ageMillis,
                reference.join(),
                hinted.join(),
                unhinted.join(),
                countBytes(referenceLog, record -> true),
                countBytes(referenceLog, TakeoverBenchmark::isHintRecord));
    }

    private static boolean isHintRecord(byte[] record) {
        return record[0] == 2;
    }

    private static long countBytes(MemoryLog log, Predicate<byte[]> filter) {
        return log.records().stream()
                .filter(filter)
                .mapToLong(record -> record.length)
                .sum();
    }

    private static void printSummary(List<Sample> samples) {
        System.out.printf(
                "with hints %s; without %s; an uninterrupted log has %d KB, %d of them hints%n",
                formatAddedTimes(samples, Sample::hintedMillis),
                formatAddedTimes(samples, Sample::unhintedMillis),
                samples.stream().mapToLong(Sample::logBytes).sum() / 1000 / samples.size(),
                samples.stream().mapToLong(Sample::hintBytes).sum() / 1000 / samples.size());
    }

    private static String formatAddedTimes(List<Sample> samples, ToLongFunction<Sample> endMillis) {
        long[] added = samples.stream()
                .filter(sample -> sample.ageMillis() < sample.referenceMillis())
                .mapToLong(sample -> endMillis.applyAsLong(sample) - sample.referenceMillis())
                .sorted()
                .toArray();
        int count = added.length;
        return "n=%d p50 %d p90 %d max %d ms"
                .formatted(count, added[count / 2], added[count * 9 / 10], added[count - 1]);
    }
}
