package io.ltq.engine.execution;

import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.rdf.TermDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the evaluator computes a preview, and publishes those that differ from the last. Confined to the query's
 * thread.
 *
 * <p>Until a preview has rows, one is due after every change; afterwards, every {@link #MIN_INTERVAL_NANOS} at most.
 * Once previews have used their share of the query's CPU time, the next waits for a multiple of the last one's cost, so
 * a query that only waits for slow pods still catches up.
 */
final class PreviewPublisher {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double CPU_SHARE_WHILE_EMPTY = 0.25;
    private static final double CPU_SHARE = 0.1;
    /** An allowance beside the share, so that the first previews of a query that has done little are not delayed. */
    private static final long INITIAL_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int BACKOFF_COST_MULTIPLE_WHILE_EMPTY = 10;
    private static final int BACKOFF_COST_MULTIPLE = 200;

    /** A preview is held and sent as a whole, so it ends before the row that would exceed this. */
    private static final long MAX_PREVIEW_BYTES = 8 << 20;

    /** A map entry, a term and its strings, without their characters. */
    private static final long BYTES_PER_CELL = 128;

    private final Evaluator evaluator;
    private final TermDictionary dictionary;
    private final QueryState state;
    private final SliceScheduler scheduler;
    private final QueryTimings timings;
    private int[][] publishedRows = new int[0][];
    private long retainedBytes;
    private boolean isStale;
    private boolean isComputing;
    private long dueAtNanos;
    private long previousPreviewNanos;
    private long maxCostNanos;

    PreviewPublisher(
            Evaluator evaluator,
            TermDictionary dictionary,
            QueryState state,
            SliceScheduler scheduler,
            QueryTimings timings) {
        this.evaluator = evaluator;
        this.dictionary = dictionary;
        this.state = state;
        this.scheduler = scheduler;
        this.timings = timings;
        dueAtNanos = timings.getNowNanos();
    }

    /** Estimates the heap of {@code preview}. */
    static long measurePreview(QueryEvent.Preview preview) {
        long byteCount = 0;
        for (Map<String, RdfTerm> row : preview.rows()) {
            byteCount += BYTES_PER_CELL;
            for (RdfTerm term : row.values()) {
                String qualifier = term.datatype() != null ? term.datatype() : term.language();
                byteCount += BYTES_PER_CELL + term.value().length() + (qualifier == null ? 0 : qualifier.length());
            }
        }
        return byteCount;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    void markStale() {
        isStale = state.getRequest().previewRows() > 0;
    }

    boolean hasPublishedRows() {
        return publishedRows.length > 0;
    }

    /** Returns whether the evaluator's slices are working on a preview. */
    boolean isComputing() {
        return isComputing;
    }

    /** Makes the next preview due now, and returns whether the last one lacks any document. */
    boolean expeditePreview() {
        if (isStale) {
            dueAtNanos = timings.getNowNanos();
        }
        return isStale || isComputing;
    }

    /** Collects a finished preview and requests the next if it is due. Returns whether the evaluator has new work. */
    boolean updatePreview(boolean isEvaluatorIdle) {
        if (isComputing) {
            List<int[]> rows = evaluator.pollPreview();
            if (rows != null) {
                publishRows(selectFirstRows(rows));
            }
            if (rows != null || isEvaluatorIdle) {
                finishComputation();
            }
        }
        if (!isStale || !isEvaluatorIdle) {
            return false;
        }
        if (timings.getNowNanos() - dueAtNanos < 0) {
            scheduler.wakeUpAt(dueAtNanos);
            return false;
        }
        evaluator.requestPreview(state.getRequest().previewRows());
        isStale = false;
        isComputing = true;
        return true;
    }

    private void finishComputation() {
        boolean isEmpty = publishedRows.length == 0;
        long previewNanos = timings.getCpuNanos(QueryTimings.Activity.PREVIEWS);
        // Costs are elapsed times. One pause of the thread, multiplied, would hold back the next preview for seconds.
        long costNanos = Math.min(previewNanos - previousPreviewNanos, 2 * maxCostNanos);
        maxCostNanos = Math.max(maxCostNanos, previewNanos - previousPreviewNanos);
        long intervalNanos = isEmpty ? 0 : MIN_INTERVAL_NANOS;
        double share = isEmpty ? CPU_SHARE_WHILE_EMPTY : CPU_SHARE;
        if (previewNanos > INITIAL_ALLOWANCE_NANOS + (long) (share * (double) timings.getTotalCpuNanos())) {
            int multiple = isEmpty ? BACKOFF_COST_MULTIPLE_WHILE_EMPTY : BACKOFF_COST_MULTIPLE;
            intervalNanos = Math.max(intervalNanos, multiple * costNanos);
        }
        dueAtNanos = timings.getNowNanos() + intervalNanos;
        previousPreviewNanos = previewNanos;
        isComputing = false;
    }

    private int[][] selectFirstRows(List<int[]> rows) {
        long byteCount = 0;
        int rowCount = 0;
        for (int[] row : rows) {
            byteCount += ResultRows.measureEncodedRow(state.getAccepted().variables(), row, dictionary);
            if (byteCount > MAX_PREVIEW_BYTES) {
                break;
            }
            rowCount++;
        }
        return rows.subList(0, rowCount).toArray(int[][]::new);
    }

    private void publishRows(int[][] rows) {
        if (!Arrays.deepEquals(rows, publishedRows)) {
            publishedRows = rows;
            List<String> variables = state.getAccepted().variables();
            QueryEvent.Preview preview = new QueryEvent.Preview(Arrays.stream(rows)
                    .map(terms -> ResultRows.decodeBindings(variables, terms, 0, dictionary::decodeTerm))
                    .toList());
            retainedBytes = measurePreview(preview);
            state.publishPreview(preview);
        }
    }
}
