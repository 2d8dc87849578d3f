package io.ltq.engine.evaluation;

import io.ltq.engine.evaluation.plan.ProbeOrder;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.sys.JenaSystem;

/**
 * Measures the CPU time of evaluation alone, on one thread. As on a loaded node, 60 queries take turns, so that each
 * finds the processor's caches filled by the others. Arguments: a {@link ProbeOrder}, then one or more shapes.
 */
public final class EvaluationBenchmark {
    private static final int LIVE_QUERY_COUNT = Integer.getInteger("ltq.liveQueries", 60);
    private static final int DOCUMENTS_PER_TURN = 16;
    private static final int DOCUMENTS_PER_PREVIEW = 512;
    private static final int WARM_UP_ROUND_COUNT = Math.max(1, 60 / LIVE_QUERY_COUNT);
    private static final int ROUND_COUNT = 2 * WARM_UP_ROUND_COUNT;
    private static final int COMPILATION_COUNT = 2_000;

    private final QueryPlan plan;
    private final ProbeOrder probeOrder;
    private final List<HomepageFixture> fixtures;
    private long rowCount;
    private long retainedBytes;

    private EvaluationBenchmark(String query, ProbeOrder probeOrder, List<HomepageFixture> fixtures) {
        this.plan = QueryPlan.compile(query);
        this.probeOrder = probeOrder;
        this.fixtures = fixtures;
    }

    public static void main(String[] arguments) {
        JenaSystem.init();
        List<HomepageFixture> fixtures = IntStream.range(0, LIVE_QUERY_COUNT)
                .parallel()
                .mapToObj(HomepageFixture::new)
                .toList();
        long documentCount = fixtures.stream()
                .mapToInt(fixture -> fixture.getDocuments().length)
                .sum();
        for (String shape : List.of(arguments).subList(1, arguments.length)) {
            String query = HomepageFixture.Shape.valueOf(shape).getQuery();
            EvaluationBenchmark benchmark = new EvaluationBenchmark(query, ProbeOrder.valueOf(arguments[0]), fixtures);
            double roundMicros = measureMicros(benchmark::runRound, WARM_UP_ROUND_COUNT, ROUND_COUNT);
            System.out.printf(
                    "%s %s: %.2f us per document; per query %d documents, %d rows, %d KB, compiled in %.0f us%n",
                    arguments[0],
                    shape,
                    roundMicros / documentCount,
                    documentCount / LIVE_QUERY_COUNT,
                    benchmark.rowCount / LIVE_QUERY_COUNT,
                    benchmark.retainedBytes / LIVE_QUERY_COUNT / 1_000,
                    measureMicros(() -> QueryPlan.compile(query), COMPILATION_COUNT, COMPILATION_COUNT));
        }
    }

    private static double measureMicros(Runnable action, int warmUpCount, int count) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        IntStream.range(0, warmUpCount).forEach(index -> action.run());
        long startNanos = threads.getCurrentThreadCpuTime();
        IntStream.range(0, count).forEach(index -> action.run());
        return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / count;
    }

    private void runRound() {
        rowCount = 0;
        List<Evaluator> evaluators = fixtures.stream()
                .map(fixture -> plan.createEvaluator(
                        fixture.getDictionary(), 0, (terms, sortKey, rank, documents) -> rowCount++, probeOrder))
                .toList();
        int longest = fixtures.stream()
                .mapToInt(fixture -> fixture.getDocuments().length)
                .max()
                .orElseThrow();
        for (int firstIndex = 0; firstIndex < longest; firstIndex += DOCUMENTS_PER_TURN) {
            for (int query = 0; query < evaluators.size(); query++) {
                runTurn(evaluators.get(query), fixtures.get(query).getDocuments(), firstIndex);
            }
        }
        for (Evaluator evaluator : evaluators) {
            evaluator.closeInput();
            EvaluationDriver.drainEvaluator(evaluator, 10_000);
        }
        retainedBytes =
                evaluators.stream().mapToLong(Evaluator::getRetainedBytes).sum();
    }

    private static void runTurn(Evaluator evaluator, int[][] documents, int firstIndex) {
        for (int index = firstIndex; index < Math.min(documents.length, firstIndex + DOCUMENTS_PER_TURN); index++) {
            int[] terms = documents[index];
            evaluator.addDocument(index, terms[0]);
            for (int offset = 0; offset < terms.length; offset += 3) {
                evaluator.addTriple(terms[offset], terms[offset + 1], terms[offset + 2], index);
            }
        }
        if (firstIndex % DOCUMENTS_PER_PREVIEW == 0) {
            evaluator.requestPreview(20);
        }
        EvaluationDriver.drainEvaluator(evaluator, 10_000);
    }
}
