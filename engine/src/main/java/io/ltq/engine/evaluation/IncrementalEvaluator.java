package io.ltq.engine.evaluation;

import io.ltq.engine.evaluation.dataset.DatasetInput;
import io.ltq.engine.evaluation.dataset.PatternTable;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.OperatorContext.Phase;
import io.ltq.engine.evaluation.planner.ResultPlan;
import io.ltq.engine.evaluation.syntax.PatternFormatter;
import io.ltq.engine.rdf.TermDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.jena.shared.PrefixMapping;
import org.jspecify.annotations.Nullable;

/**
 * Drives the operators of one query, slice by slice, into the result stream.
 *
 * <p>A preview begins only when the operators are drained. It closes the document set under a checkpoint, lets the
 * result stream collect what would be the remaining rows, and restores the checkpoint. Confined to the query's thread.
 */
final class IncrementalEvaluator implements Evaluator {
    /** The terms that previews compute stay in the dictionary; previews stop before those could fail the query. */
    private static final long MAX_PREVIEW_TERM_BYTES = 16 << 20;

    private static final int BYTES_PER_TERM_ENTRY = 40;
    private static final long NEVER = -1;

    private final OperatorContext context;
    private final DatasetInput dataset;
    private final Operator root;
    private final ResultStream results;
    private final PrefixMapping prefixes;
    private final boolean streamsAllRows;
    private final boolean limitsPreviews;

    // The dataset's match count when the operators were last drained, and when the last preview began.
    private long drainedMatchCount = NEVER;
    private long previewedMatchCount = NEVER;

    private boolean isPreviewRequested;
    private int previewRowLimit;
    private long previewTermBytes;
    private int[][] lastPreview = {};
    private boolean isPreviewReady;

    IncrementalEvaluator(
            ResultPlan plan, OperatorContext context, PrefixMapping prefixes, RowSink sink, boolean isAuxiliary) {
        this.context = context;
        this.dataset = context.getDataset();
        if (isAuxiliary) {
            dataset.shareTables();
        }
        this.root = isAuxiliary
                ? context.createBlockedInput(plan.root())
                : plan.root().createOperator(context);
        this.results = context.getRegistry().registerState(new ResultStream(plan, context, sink));
        this.prefixes = prefixes;
        this.limitsPreviews = !isAuxiliary;
        this.streamsAllRows = plan.streamsAllRows();
    }

    @Override
    public List<TripleSelector> getSelectors() {
        return dataset.getPatternTables().stream()
                .map(PatternTable::getSelector)
                .distinct()
                .toList();
    }

    @Override
    public void matchRestoredKeysByValue() {
        results.matchRestoredKeysByValue();
    }

    @Override
    public int restoreRow(int[] terms, int[] sortKey) {
        context.getBudget().startSlice(Integer.MAX_VALUE);
        return results.restoreRow(terms, sortKey);
    }

    @Override
    public boolean hasDerivedRestoredRows() {
        return results.hasDerivedRestoredRows();
    }

    @Override
    public void addDocument(int documentIndex, int urlTerm) {
        dataset.addDocument(documentIndex, urlTerm);
    }

    @Override
    public void addTriple(int subject, int predicate, int object, int documentIndex) {
        dataset.addTriple(subject, predicate, object, documentIndex);
    }

    @Override
    public boolean isDeferrable(int predicate) {
        return dataset.isDeferrable(predicate);
    }

    @Override
    public void setSubjectLoader(IntUnaryOperator loader) {
        dataset.setSubjectLoader(loader);
    }

    @Override
    public boolean runSlice(int stepBudget) {
        context.getBudget().startSlice(stepBudget);
        if (context.getPhase() != Phase.PREVIEW) {
            if (drainedMatchCount != dataset.getMatchCount() && !drainOperators()) {
                return true;
            }
            drainedMatchCount = dataset.getMatchCount();
            if (!isPreviewRequested) {
                return false;
            }
            startPreview();
        }
        continuePreview();
        return context.getPhase() == Phase.PREVIEW
                || drainedMatchCount != dataset.getMatchCount()
                || isPreviewRequested;
    }

    @Override
    public boolean isSatisfied() {
        return context.getPhase() != Phase.PREVIEW && (results.isFull() || root.isSatisfied());
    }

    @Override
    public boolean isUnjoined(int term, int predicate) {
        return dataset.isUnjoined(term, predicate);
    }

    @Override
    public void requestPreview(int rowLimit) {
        if (streamsAllRows
                || rowLimit <= 0
                || context.getPhase() == Phase.CLOSED
                || (limitsPreviews && previewTermBytes > MAX_PREVIEW_TERM_BYTES)) {
            return;
        }
        isPreviewRequested |= rowLimit != previewRowLimit || previewedMatchCount != dataset.getMatchCount();
        previewRowLimit = rowLimit;
    }

    @Override
    public @Nullable List<int[]> pollPreview() {
        if (!isPreviewReady) {
            return null;
        }
        isPreviewReady = false;
        return List.of(lastPreview);
    }

    @Override
    public void closeInput() {
        if (context.getPhase() == Phase.PREVIEW) {
            context.getRegistry().restoreCheckpoint();
        }
        context.setPhase(Phase.CLOSED);
        isPreviewRequested = false;
        drainedMatchCount = NEVER;
    }

    @Override
    public long getStepCount() {
        return context.getBudget().getSpentSteps();
    }

    @Override
    public long getRetainedBytes() {
        return context.getRegistry().getRetainedBytes();
    }

    @Override
    public List<String> listUnmatchedPatterns() {
        return UnmatchedPatterns.findPatterns(dataset.getPatternTables()).stream()
                .map(dataset.getPlaceholders()::bindPattern)
                .map(pattern -> PatternFormatter.formatPattern(pattern, prefixes))
                .toList();
    }

    @Override
    public String describeExecution() {
        return dataset.getPlaceholders().bindText(context.formatReports());
    }

    /** Passes rows to the result stream, and returns false if the budget ran out first. */
    private boolean drainOperators() {
        while (!results.isFull()) {
            if (!root.advanceRow()) {
                return !context.getBudget().isExhausted();
            }
            results.addRow(root.getRow());
        }
        return true;
    }

    private void startPreview() {
        isPreviewRequested = false;
        previewedMatchCount = drainedMatchCount;
        context.getRegistry().saveCheckpoint();
        context.setPhase(Phase.PREVIEW);
        results.startPreview(previewRowLimit);
    }

    private void continuePreview() {
        TermDictionary dictionary = context.getDictionary();
        int previousTermCount = dictionary.getSize();
        boolean isFinished = drainOperators();
        for (int term = previousTermCount + 1; term <= dictionary.getSize(); term++) {
            previewTermBytes += dictionary.getLength(term) + BYTES_PER_TERM_ENTRY;
        }
        if (isFinished) {
            int[][] preview = results.listPreviewRows();
            isPreviewReady |= !Arrays.deepEquals(preview, lastPreview);
            lastPreview = preview;
            context.getRegistry().restoreCheckpoint();
            context.setPhase(Phase.OPEN);
        }
    }
}
