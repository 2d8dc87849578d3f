package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.engine.simulation.RandomScenario;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.Simulation;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random webs, queries, rules, arrival orders and crashes, against ARQ and an independent closure of the rule. */
class RandomizedExecutionTest {
    @Test
    void matchesOraclesWithoutCrash() {
        runSeeds(0, 600, RandomScenario::new, RandomizedExecutionTest::verifyWithoutCrash);
    }

    @Test
    void matchesOraclesAfterCancel() {
        runSeeds(1_000, 200, RandomScenario::new, (seed, scenarios) -> {
            RandomScenario scenario = scenarios.apply(seed);
            Simulation simulation = scenario.getSimulation();
            QueryHandle query = simulation.startQuery(scenario.getRequest(), simulation.createLog());
            simulation.getScheduler().advanceMillis(seed % 80);
            query.cancelQuery();
            simulation.finishQuery(query);
        });
    }

    @Test
    void matchesOraclesAfterCrashesAtEveryLogPosition() {
        runSeeds(2_000, 80, RandomScenario::new, RandomizedExecutionTest::verifyEveryCrashPosition);
    }

    @Test
    void matchesOraclesWithDeferredDocuments() {
        runSeeds(0, 400, RandomScenario::withLeafDocuments, RandomizedExecutionTest::verifyWithoutCrash);
        runSeeds(400, 30, RandomScenario::withLeafDocuments, RandomizedExecutionTest::verifyEveryCrashPosition);
    }

    @Test
    @Tag("slow")
    void matchesOraclesAfterCrashesForManySeeds() {
        runSeeds(10_000, 2_000, RandomScenario::new, RandomizedExecutionTest::verifyEveryCrashPosition);
    }

    private static void runSeeds(
            int firstSeed,
            int seedCount,
            IntFunction<RandomScenario> scenarios,
            BiConsumer<Integer, IntFunction<RandomScenario>> test) {
        for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            try {
                test.accept(seed, scenarios);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(
                        "seed " + seed + ", "
                                + scenarios.apply(seed).getRequest().build(),
                        e);
            }
        }
    }

    /** Returns the number of records that the run appends. */
    private static int verifyWithoutCrash(int seed, IntFunction<RandomScenario> scenarios) {
        RandomScenario scenario = scenarios.apply(seed);
        Simulation simulation = scenario.getSimulation();
        SimulatedLog log = simulation.createLog();
        verifyLogEqualsHandle(log, simulation.finishQuery(simulation.startQuery(scenario.getRequest(), log)));
        return log.getRecords().size();
    }

    /** A crash position is twice the index of the failing append, plus one if that record is durable nonetheless. */
    private static void verifyEveryCrashPosition(int seed, IntFunction<RandomScenario> scenarios) {
        int positionCount = 2 * verifyWithoutCrash(seed, scenarios);
        Random random = new Random(seed);
        for (int position = 1; position < positionCount; position++) {
            verifyWithCrashes(seed, scenarios, position);
            verifyWithCrashes(seed, scenarios, position, random.nextInt(positionCount));
            verifyWithCrashes(
                    seed, scenarios, random.nextInt(1, positionCount), position, random.nextInt(positionCount));
        }
    }

    private static void verifyWithCrashes(int seed, IntFunction<RandomScenario> scenarios, int... crashPositions) {
        RandomScenario scenario = scenarios.apply(seed);
        Simulation simulation = scenario.getSimulation();
        QueryEngine engine = simulation.getEngine();
        SimulatedLog log = simulation.createLog();
        Set<QueryEvent.Row> publishedRows = new HashSet<>();
        for (int position : crashPositions) {
            log.setCrash(position / 2, position % 2 == 1);
            CompletableFuture<QueryHandle> acceptance = log.getRecords().isEmpty()
                    ? engine.startQuery(
                            engine.prepareQuery(scenario.getRequest().build()), "query-1", Caller.ANONYMOUS, log)
                    : engine.resumeQuery(log.getRecords(), Caller.ANONYMOUS, log);
            simulation.getScheduler().runUntil(log::isClosed);
            acceptance.thenAccept(query -> publishedRows.addAll(Simulation.listRows(query)));
            log = log.createSuccessor();
        }
        QueryHandle query = simulation.finishQuery(simulation.resumeQuery(log));
        assertThat(publishedRows).allMatch(row -> row.equals(query.getRow(row.offset())));
        verifyLogEqualsHandle(log, query);
    }

    private static void verifyLogEqualsHandle(SimulatedLog log, QueryHandle query) {
        QueryHandle logged = QueryEngine.readQuery(log.getRecords());
        assertThat(log.isClosed()).isTrue();
        assertThat(logged.getAccepted()).isEqualTo(query.getAccepted());
        assertThat(logged.getTerminalEvent()).isEqualTo(query.getTerminalEvent());
        assertThat(Simulation.listRows(logged)).isEqualTo(Simulation.listRows(query));
        assertThat(logged.iterateManifest()).toIterable().containsExactlyElementsOf(query::iterateManifest);
    }
}
