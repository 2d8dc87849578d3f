package io.ltq.engine.simulation;

import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.EngineStatistics;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.TimeSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures CPU time, memory and log size of one query on one thread, with responses from memory and without delay.
 * Arguments: the number of hub links, the number of runs, and the number of responses per wake-up.
 */
public final class ExecutionBenchmark {
    private ExecutionBenchmark() {}

    public static void main(String[] arguments) {
        SocialWorld world = new SocialWorld(1, Integer.parseInt(arguments[0]));
        int runCount = Integer.parseInt(arguments[1]);
        for (int run = 1; run <= runCount; run++) {
            String report = measureRun(world, Integer.parseInt(arguments[2]));
            if (run > runCount - 3) {
                System.out.println(report);
            }
        }
    }

    private static String measureRun(SocialWorld world, int batchSize) {
        SimulatedScheduler scheduler = new SimulatedScheduler();
        SimulatedWeb web = new SimulatedWeb(scheduler);
        AtomicInteger requestCount = new AtomicInteger();
        web.setGenerator(world::getResponse);
        web.setDelayMillis(path -> (int) (requestCount.getAndIncrement() / batchSize - scheduler.getElapsedMillis()));
        SimulatedLog log = new SimulatedLog(scheduler, List.of());
        // Tasks are ordered by the simulated clock, but the engine times its slices with the real one.
        QueryEngine engine = new QueryEngine(EngineConfig.DEFAULT, web, TimeSource.SYSTEM, () -> scheduler, scheduler);
        QueryRequest request = Simulation.createRequest("SELECT * { " + SocialWorld.PATTERNS + " }")
                .setTimeoutMs(3_600_000)
                .build();
        CompletableFuture<QueryHandle> acceptance =
                engine.startQuery(engine.prepareQuery(request), "query-1", Caller.ANONYMOUS, log);

        EngineStatistics statistics = engine.getStatistics();
        AtomicLong peakBytes = new AtomicLong();
        AtomicLong cpuNanos = new AtomicLong();
        AtomicLong maxSliceNanos = new AtomicLong();
        scheduler.runUntil(() -> {
            peakBytes.accumulateAndGet(statistics.getRetainedBytes(), Math::max);
            maxSliceNanos.accumulateAndGet(
                    statistics.getCpuNanos() - cpuNanos.getAndSet(statistics.getCpuNanos()), Math::max);
            return log.isClosed();
        });
        QueryHandle query = acceptance.join();
        return "%d documents, %d rows, %d ns per document, longest slice %d us; bytes: peak %d, retained %d, log %d in %d records%n%s"
                .formatted(
                        statistics.getDocumentsRead(),
                        query.getRowCount(),
                        cpuNanos.get() / statistics.getDocumentsRead(),
                        maxSliceNanos.get() / 1000,
                        peakBytes.get(),
                        query.getRetainedBytes(),
                        log.getByteCount(),
                        log.getRecords().size(),
                        query.getExplanation()
                                .substring(query.getExplanation().lastIndexOf("CPU: "))
                                .strip());
    }
}
