package io.ltq.engine.evaluation.join;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.StepBudget;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lookup of one input's rows for a partial solution that covers a given set of inputs, with its statistics. */
final class Probe {
    /** The match count of a lookup that has only extended the index, and must be repeated. */
    static final int INCOMPLETE = -1;

    private static final int MAX_INDEXED_ROWS_PER_LOOKUP = 4096;

    private final JoinInput input;
    private final SlotSet boundBefore;
    private final OperatorContext context;
    private final boolean hasKey;
    private final BitSet coveredInputs;
    private final List<Expression> conditions;
    // Created by the first lookup, which most candidates never get.
    private @Nullable RowIndex index;
    private @Nullable ObsoleteRowFilter obsoleteRowFilter;

    private @Nullable ProbeChoice nextChoice;
    private int firstMatch;
    private long lookupCount;
    private long matchCount;

    /**
     * Creates a probe of {@code input} by its slots among {@code boundBefore}.
     *
     * @param coveredInputs the positions of the inputs that the partial solution covers after this probe
     * @param conditions the filters whose last missing variable this probe binds
     */
    Probe(
            JoinInput input,
            SlotSet boundBefore,
            BitSet coveredInputs,
            List<Expression> conditions,
            OperatorContext context) {
        this.input = input;
        this.boundBefore = boundBefore;
        this.context = context;
        this.hasKey = input.getNode().getSlots().intersects(boundBefore);
        this.coveredInputs = coveredInputs;
        this.conditions = conditions;
    }

    /** Returns the number of matches of {@code row}, which begin at {@link #getFirstMatch}, or {@link #INCOMPLETE}. */
    int findMatches(int[] row, StepBudget budget) {
        RowIndex index = this.index != null ? this.index : createIndex();
        int rowCount = input.getConsumedRowCount();
        int targetRowCount = Math.min(rowCount, index.getCoveredRowCount() + MAX_INDEXED_ROWS_PER_LOOKUP);
        budget.chargeSteps(1 + index.extendTo(targetRowCount));
        if (targetRowCount < rowCount) {
            return INCOMPLETE;
        }
        firstMatch = skipObsoleteRows(index.findMatch(row));
        int count = index.countMatches(firstMatch);
        lookupCount++;
        matchCount += count;
        return count;
    }

    /** Returns the match after {@code match}, or {@code NO_ROW}. */
    int findNextMatch(int match) {
        return skipObsoleteRows(requireNonNull(index).getNextMatch(match));
    }

    private RowIndex createIndex() {
        index = input.getIndex(input.getNode().getSlots().intersection(boundBefore));
        ObsoleteRows obsoleteRows = input.getObsoleteRows();
        obsoleteRowFilter = obsoleteRows == null ? null : new ObsoleteRowFilter(obsoleteRows, index, context);
        return index;
    }

    private int skipObsoleteRows(int match) {
        return obsoleteRowFilter == null ? match : obsoleteRowFilter.findLiveMatch(match);
    }

    /** Returns the mean number of matches. It starts at 0.5, so an untried probe displaces one that rejects nothing. */
    double estimateFanOut() {
        return (matchCount + 1.0) / (lookupCount + 2.0);
    }

    /** Returns false for a cross product. */
    boolean hasKey() {
        return hasKey;
    }

    JoinInput getInput() {
        return input;
    }

    BitSet getCoveredInputs() {
        return coveredInputs;
    }

    /** Returns the slots of the covered inputs. */
    SlotSet getBoundSlots() {
        return boundBefore.union(input.getNode().getSlots());
    }

    List<Expression> getConditions() {
        return conditions;
    }

    int getFirstMatch() {
        return firstMatch;
    }

    long getLookupCount() {
        return lookupCount;
    }

    long getMatchCount() {
        return matchCount;
    }

    @Nullable
    ProbeChoice getNextChoice() {
        return nextChoice;
    }

    void setNextChoice(ProbeChoice choice) {
        nextChoice = choice;
    }
}
