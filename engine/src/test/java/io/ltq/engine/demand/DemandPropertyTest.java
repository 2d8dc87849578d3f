package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.Simulation;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares {@code demand} with {@code query} over random queries, webs, response orders and crashes. Each run is also
 * verified independently: its rows against ARQ, and its manifest against the fixpoint of its link queries under ARQ.
 */
class DemandPropertyTest {
    private static final int FIRST_SEED = Integer.getInteger("ltq.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("ltq.seedCount", 60);

    private int prunedCount;
    private int nonEmptyCount;

    /** Most queries with inverse steps have no guards, so it takes more of them to reach the same number of pruned runs. */
    @ParameterizedTest
    @CsvSource({"false, false, 1", "true, true, 4", "true, false, 6"})
    void hasRowsOfQueryRule(boolean usesInverseSteps, boolean isSymmetric, int seedCountFactor) {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + seedCountFactor * SEED_COUNT; seed++) {
            Random random = new Random(new Random(seed).nextLong());
            String query = new RandomFeedQueries(random, usesInverseSteps).generateQuery();
            RandomPods pods = new RandomPods(random, isSymmetric);
            try {
                compareRules(query, pods, random);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + query, e);
            }
        }

        assertThat(prunedCount).as("runs in which demand read less").isGreaterThan(SEED_COUNT / 3);
        assertThat(nonEmptyCount).as("of those, runs with rows").isGreaterThan(SEED_COUNT / 8);
    }

    private void compareRules(String query, RandomPods pods, Random random) {
        QueryHandle expected = createSimulation(pods, random).runQuery(createRequest(query, Reachability.Rule.QUERY));
        Simulation simulation = createSimulation(pods, random);
        SimulatedLog log = simulation.createLog();
        QueryHandle actual =
                simulation.finishQuery(simulation.startQuery(createRequest(query, Reachability.Rule.DEMAND), log));

        assertSameAnswer(actual, expected);
        assertThat(simulation.getWeb().getHintedPaths())
                .isSubsetOf(DemandFixture.listPaths(actual))
                .noneMatch(DemandFixture.listSpeculativePaths(actual)::contains);
        if (actual.getAccepted().reachability().linkQueries().stream()
                .noneMatch(text -> text.contains("?linkThreshold"))) {
            assertThat(actual.iterateManifest()).toIterable().noneMatch(entry -> entry.speculative() != null);
        }
        assertThat(actual.getExplanation()).doesNotContain("link queries do not compile");
        if (Simulation.summarizeManifest(actual).size()
                < Simulation.summarizeManifest(expected).size()) {
            prunedCount++;
            nonEmptyCount += expected.getRowCount() > 0 ? 1 : 0;
        }
        int crashIndex = 1 + random.nextInt(log.getRecords().size() - 1);
        assertSameAnswer(
                runWithCrash(query, createSimulation(pods, random), crashIndex, random.nextBoolean()), expected);
    }

    private static QueryHandle runWithCrash(
            String query, Simulation simulation, int recordIndex, boolean isRecordDurable) {
        SimulatedLog log = simulation.createLog();
        log.setCrash(recordIndex, isRecordDurable);
        simulation.startQuery(createRequest(query, Reachability.Rule.DEMAND), log);
        simulation.getScheduler().runUntil(log::isClosed);
        return simulation.finishQuery(simulation.resumeQuery(log.createSuccessor()));
    }

    private static void assertSameAnswer(QueryHandle actual, QueryHandle expected) {
        assertThat(DemandFixture.countRows(actual))
                .as(actual::getExplanation)
                .isEqualTo(DemandFixture.countRows(expected));
        assertThat(Simulation.summarizeManifest(expected).keySet())
                .containsAll(Simulation.summarizeManifest(actual).keySet());
    }

    private static Simulation createSimulation(RandomPods pods, Random random) {
        Simulation simulation = new Simulation();
        pods.installInto(simulation.getWeb());
        simulation.getWeb().setDelayMillis(path -> random.nextInt(8) == 0 ? 300 : random.nextInt(60));
        return simulation;
    }

    private static QueryRequest.Builder createRequest(String query, Reachability.Rule rule) {
        return Simulation.createRequest(query)
                .setReachability(Reachability.ofRule(rule))
                .setTimeoutMs(60_000);
    }
}
