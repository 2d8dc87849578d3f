package io.ltq.engine.performance;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.simulation.Simulation;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@code demand} with {@code query} on the simulator's healthy worlds, on a simulated clock. */
class DemandWorkloadTest {
    private record Run(QueryHandle query, long firstResultMillis, long endMillis) {}

    @Test
    void referenceMixNeedsSixTimesFewerUrlsForSameRowsAndNoLaterFirstResult() {
        assertThat(compareRules(WorldSettings.of(Variant.HEALTHY), 8)).isGreaterThanOrEqualTo(6);
    }

    @Test
    void feedsOverDatedContainersNeedFewerUrlsForSameRows() {
        assertThat(compareRules(WorldSettings.of(Variant.HEALTHY, Variant.DATED_CONTAINERS), 4))
                .isGreaterThanOrEqualTo(6);
    }

    /** It reads several times the posts that {@code query} does within the budget, and holds back their likes. */
    @ParameterizedTest
    @CsvSource({"50000, 10000,", "50000, 120000, sn:followList", "80000, 120000, sn:followList"})
    @Tag("slow")
    void hubFitsDefaultMemoryLimit(int maxDocuments, int timeoutMs, String required) {
        World world = createWorld(WorldSettings.of(Variant.HEALTHY, Variant.HUB));
        WorkloadQuery query = new Workload(world).sampleQuery(QueryShape.HUB, new Random(1), 0);
        QueryRequest.Builder request = createRequest(query, Reachability.Rule.DEMAND)
                .setRequired(required)
                .setMaxDocuments(maxDocuments)
                .setTimeoutMs(timeoutMs);

        QueryEvent.End end = Simulation.getEnd(runQuery(world, query, request).query());

        assertThat(end.reasons()).containsOnlyKeys(Reason.MAX_DOCUMENTS);
        assertThat(end.rowCount()).isGreaterThan(10_000);
    }

    private static World createWorld(WorldSettings settings) {
        return new World(settings, OriginLayout.ofPortRange(true, List.of("pods.test"), 9000, 16));
    }

    /** Returns the ratio of the numbers of URLs. */
    private static double compareRules(WorldSettings settings, int queryCount) {
        World world = createWorld(settings);
        Workload workload = new Workload(world);
        Random random = new Random(1);
        long expectedUrlCount = 0;
        long actualUrlCount = 0;
        for (int index = 0; index < queryCount; index++) {
            WorkloadQuery query = workload.sampleQuery(random, 0);
            Run expected = runQuery(world, query, createRequest(query, Reachability.Rule.QUERY));
            Run actual = runQuery(world, query, createRequest(query, Reachability.Rule.DEMAND));

            assertThat(Simulation.listRows(actual.query()).stream()
                            .map(QueryEvent.Row::bindings)
                            .toList())
                    .containsExactlyInAnyOrderElementsOf(Simulation.listRows(expected.query()).stream()
                            .map(QueryEvent.Row::bindings)
                            .toList());
            // The first of 20 listed posts arrives later than the first of thousands.
            if (!query.shape().readsTimelines()) {
                assertThat(actual.firstResultMillis()).isLessThanOrEqualTo(expected.firstResultMillis());
            }
            expectedUrlCount += expected.query().getUrlCount();
            actualUrlCount += actual.query().getUrlCount();
        }
        return (double) expectedUrlCount / actualUrlCount;
    }

    private static QueryRequest.Builder createRequest(WorkloadQuery query, Reachability.Rule rule) {
        return QueryRequest.newBuilder(query.sparql()).setReachability(Reachability.ofRule(rule));
    }

    private static Run runQuery(World world, WorkloadQuery query, QueryRequest.Builder request) {
        SimulatedScheduler scheduler = new SimulatedScheduler();
        WorldFetcher fetcher = new WorldFetcher(world, scheduler);
        QueryEngine engine = new QueryEngine(EngineConfig.DEFAULT, fetcher, scheduler, () -> scheduler, scheduler);
        Caller caller = new Caller(Integer.toString(query.viewer()), null);
        CompletableFuture<QueryHandle> acceptance = engine.startQuery(
                engine.prepareQuery(request.build()), "query-1", caller, new SimulatedLog(scheduler, List.of()));
        scheduler.runUntil(acceptance::isDone);
        QueryHandle handle = acceptance.join();
        long firstResultMillis = Long.MAX_VALUE;
        while (handle.getTerminalEvent() == null) {
            fetcher.deliverDueResults();
            scheduler.advanceMillis(1);
            if (handle.getRowCount() > 0 || handle.getPreview() != null) {
                firstResultMillis = Math.min(firstResultMillis, scheduler.getElapsedMillis());
            }
        }
        return new Run(handle, firstResultMillis, scheduler.getElapsedMillis());
    }
}
