package io.ltq.bench.visit;

import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.Distribution;
import io.ltq.bench.score.MarkdownTable;
import io.ltq.bench.score.RunScore.Bound;
import io.ltq.bench.score.ScoreReport;
import io.ltq.bench.visit.VisitStep.Kind;
import io.ltq.bench.visit.VisitStep.PodRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** The times and pod requests of each kind of query in a load of visits, and their bounds. */
public record VisitReport(List<VisitStep> steps) {
    /** A page that settles with more of its final rows missing is not yet good enough to show. */
    private static final int MAX_MISSING_ROW_COUNT = 2;

    /** Returns the report of the steps that started in {@code measuredRange}. */
    public static VisitReport of(List<VisitStep> steps, TimeRange measuredRange) {
        return new VisitReport(steps.stream()
                .filter(step -> measuredRange.contains(step.startEpochMillis()))
                .toList());
    }

    public List<Bound> listBounds() {
        List<Bound> bounds = new ArrayList<>();
        addTimeBounds(bounds, Kind.COLD_PAGE, 1.8, 3.2);
        bounds.add(new Bound("cold_page has 18 rows, %", computeGoodPagePercent(Kind.COLD_PAGE), true, 90));
        addTimeBounds(bounds, Kind.PREFETCHED_PAGE, 1.0, 2.0);
        bounds.add(new Bound(
                "its requests / cold_page's",
                computeMedianRequests(Kind.PREFETCHED_PAGE, PodRequests::computeCountPerUrl)
                        / computeMedianRequests(Kind.COLD_PAGE, PodRequests::computeCountPerUrl),
                false,
                1.2));
        addTimeBounds(bounds, Kind.NEXT_PAGE, 0.7, 1.5);
        bounds.add(new Bound(
                "its requests beyond its rows",
                computeMedianRequests(Kind.NEXT_PAGE, requests -> requests.totalCount() - requests.rowPostCount()),
                false,
                10));
        addTimeBounds(bounds, Kind.OWN_POST, 0.7, 2.0);
        bounds.add(new Bound("its requests", computeMedianRequests(Kind.OWN_POST, PodRequests::totalCount), false, 5));
        return bounds;
    }

    public boolean isWithinBounds() {
        return listBounds().stream().allMatch(Bound::isMet);
    }

    public String formatReport() {
        MarkdownTable table = new MarkdownTable(
                "Query of a visit",
                "Ended",
                "Shown, s: median / p99",
                "Its floor",
                "Never shown",
                "18 of 20 rows when settled",
                "End, s: median / p99",
                "Pod requests, median",
                "Reused, median");
        for (Kind kind : Kind.values()) {
            Distribution shown = summarizeShownSeconds(kind);
            Distribution floor = summarizeSteps(kind, step -> step.floorMillis() / 1_000.0);
            Distribution end = summarizeSteps(kind, step -> step.endMillis() / 1_000.0);
            table.addRow(
                    kind.getWireName(),
                    "%,d | %.2f / %.2f | %.2f / %.2f | %d | %.1f%% | %.2f / %.2f | %.0f | %.0f",
                    end.count(),
                    shown.p50(),
                    shown.p99(),
                    floor.p50(),
                    floor.p99(),
                    selectSteps(kind).stream()
                            .filter(step -> step.shownMillis() == null)
                            .count(),
                    computeGoodPagePercent(kind),
                    end.p50(),
                    end.p99(),
                    computeMedianRequests(kind, PodRequests::totalCount),
                    summarizeSteps(kind, VisitStep::reusedCount).p50());
        }
        return table.formatTable()
                + ScoreReport.formatBounds(listBounds())
                + (isWithinBounds() ? "VISITS WITHIN BOUNDS" : "VISITS OUTSIDE BOUNDS");
    }

    private void addTimeBounds(List<Bound> bounds, Kind kind, double maxMedianSeconds, double maxP99Seconds) {
        Distribution seconds = summarizeShownSeconds(kind);
        bounds.add(new Bound(kind.getWireName() + ", p50 s", seconds.p50(), false, maxMedianSeconds));
        bounds.add(new Bound(kind.getWireName() + ", p99 s", seconds.p99(), false, maxP99Seconds));
    }

    /** A page that was never shown counts as infinitely late. */
    private Distribution summarizeShownSeconds(Kind kind) {
        return summarizeSteps(
                kind, step -> step.shownMillis() == null ? Double.POSITIVE_INFINITY : step.shownMillis() / 1_000.0);
    }

    private double computeGoodPagePercent(Kind kind) {
        return selectSteps(kind).stream()
                .mapToDouble(step -> step.missingRowCount() <= MAX_MISSING_ROW_COUNT ? 100 : 0)
                .average()
                .orElse(Double.NaN);
    }

    private double computeMedianRequests(Kind kind, ToDoubleFunction<PodRequests> count) {
        return Distribution.of(selectSteps(kind).stream()
                        .map(VisitStep::requests)
                        .filter(Objects::nonNull)
                        .mapToDouble(count))
                .p50();
    }

    private Distribution summarizeSteps(Kind kind, ToDoubleFunction<VisitStep> value) {
        return Distribution.of(selectSteps(kind).stream().mapToDouble(value));
    }

    private List<VisitStep> selectSteps(Kind kind) {
        return steps.stream().filter(step -> step.kind() == kind).toList();
    }
}
