package io.ltq.engine.evaluation.join;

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
    private final RowIndex index;
    private final boolean hasKey;
    private final BitSet coveredInputs;
    private final List<Expression> conditions;
    private final @Nullable ObsoleteRowFilter obsoleteRowFilter;
    private @Nullable ProbeChoice nextChoice;
    private int firstMatch;
    private long lookupCount;
    private long matchCount;

    /**
     * Creates a probe of {@code input} by {@code keySlots}.
     *
     * @param coveredInputs the positions of the inputs that the partial solution covers after this probe
     * @param conditions the filters whose last missing variable this probe binds
     */
    Probe(
            JoinInput input,
            SlotSet keySlots,
            BitSet coveredInputs,
            List<Expression> conditions,
            OperatorContext context) {
        this.input = input;
        this.index = input.getIndex(keySlots);
        this.hasKey = !keySlots.isEmpty();
        this.coveredInputs = coveredInputs;
        this.conditions = conditions;
        ObsoleteRows obsoleteRows = input.getObsoleteRows();
        this.obsoleteRowFilter = obsoleteRows == null ? null : new ObsoleteRowFilter(obsoleteRows, index, context);
    }

    /** Returns the number of matches of {@code row}, which begin at {@link #getFirstMatch}, or {@link #INCOMPLETE}. */
    int findMatches(int[] row, StepBudget budget) {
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
        return skipObsoleteRows(index.getNextMatch(match));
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
