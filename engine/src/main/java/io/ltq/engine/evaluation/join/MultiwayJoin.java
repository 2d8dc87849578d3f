package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;
import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.Revertible;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An n-way symmetric hash join that stores no intermediate result.
 *
 * <p>It consumes one input row at a time and extends it, depth first, with the rows consumed earlier from the other
 * inputs. Each solution is therefore found exactly once, by the last of its rows to be consumed, in whichever order
 * the inputs are probed. The search keeps its stack in arrays, so that it can be suspended after any step.
 */
final class MultiwayJoin extends Operator implements Revertible {
    private final JoinInput[] inputs;
    private final ProbeRouter router;
    private final IntBinaryOperator supportMerger;
    private final boolean hasOuterValues;

    // The search stack. Level 0 is the consumed row, and each further level a probe with the next match to try.
    private final Probe[] probes;
    private final int[] nextMatches;
    private final int[] supports;
    private int level;
    /** Whether the partial solution at {@code level} still needs its next probe. */
    private boolean isProbePending;

    private int currentInput;
    /** The inputs before this index are known to have a row. */
    private int nonEmptyPrefixLength;

    MultiwayJoin(List<JoinInput> inputs, ProbeRouter router, OperatorContext context) {
        super(context);
        this.inputs = inputs.toArray(JoinInput[]::new);
        this.router = router;
        this.supportMerger = context.createSupportMerger();
        this.hasOuterValues = inputs.stream().anyMatch(input -> input.getOuterValues() != null);
        this.probes = new Probe[inputs.size()];
        this.nextMatches = new int[inputs.size()];
        this.supports = new int[inputs.size()];
    }

    @Override
    public boolean advanceRow() {
        if (hasOuterValues) {
            backtrackIfSolved();
        }
        while (true) {
            if (isProbePending) {
                if (!budget.tryStep()) {
                    return false;
                }
                pushNextProbe();
            } else if (level == 0) {
                JoinInput input = consumeRow();
                if (input == null) {
                    return false;
                }
                if (haveAllInputsRows() && joinRow(router.getEntry(input), input.getConsumedRowCount() - 1)) {
                    return true;
                }
            } else if (nextMatches[level] == NO_ROW) {
                level--;
            } else if (!budget.tryStep()) {
                return false;
            } else {
                int match = nextMatches[level];
                nextMatches[level] = probes[level].findNextMatch(match);
                if (joinRow(probes[level], match)) {
                    return true;
                }
            }
        }
    }

    @Override
    public void restoreCheckpoint() {
        level = 0;
        isProbePending = false;
        nonEmptyPrefixLength = 0;
    }

    /** Stops extending a partial solution whose outer values need no further solution. */
    private void backtrackIfSolved() {
        for (int index = 0; index < level; index++) {
            CombinationScan outerValues = probes[index].getInput().getOuterValues();
            if (outerValues != null && outerValues.isObsolete(outerValues.getRowIndex(row))) {
                level = index;
                isProbePending = false;
                return;
            }
        }
    }

    private @Nullable JoinInput consumeRow() {
        for (int attempt = 0; attempt < inputs.length; attempt++) {
            if (inputs[currentInput].consumeRow()) {
                return inputs[currentInput];
            }
            if (budget.isExhausted()) {
                break;
            }
            currentInput = currentInput + 1 == inputs.length ? 0 : currentInput + 1;
        }
        return null;
    }

    private boolean haveAllInputsRows() {
        while (nonEmptyPrefixLength < inputs.length && inputs[nonEmptyPrefixLength].getConsumedRowCount() > 0) {
            nonEmptyPrefixLength++;
        }
        return nonEmptyPrefixLength == inputs.length;
    }

    /** Adds a row of the probed input to the partial solution. Returns true if that completes it, else descends. */
    private boolean joinRow(Probe probe, int rowIndex) {
        probe.getInput().getTable().readRow(rowIndex, row);
        supports[level] = row[SUPPORT_SLOT];
        if (!Expression.testAll(probe.getConditions(), row, context.getExpressions())) {
            return false;
        }
        if (level == inputs.length - 1) {
            for (int index = 0; index < level; index++) {
                row[SUPPORT_SLOT] = supportMerger.applyAsInt(row[SUPPORT_SLOT], supports[index]);
            }
            return true;
        }
        probes[level] = probe;
        pushNextProbe();
        return false;
    }

    private void pushNextProbe() {
        Probe next = router.getChoiceAfter(probes[level]).chooseProbe(row, budget);
        isProbePending = next == null;
        if (next != null) {
            level++;
            probes[level] = next;
            nextMatches[level] = next.getFirstMatch();
        }
    }
}
