package io.ltq.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.evaluation.plan.ProbeOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * Random queries, documents, arrival orders, slice sizes, previews and crashes, checked against ARQ. The system
 * properties {@code ltq.firstSeed} and {@code ltq.seedCount} select other cases.
 */
class EvaluatorPropertyTest {
    private static final int FIRST_SEED = Integer.getInteger("ltq.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("ltq.seedCount", 2_000);
    private static final int MAX_SUPPORT_CHECKS = 8;

    @Test
    void agreesWithArq() {
        checkScenarios(RandomQueries::generateQuery, RandomQueries::generateDocuments, false);
    }

    @Test
    void agreesWithArqOnExistsWithInequality() {
        checkScenarios(RandomQueries::generateInequalityQuery, RandomQueries::generateComparableDocuments, false);
    }

    @Test
    void agreesWithArqWhenDeferrableTriplesAreWithheld() {
        checkScenarios(RandomQueries::generateLeafQuery, RandomQueries::generateLeafDocuments, true);
    }

    private static void checkScenarios(
            Function<RandomQueries, String> queryFactory,
            Function<RandomQueries, Map<String, List<Triple>>> documentFactory,
            boolean withholdsTriples) {
        Assertions.assertAll(IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .mapToObj(seed -> () ->
                        new Scenario(seed, queryFactory, documentFactory, withholdsTriples).checkAllProperties()));
    }

    private static final class Scenario {
        private final Random random;
        private final Map<String, List<Triple>> documents;
        private final String description;
        private final QueryPlan plan;
        private final ArqOracle oracle;
        private final boolean withholdsTriples;

        Scenario(
                int seed,
                Function<RandomQueries, String> queryFactory,
                Function<RandomQueries, Map<String, List<Triple>>> documentFactory,
                boolean withholdsTriples) {
            this.withholdsTriples = withholdsTriples;
            random = new Random(new SplittableRandom(seed).nextLong());
            RandomQueries generator = new RandomQueries(random);
            String query = queryFactory.apply(generator);
            documents = documentFactory.apply(generator);
            description = "seed " + seed + ": " + query.substring(EvaluationDriver.PREFIXES.length());
            plan = QueryPlan.compile(query);
            oracle = new ArqOracle(query);
        }

        void checkAllProperties() {
            EvaluationDriver driver = startExecutor();
            for (int crashCount = random.nextInt(3); crashCount > 0; crashCount--) {
                readDocuments(driver, chooseUrls(driver, 0.5));
                driver = startExecutor().restoreRowsOf(driver);
            }
            List<String> urls = chooseUrls(driver, 0.9);
            readDocuments(driver, urls);
            checkSupports(driver.getLog());
            driver.getEvaluator().closeInput();
            driver.runUntilIdle(chooseStepBudget());
            checkFirstRows("answer", driver.getRows(), urls, Integer.MAX_VALUE);
        }

        private int chooseStepBudget() {
            return 1 << random.nextInt(10);
        }

        private EvaluationDriver startExecutor() {
            EvaluationDriver driver =
                    new EvaluationDriver(plan, random.nextInt(5) == 0 ? ProbeOrder.FIXED : ProbeOrder.ADAPTIVE);
            return withholdsTriples ? driver.withholdTriples() : driver;
        }

        /** Returns the pinned documents and then some of the others: a successor may find the rest gone. */
        private List<String> chooseUrls(EvaluationDriver driver, double probability) {
            List<String> shuffled = new ArrayList<>(documents.keySet());
            Collections.shuffle(shuffled, random);
            Set<String> pinned = findPinnedUrls(driver.getLog());
            shuffled.removeIf(url -> !pinned.contains(url) && random.nextDouble() > probability);
            shuffled.sort(Comparator.comparing(url -> !pinned.contains(url)));
            return shuffled;
        }

        private void readDocuments(EvaluationDriver driver, List<String> urls) {
            Evaluator evaluator = driver.getEvaluator();
            int pinnedCount = findPinnedUrls(driver.getLog()).size();
            int previewLimit = random.nextBoolean() ? 2 : 1_000;
            List<List<Node>> preview = List.of();
            for (int count = 1; count <= urls.size(); count++) {
                driver.addDocument(urls.get(count - 1), documents.get(urls.get(count - 1)));
                if (count < pinnedCount) {
                    continue;
                }
                evaluator.requestPreview(previewLimit);
                if (random.nextBoolean()) {
                    // Leaves a join or a preview suspended while the next document arrives or the input is closed.
                    evaluator.runSlice(random.nextInt(1, 100));
                    continue;
                }
                preview = Objects.requireNonNullElse(
                        driver.runUntilIdle(chooseStepBudget()).pollPreview(), preview);
                if (plan.streamsAllRows()) {
                    checkFirstRows("streamed rows", driver.getRows(), urls.subList(0, count), Integer.MAX_VALUE);
                } else {
                    checkFirstRows("preview", preview, urls.subList(0, count), previewLimit);
                }
            }
        }

        private void checkFirstRows(String subject, List<List<Node>> rows, List<String> urls, int limit) {
            List<List<Node>> expected = oracle.computeRows(documents, urls);
            int expectedCount = Math.min(limit, expected.size());
            assertThat(rows.size()).as("size of %s, %s", subject, description).isEqualTo(expectedCount);
            if (plan.getSyntax().hasOrderBy()) {
                assertThat(rows).as("%s, %s", subject, description).isEqualTo(expected.subList(0, expectedCount));
            } else {
                checkSubset(subject, rows, expected);
            }
        }

        private void checkSupports(List<EvaluationDriver.LoggedRow> log) {
            for (int check = 0; check < Math.min(log.size(), MAX_SUPPORT_CHECKS); check++) {
                EvaluationDriver.LoggedRow row = log.get(random.nextInt(log.size()));
                checkSubset("supported row", List.of(row.terms()), oracle.computeRows(documents, row.supportingUrls()));
            }
            List<List<Node>> rows =
                    log.stream().map(EvaluationDriver.LoggedRow::terms).toList();
            checkSubset("logged rows", rows, oracle.computeRows(documents, findPinnedUrls(log)));
        }

        private void checkSubset(String subject, List<List<Node>> rows, List<List<Node>> expected) {
            Map<List<Node>, Integer> excessCounts = new HashMap<>();
            rows.forEach(row -> excessCounts.merge(row, 1, Integer::sum));
            expected.forEach(row -> excessCounts.merge(row, -1, Integer::sum));
            excessCounts.values().removeIf(count -> count <= 0);
            assertThat(excessCounts)
                    .as("excess in %s, %s", subject, description)
                    .isEmpty();
        }

        private static Set<String> findPinnedUrls(List<EvaluationDriver.LoggedRow> log) {
            return log.stream().flatMap(row -> row.supportingUrls().stream()).collect(Collectors.toSet());
        }
    }
}
