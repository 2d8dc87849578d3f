package io.ltq.cli.output;

import io.ltq.api.Completeness;
import io.ltq.api.IncompletePattern;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.WireNamed;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Passes events to a result printer, and reports progress and the label on a second stream. */
public final class EventPrinter {
    private static final String ERASE_LINE = "\r\u001B[K";
    private static final double REDRAW_INTERVAL_SECONDS = 0.1;

    private final ResultPrinter results;
    private final PrintStream status;
    private final boolean showsProgress;
    private final long startNanos = System.nanoTime();
    private String progressText = "";
    private int rowCount;
    private double nextRedrawSeconds;

    public EventPrinter(ResultPrinter results, PrintStream status, boolean showsProgress) {
        this.results = results;
        this.status = status;
        this.showsProgress = showsProgress;
    }

    public void printEvent(QueryEvent event) {
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        boolean redrawsProgress = showsProgress && needsRedraw(event, elapsedSeconds);
        if (redrawsProgress) {
            nextRedrawSeconds = elapsedSeconds + REDRAW_INTERVAL_SECONDS;
            status.print(ERASE_LINE);
        }
        results.printEvent(event);
        if (event instanceof QueryEvent.Row) {
            rowCount++;
        } else if (event instanceof QueryEvent.Progress progress) {
            progressText = String.format(
                    Locale.ROOT,
                    ", %,d documents read, %,d pending",
                    progress.documentsRead(),
                    progress.documentsPending());
        }
        if (event instanceof QueryEvent.End end) {
            printSummary(end, elapsedSeconds);
        } else if (redrawsProgress && !(event instanceof QueryEvent.Failure)) {
            status.printf(Locale.ROOT, "%.1f s: %,d rows%s", elapsedSeconds, rowCount, progressText);
        }
    }

    /** A row that is not printed to the terminal leaves the progress line intact. */
    private boolean needsRedraw(QueryEvent event, double elapsedSeconds) {
        return !(event instanceof QueryEvent.Row)
                || elapsedSeconds >= nextRedrawSeconds
                || (results.printsRowsOnArrival() && Terminal.isStandardOutput());
    }

    private void printSummary(QueryEvent.End end, double elapsedSeconds) {
        status.printf(
                Locale.ROOT,
                "%s: %,d %s in %.1f s. Documents: %s.%n",
                end.status().getWireName(),
                end.rowCount(),
                end.rowCount() == 1 ? "row" : "rows",
                elapsedSeconds,
                formatCounts(end.counts()));
        if (end.reusedCount() != null) {
            status.printf(Locale.ROOT, "Reused from the previous query: %,d.%n", end.reusedCount());
        }
        if (end.speculativeCount() > 0) {
            status.printf(Locale.ROOT, "Speculative, and not needed for the answer: %,d.%n", end.speculativeCount());
        }
        if (end.status() == Completeness.PARTIAL) {
            status.println("Failed or skipped: " + formatCounts(end.reasons()) + ".");
        }
        for (IncompletePattern loss :
                Objects.requireNonNullElse(end.incompletePatterns(), List.<IncompletePattern>of())) {
            status.printf(
                    Locale.ROOT,
                    "%,d of them may hide matches of %s%n",
                    loss.documentCount(),
                    Terminal.escapeText(loss.pattern()));
        }
        if (end.counts().getOrDefault(Outcome.READ, 0) > 0) {
            end.unmatchedPatterns()
                    .forEach(pattern -> status.println("No triple matched " + Terminal.escapeText(pattern)));
        }
        end.hints().forEach(hint -> status.println(Terminal.escapeText(hint)));
    }

    private static String formatCounts(Map<? extends WireNamed, Integer> counts) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> String.format(
                        Locale.ROOT, "%,d %s", entry.getValue(), entry.getKey().getWireName()))
                .collect(Collectors.joining(", "));
    }
}
