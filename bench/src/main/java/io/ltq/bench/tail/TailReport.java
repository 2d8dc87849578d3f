package io.ltq.bench.tail;

import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.Milestone;
import io.ltq.bench.score.QueryScore;
import io.ltq.bench.tail.LateQuery.Step;
import java.util.Comparator;
import java.util.Formatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Names, for each milestone with late queries, the seconds, machines and pods at which they lost their time. */
public final class TailReport {
    private static final int MAX_NAME_COUNT = 4;

    private final Milestone milestone;
    private final List<QueryScore> queries;
    private final List<QueryScore> lateQueries;
    private final List<LateQuery> traces;
    private final Formatter text;

    private TailReport(Milestone milestone, List<QueryScore> allQueries, List<LateQuery> allTraces, Formatter text) {
        this.milestone = milestone;
        this.text = text;
        queries = allQueries.stream()
                .filter(query -> query.timings().containsKey(milestone))
                .toList();
        lateQueries = queries.stream()
                .filter(query ->
                        Objects.requireNonNull(query.timings().get(milestone)).isLateFor(milestone))
                .toList();
        traces = allTraces.stream()
                .filter(trace -> trace.milestone() == milestone)
                .toList();
    }

    /** Returns an empty string if no query is late. */
    public static String formatReport(
            List<QueryScore> measuredQueries, List<LateQuery> traces, TimeRange measuredRange) {
        try (Formatter text = new Formatter(Locale.ROOT)) {
            for (Milestone milestone : Milestone.values()) {
                new TailReport(milestone, measuredQueries, traces, text).appendSection(measuredRange);
            }
            return text.toString();
        }
    }

    private void appendSection(TimeRange measuredRange) {
        if (lateQueries.isEmpty()) {
            return;
        }
        text.format(
                "Late by %s: %,d of %,d queries are beyond %s times their floor; %,d traced%n",
                milestone.getDescription(), lateQueries.size(), queries.size(), milestone.getMaxRatio(), traces.size());
        appendLateCounts(
                "Arrival second",
                query -> Long.toString((query.range().startEpochMillis() - measuredRange.startEpochMillis()) / 1_000));
        appendLateCounts(
                "Receiving node",
                query -> Objects.requireNonNull(query.details()).server());
        if (!traces.isEmpty()) {
            appendExcess();
            appendPermitWaits();
            appendOtherWaits();
        }
        text.format("%n");
    }

    private void appendLateCounts(String title, Function<QueryScore, String> classifier) {
        Map<String, Long> counts = queries.stream().collect(Collectors.groupingBy(classifier, Collectors.counting()));
        appendLargest(
                title,
                lateQueries.stream().collect(Collectors.groupingBy(classifier, Collectors.summingDouble(query -> 1))),
                entry -> String.format(
                        Locale.ROOT, "%s: %.0f of %d", entry.getKey(), entry.getValue(), counts.get(entry.getKey())));
    }

    private void appendExcess() {
        text.format(
                "  %-18smean %.0f ms: %.0f for the pod limit, %.0f for permits held until the response, %.0f for all else%n",
                "Excess",
                computeMean(trace -> trace.observedMillis() - trace.floorMillis()),
                computeMean(trace -> trace.withIdealPermitsMillis() - trace.withoutCollisionsMillis()),
                computeMean(trace -> trace.observedMillis() - trace.withIdealPermitsMillis()),
                computeMean(trace -> trace.withoutCollisionsMillis() - trace.floorMillis()));
        text.format(
                "  %-18s%d if permits counted from arrival, %d without any collision%n",
                "Still late",
                countLate(LateQuery::withIdealPermitsMillis),
                countLate(LateQuery::withoutCollisionsMillis));
    }

    private void appendPermitWaits() {
        List<Step> steps = traces.stream()
                .flatMap(trace -> trace.criticalPath().stream())
                .filter(step -> step.permitWaitMillis() > 0)
                .toList();
        if (steps.isEmpty()) {
            return;
        }
        text.format(
                "  %-18smean %.0f ms on the critical path; %.0f%% of the permits were not this viewer's%n",
                "Permit waits",
                computeMean(trace -> trace.criticalPath().stream()
                        .mapToInt(Step::permitWaitMillis)
                        .sum()),
                100.0
                        * steps.stream().mapToInt(Step::foreignPermitCount).sum()
                        / steps.stream().mapToInt(Step::heldPermitCount).sum());
        appendShares("  by document", sumPermitWaits(steps, Step::kind));
        appendShares("  by pod", sumPermitWaits(steps, step -> "u" + step.pod()));
    }

    private void appendOtherWaits() {
        Map<String, Double> millisByStage = new HashMap<>();
        Map<String, Double> millisByExecutor = new HashMap<>();
        for (LateQuery trace : traces) {
            for (Step step : trace.criticalPath()) {
                String stage = step.equals(trace.criticalPath().get(0)) ? "seed" : step.kind();
                millisByStage.merge("before " + stage, (double) step.otherWaitMillis(), Double::sum);
            }
            millisByStage.merge("after the last response", (double) trace.computeDeliveryMillis(), Double::sum);
            millisByExecutor.merge(trace.executor(), (double) sumOtherWaits(trace), Double::sum);
        }
        text.format(
                "  %-18smean %.0f ms on the critical path%n", "Other waits", computeMean(TailReport::sumOtherWaits));
        appendShares("  by stage", millisByStage);
        appendShares("  by executor", millisByExecutor);
        appendShares("  by owner", splitOtherWaits(Step::owner));
        appendShares("  by simulator", splitOtherWaits(Step::simulator));
    }

    /** A wait spans the return of one response and the next request, so the machines of both get half of it. */
    private Map<String, Double> splitOtherWaits(Function<Step, @Nullable String> machine) {
        Map<String, Double> millisByMachine = new HashMap<>();
        for (LateQuery trace : traces) {
            List<Step> path = trace.criticalPath();
            for (int index = 0; index < path.size(); index++) {
                int nextWaitMillis =
                        index + 1 < path.size() ? path.get(index + 1).otherWaitMillis() : trace.computeDeliveryMillis();
                millisByMachine.merge(
                        Objects.requireNonNullElse(machine.apply(path.get(index)), "no request"),
                        (path.get(index).otherWaitMillis() + nextWaitMillis) / 2.0,
                        Double::sum);
            }
        }
        return millisByMachine;
    }

    private void appendShares(String title, Map<String, Double> millisByName) {
        double totalMillis =
                millisByName.values().stream().mapToDouble(Double::doubleValue).sum();
        appendLargest(
                title,
                millisByName,
                entry -> String.format(
                        Locale.ROOT, "%s %.0f%%", entry.getKey(), 100 * entry.getValue() / Math.max(1, totalMillis)));
    }

    private void appendLargest(
            String title, Map<String, Double> values, Function<Map.Entry<String, Double>, String> formatter) {
        text.format(
                "  %-18s%s%s%n",
                title,
                values.entrySet().stream()
                        .sorted(Map.Entry.<String, Double>comparingByValue(Comparator.reverseOrder())
                                .thenComparing(Map.Entry.comparingByKey()))
                        .limit(MAX_NAME_COUNT)
                        .map(formatter)
                        .collect(Collectors.joining(", ")),
                values.size() > MAX_NAME_COUNT ? " and " + (values.size() - MAX_NAME_COUNT) + " more" : "");
    }

    private double computeMean(ToIntFunction<LateQuery> millis) {
        return traces.stream().mapToInt(millis).average().orElseThrow();
    }

    private long countLate(ToIntFunction<LateQuery> millis) {
        return traces.stream()
                .filter(trace ->
                        new QueryScore.Timing(millis.applyAsInt(trace), trace.floorMillis()).isLateFor(milestone))
                .count();
    }

    private static Map<String, Double> sumPermitWaits(List<Step> steps, Function<Step, String> classifier) {
        return steps.stream()
                .collect(Collectors.groupingBy(classifier, Collectors.summingDouble(Step::permitWaitMillis)));
    }

    private static int sumOtherWaits(LateQuery trace) {
        return trace.criticalPath().stream().mapToInt(Step::otherWaitMillis).sum() + trace.computeDeliveryMillis();
    }
}
