package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;
import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;

import io.ltq.engine.evaluation.modifier.SortKey;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.planner.ResultPlan;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RankedList;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.SupportGraph;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the root operator's rows into the client's: it subtracts restored rows, applies a streaming LIMIT and computes
 * ranks. During a preview it collects rows instead of emitting them. Confined to the query's thread.
 */
final class ResultStream implements Revertible {
    private static final int KEY_ENTRY_BYTES = 32;

    private final OperatorContext context;
    private final RowSink sink;
    private final int[] resultSlots;
    /** The slots of the sort keys that are not results. */
    private final int[] hiddenKeySlots;

    private final long rowLimit;
    private final boolean isRanked;
    /** Whether ranks or previews need the rows emitted so far. */
    private final boolean storesRows;

    private final RowTable rows;
    private final IntComparator comparator;
    private final RankedList rankedRows;
    private final RowTable restoredRows;
    /** For each distinct restored row, how many more times it has to be derived before it is new. */
    private final IntColumn restoredCounts;

    /**
     * The support of the rows subtracted since the last emission. Of two equal rows, the one subtracted need not be the
     * one whose documents were logged, so the next row reports these too; else a second crash could lose a duplicate.
     */
    private int unreportedSupport = SupportGraph.EMPTY;

    /** Maps each value of a restored hidden key to one term of that value; null if keys are matched by term. */
    private @Nullable Int2IntMap restoredKeysByValue;

    private final int[] restoredRow;
    private int rowCount;
    private int checkpointRowCount;
    /** The sum of {@link #restoredCounts}. */
    private int underivedRowCount;

    private int checkpointUnderivedRowCount;
    private @Nullable RankedList previewRows;
    private int previewRowLimit;

    ResultStream(ResultPlan plan, OperatorContext context, RowSink sink) {
        SlotSet keySlots = SortKey.collectSlots(plan.rankKeys());
        SlotSet storedSlots = SlotSet.of(plan.resultSlots()).union(keySlots);
        this.context = context;
        this.sink = sink;
        this.resultSlots = plan.resultSlots();
        this.hiddenKeySlots = plan.rankKeys().stream()
                .mapToInt(SortKey::slot)
                .filter(keySlots.difference(SlotSet.of(resultSlots))::contains)
                .toArray();
        this.rowLimit = plan.rowLimit();
        this.isRanked = !plan.rankKeys().isEmpty();
        this.storesRows = isRanked || plan.root().getSchema().emission() == Emission.MIXED;
        this.rows = context.getRegistry().createTable(storedSlots);
        this.comparator = SortKey.createComparator(plan.rankKeys(), rows, context.getTermOrder());
        this.rankedRows = new RankedList(comparator);
        this.restoredRows = context.getRegistry().createTable(storedSlots);
        this.restoredCounts = context.getRegistry().createColumn();
        this.restoredRow = context.createRow();
    }

    void matchRestoredKeysByValue() {
        restoredKeysByValue = new Int2IntAVLTreeMap(context.getTermOrder()::compareValues);
    }

    int restoreRow(int[] terms, int[] sortKey) {
        for (int index = 0; index < resultSlots.length; index++) {
            restoredRow[resultSlots[index]] = terms[index];
        }
        for (int index = 0; index < hiddenKeySlots.length; index++) {
            restoredRow[hiddenKeySlots[index]] = sortKey[index];
            if (restoredKeysByValue != null && !restoredKeysByValue.containsKey(sortKey[index])) {
                restoredKeysByValue.put(sortKey[index], sortKey[index]);
                context.getRegistry().addRetainedBytes(KEY_ENTRY_BYTES);
            }
        }
        restoredCounts.incrementValue(restoredRows.internRow(normalizeHiddenKeys(restoredRow)));
        underivedRowCount++;
        return recordRow(restoredRow);
    }

    boolean hasDerivedRestoredRows() {
        return underivedRowCount == 0;
    }

    /** Returns whether the stream, or the current preview, needs no more rows. */
    boolean isFull() {
        return (rowCount >= rowLimit && hasDerivedRestoredRows())
                || (previewRows != null && !isRanked && rowCount >= previewRowLimit);
    }

    void addRow(int[] row) {
        if (subtractRestoredRow(row)) {
            if (!context.isClosed()) {
                unreportedSupport = context.getSupports().mergeSupports(unreportedSupport, row[SUPPORT_SLOT]);
            }
            return;
        }
        if (rowCount >= rowLimit) {
            return;
        }
        if (previewRows != null) {
            previewRows.insertElement(rows.addRow(row));
            rowCount++;
            return;
        }
        int rank = recordRow(row);
        IntList documents = context.isClosed() ? IntLists.emptyList() : takeSupportingDocuments(row);
        context.getBudget().chargeSteps(documents.size());
        sink.acceptRow(selectTerms(row, resultSlots), selectTerms(row, hiddenKeySlots), rank, documents);
    }

    /** Collects the following rows, after the first of those emitted so far, until the checkpoint is restored. */
    void startPreview(int limit) {
        previewRowLimit = limit;
        int[] firstRows = isRanked
                ? rankedRows.listFirst(limit)
                : IntStream.range(0, Math.min(limit, rows.getRowCount())).toArray();
        previewRows = new RankedList(comparator, firstRows);
    }

    int[][] listPreviewRows() {
        int[] rowIndexes = Objects.requireNonNull(previewRows).listFirst(previewRowLimit);
        int[][] preview = new int[rowIndexes.length][];
        int[] row = new int[restoredRow.length];
        for (int index = 0; index < preview.length; index++) {
            rows.readRow(rowIndexes[index], row);
            preview[index] = selectTerms(row, resultSlots);
        }
        return preview;
    }

    @Override
    public void saveCheckpoint() {
        checkpointRowCount = rowCount;
        checkpointUnderivedRowCount = underivedRowCount;
    }

    @Override
    public void restoreCheckpoint() {
        rowCount = checkpointRowCount;
        underivedRowCount = checkpointUnderivedRowCount;
        previewRows = null;
    }

    private IntList takeSupportingDocuments(int[] row) {
        int support = context.getSupports().mergeSupports(unreportedSupport, row[SUPPORT_SLOT]);
        unreportedSupport = SupportGraph.EMPTY;
        return context.getSupports().listNewDocuments(support);
    }

    /** Counts {@code row} as emitted and returns its rank. */
    private int recordRow(int[] row) {
        int offset = rowCount++;
        if (storesRows) {
            rows.addRow(row);
        }
        return isRanked ? rankedRows.insertElement(offset) : offset;
    }

    private boolean subtractRestoredRow(int[] row) {
        int index = restoredRows.findInternedRow(normalizeHiddenKeys(row));
        if (index == NO_ROW || restoredCounts.getValue(index) == 0) {
            return false;
        }
        restoredCounts.setValue(index, restoredCounts.getValue(index) - 1);
        underivedRowCount--;
        return true;
    }

    private int[] normalizeHiddenKeys(int[] row) {
        if (restoredKeysByValue == null) {
            return row;
        }
        int[] normalized = row.clone();
        for (int slot : hiddenKeySlots) {
            normalized[slot] = restoredKeysByValue.getOrDefault(row[slot], row[slot]);
        }
        return normalized;
    }

    private static int[] selectTerms(int[] row, int[] slots) {
        int[] terms = new int[slots.length];
        Arrays.setAll(terms, index -> row[slots[index]]);
        return terms;
    }
}
