package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;

import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.StepBudget;

/**
 * Skips the obsolete rows among the matches of an index. Path compression keeps later lookups from visiting them again.
 * Confined to the query's thread.
 */
final class ObsoleteRowFilter {
    private final ObsoleteRows input;
    private final RowIndex index;
    private final StepBudget budget;

    /** Per obsolete row: the distance to an older match, or to {@code NO_ROW}, with only obsolete ones between; or 0. */
    private final IntColumn skipDistances;

    /** Creates a filter for {@code index}, whose table holds the rows of {@code input} in order. */
    ObsoleteRowFilter(ObsoleteRows input, RowIndex index, OperatorContext context) {
        this.input = input;
        this.index = index;
        this.budget = context.getBudget();
        this.skipDistances = context.getRegistry().createColumn();
    }

    /** Returns the first match from {@code firstMatch} on that is not obsolete, or {@code NO_ROW}. */
    int findLiveMatch(int firstMatch) {
        int liveMatch = firstMatch;
        while (liveMatch != NO_ROW && input.isObsolete(liveMatch)) {
            budget.chargeSteps(1);
            liveMatch = getSuccessor(liveMatch);
        }
        for (int match = firstMatch; match != liveMatch; ) {
            int successor = getSuccessor(match);
            skipDistances.setValue(match, match - liveMatch);
            match = successor;
        }
        return liveMatch;
    }

    private int getSuccessor(int match) {
        int distance = skipDistances.getValue(match);
        return distance == 0 ? index.getNextMatch(match) : match - distance;
    }
}
