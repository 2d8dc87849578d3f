package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Outcome;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Real threads, for the wake-up protocol and memory visibility that the simulated scheduler cannot exercise. */
class ConcurrentExecutionTest {
    private static final int DOCUMENT_COUNT = 1_023;

    private final ScheduledExecutorService pool = Executors.newScheduledThreadPool(4);

    @AfterEach
    void stopPool() {
        pool.shutdownNow();
    }

    @Test
    void losesNoResultOnMultiThreadedExecutor() throws Exception {
        QueryEngine engine =
                new QueryEngine(EngineConfig.DEFAULT, this::openSession, TimeSource.SYSTEM, () -> pool, pool);
        PreparedQuery prepared = engine.prepareQuery(Simulation.createRequest("SELECT * { <1> :child* ?node }")
                .setTimeoutMs(600_000)
                .build());
        List<CompletableFuture<QueryHandle>> acceptances = IntStream.range(0, 30)
                .mapToObj(index ->
                        engine.startQuery(prepared, "query-" + index, Caller.ANONYMOUS, new DiscardingLog(pool)))
                .toList();
        for (CompletableFuture<QueryHandle> acceptance : acceptances) {
            QueryHandle query = acceptance.get(2, TimeUnit.MINUTES);
            query.getStopFuture().get(2, TimeUnit.MINUTES);
            assertThat(Simulation.getEnd(query).counts()).containsEntry(Outcome.READ, DOCUMENT_COUNT);
            assertThat(query.getRowCount()).isEqualTo(DOCUMENT_COUNT);
        }
    }

    @Test
    void rejectsQueryAfterExecutorShutdown() {
        QueryEngine engine =
                new QueryEngine(EngineConfig.DEFAULT, this::openSession, TimeSource.SYSTEM, () -> pool, pool);
        PreparedQuery prepared = engine.prepareQuery(
                Simulation.createRequest("ASK { <1> :child ?node }").build());
        pool.shutdown();
        assertThat(engine.startQuery(prepared, "query-1", Caller.ANONYMOUS, new DiscardingLog(pool)))
                .isCompletedExceptionally();
        assertThat(engine.getStatistics().getRunningQueryCount()).isZero();
    }

    /** Serves a complete binary tree from the pool's threads. */
    private FetchSession openSession(FetchContext unused, FetchListener listener) {
        return new FetchSession() {
            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                int node = Integer.parseInt(url.substring(SimulatedWeb.ORIGIN.length()));
                String turtle = 2 * node > DOCUMENT_COUNT
                        ? ""
                        : "<%d> :child <%d>, <%d> .".formatted(node, 2 * node, 2 * node + 1);
                pool.execute(() -> listener.onResult(requestId, SimulatedWeb.createTurtle(turtle)));
            }

            @Override
            public void flushRequests() {}

            @Override
            public long getFaultDelayNanos() {
                return 0;
            }

            @Override
            public void close() {}
        };
    }

    private record DiscardingLog(Executor executor) implements QueryLog {
        @Override
        public CompletableFuture<Void> appendRecord(byte[] record) {
            return CompletableFuture.runAsync(() -> {}, executor);
        }

        @Override
        public void close() {}
    }
}
