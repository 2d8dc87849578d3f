package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;

import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.StepBudget;

/**
 * Skips, among the matches of an index over outer values, those whose EXISTS already has a solution. Path compression
 * keeps later lookups from visiting them again. Confined to the query's thread.
 */
final class SolvedRowFilter {
    private final CombinationScan scan;
    private final RowIndex index;
    private final StepBudget budget;

    /** Per solved row: the distance to an older match, or to {@code NO_ROW}, with only solved matches between; or 0. */
    private final IntColumn skipDistances;

    /** Creates a filter for {@code index}, whose table holds the rows of {@code scan} in order. */
    SolvedRowFilter(CombinationScan scan, RowIndex index, OperatorContext context) {
        this.scan = scan;
        this.index = index;
        this.budget = context.getBudget();
        this.skipDistances = context.getRegistry().createColumn();
    }

    /** Returns the first unsolved match from {@code firstMatch} on, or {@code NO_ROW}. */
    int findUnsolvedMatch(int firstMatch) {
        int unsolvedMatch = firstMatch;
        while (unsolvedMatch != NO_ROW && scan.isSolved(unsolvedMatch)) {
            budget.chargeSteps(1);
            unsolvedMatch = getSuccessor(unsolvedMatch);
        }
        for (int match = firstMatch; match != unsolvedMatch; ) {
            int successor = getSuccessor(match);
            skipDistances.setValue(match, match - unsolvedMatch);
            match = successor;
        }
        return unsolvedMatch;
    }

    private int getSuccessor(int match) {
        int distance = skipDistances.getValue(match);
        return distance == 0 ? index.getNextMatch(match) : match - distance;
    }
}
