package io.ltq.engine.performance;

import com.sun.management.ThreadMXBean;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the executor's cost per document with the reference mix of homepages interleaved on one thread. Responses
 * arrive every simulated millisecond, and the core's caches are evicted in between, as a node's I/O evicts them.
 * Arguments: the number of runs, the number of queries per run and, optionally, the rule and the world's variants.
 */
public final class InterleavedHomepagesBenchmark {
    private static final int ARRIVAL_INTERVAL_MILLIS = 150;
    private static final int CACHE_LINE_BYTES = 64;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final World world;
    private final SimulatedScheduler scheduler = new SimulatedScheduler();
    private final WorldFetcher fetcher;
    private final QueryEngine engine;
    private final byte[] evictionBuffer = new byte[8 << 20];
    private final List<SimulatedLog> logs = new ArrayList<>();
    private final List<CompletableFuture<QueryHandle>> queries = new ArrayList<>();
    private final Reachability.Rule rule;
    private long cpuNanos;
    private long compileNanos;
    private long allocatedBytes;
    private long peakRetainedBytes;

    private InterleavedHomepagesBenchmark(Reachability.Rule rule, Variant[] variants) {
        this.rule = rule;
        world = new World(WorldSettings.of(variants), OriginLayout.ofPortRange(true, List.of("pods.test"), 9000, 16));
        fetcher = new WorldFetcher(world, scheduler);
        engine = new QueryEngine(EngineConfig.DEFAULT, fetcher, scheduler, () -> scheduler, scheduler);
    }

    public static void main(String[] arguments) {
        Reachability.Rule rule = arguments.length > 2
                ? Reachability.Rule.valueOf(arguments[2].toUpperCase(Locale.ROOT))
                : Reachability.Rule.QUERY;
        Variant[] variants = Arrays.stream(arguments)
                .skip(3)
                .map(name -> Variant.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_')))
                .toArray(Variant[]::new);
        for (int remainingRuns = Integer.parseInt(arguments[0]); remainingRuns > 0; remainingRuns--) {
            InterleavedHomepagesBenchmark benchmark = new InterleavedHomepagesBenchmark(rule, variants);
            benchmark.runQueries(Integer.parseInt(arguments[1]));
            if (remainingRuns == 1) {
                System.out.println(benchmark.queries.get(0).join().getExplanation());
            }
            System.out.println(benchmark.formatReport());
        }
    }

    private void runQueries(int queryCount) {
        Workload workload = new Workload(world);
        Random random = new Random(1);
        while (queries.size() < queryCount || engine.getStatistics().getRunningQueryCount() > 0) {
            if (queries.size() < queryCount && scheduler.getElapsedMillis() % ARRIVAL_INTERVAL_MILLIS == 0) {
                startQuery(workload.sampleQuery(random, scheduler.getEpochMillis()));
            }
            fetcher.deliverDueResults();
            if (queries.size() < queryCount) {
                evictCaches();
            }
            measureMillisecond();
        }
    }

    private void startQuery(WorkloadQuery query) {
        SimulatedLog log = new SimulatedLog(scheduler, List.of());
        logs.add(log);
        Caller caller = new Caller(Integer.toString(query.viewer()), null);
        long startNanos = THREADS.getCurrentThreadCpuTime();
        QueryRequest request = QueryRequest.newBuilder(query.toRequest().query())
                .setReachability(Reachability.ofRule(rule))
                .build();
        queries.add(engine.startQuery(engine.prepareQuery(request), "query-" + logs.size(), caller, log));
        compileNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    private void evictCaches() {
        for (int index = 0; index < evictionBuffer.length; index += CACHE_LINE_BYTES) {
            evictionBuffer[index]++;
        }
    }

    private void measureMillisecond() {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        scheduler.advanceMillis(1);
        cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        peakRetainedBytes = Math.max(peakRetainedBytes, engine.getStatistics().getRetainedBytes());
    }

    private String formatReport() {
        long documentCount = engine.getStatistics().getDocumentsRead();
        return "%d documents, %d rows, %d log records, peak %d MB; per document: %d ns, %d bytes allocated; per query: %d us, and %d us to compile"
                .formatted(
                        documentCount,
                        queries.stream()
                                .mapToInt(query -> query.join().getRowCount())
                                .sum(),
                        logs.stream().mapToInt(log -> log.getRecords().size()).sum(),
                        peakRetainedBytes >> 20,
                        cpuNanos / documentCount,
                        allocatedBytes / documentCount,
                        cpuNanos / queries.size() / 1000,
                        compileNanos / queries.size() / 1000);
    }
}
