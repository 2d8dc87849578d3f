package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.plan.ProbeOrder;
import io.ltq.engine.evaluation.state.StepBudget;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next probe for the partial solutions that cover one set of inputs.
 *
 * <p>The probe with the lowest observed fan-out is looked up first, and taken if it does not multiply the row. If it
 * does, the others are looked up too and the one with the fewest matches is taken. Averages thus keep the usual row at
 * one lookup, and exact counts protect against skewed keys, which averages hide.
 */
final class ProbeChoice {
    private static final int ROWS_PER_REORDERING = 32;

    private final Probe[] candidates;
    private final boolean isAdaptive;
    private Probe preferred;
    private int rowCount;

    /** Creates a choice among {@code candidates}, of which the first is the best as judged without data. */
    ProbeChoice(Probe[] candidates, ProbeOrder order) {
        this.candidates = candidates;
        this.isAdaptive = order == ProbeOrder.ADAPTIVE && candidates.length > 1;
        this.preferred = candidates[0];
    }

    /** Returns the probe to take for {@code row}, with its matches looked up, or null if the call must be repeated. */
    @Nullable
    Probe chooseProbe(int[] row, StepBudget budget) {
        if (isAdaptive && ++rowCount % ROWS_PER_REORDERING == 0) {
            updatePreferredProbe();
        }
        Probe best = preferred;
        int bestCount = best.findMatches(row, budget);
        for (int index = 0; isAdaptive && bestCount > 1 && index < candidates.length; index++) {
            Probe candidate = candidates[index];
            // A small cross product would still multiply the work of the keyed probe that it only postpones.
            boolean isEligible = candidate.hasKey()
                    || !preferred.hasKey()
                    || candidate.getInput().getConsumedRowCount() == 1;
            if (candidate != preferred && isEligible) {
                int count = candidate.findMatches(row, budget);
                if (count < bestCount) {
                    best = candidate;
                    bestCount = count;
                }
            }
        }
        return bestCount == Probe.INCOMPLETE ? null : best;
    }

    Probe getPreferredProbe() {
        return preferred;
    }

    private void updatePreferredProbe() {
        for (Probe candidate : candidates) {
            if (candidate.hasKey() && candidate.estimateFanOut() < preferred.estimateFanOut()) {
                preferred = candidate;
            }
        }
    }
}
