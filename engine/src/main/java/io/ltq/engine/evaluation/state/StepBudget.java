package io.ltq.engine.evaluation.state;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;

/**
 * The work that the current slice may still do. Work that cannot be suspended, such as evaluating an expression, is
 * charged even if it exceeds the budget; a limit on that excess bounds how long one row can occupy the thread.
 */
public final class StepBudget {
    private static final int CHARACTERS_PER_STEP = 64;
    private static final int MAX_SLICE_STEPS = 100_000;
    private static final long MAX_EXCESS_CHARACTERS = 64_000_000;

    private long remainingSteps;
    private long excessCharacters;

    /** The steps of the earlier slices, plus those that the current one started with. */
    private long grantedSteps;

    public void startSlice(int stepCount) {
        long spentSteps = getSpentSteps();
        remainingSteps = Math.max(1, Math.min(stepCount, MAX_SLICE_STEPS));
        grantedSteps = spentSteps + remainingSteps;
        excessCharacters = 0;
    }

    /** Returns the steps of all slices so far. */
    public long getSpentSteps() {
        return grantedSteps - remainingSteps;
    }

    public boolean isExhausted() {
        return remainingSteps <= 0;
    }

    /** Takes one step, unless the budget is exhausted. */
    public boolean tryStep() {
        if (isExhausted()) {
            return false;
        }
        remainingSteps--;
        return true;
    }

    public void chargeSteps(int stepCount) {
        remainingSteps -= stepCount;
    }

    /**
     * Charges for characters that an expression reads or writes.
     *
     * @throws LtqException if the expressions of one row have exceeded the limit
     */
    public void chargeCharacters(long characterCount) {
        remainingSteps -= characterCount / CHARACTERS_PER_STEP;
        if (isExhausted()) {
            excessCharacters += characterCount;
            if (excessCharacters > MAX_EXCESS_CHARACTERS) {
                throw new LtqException(
                        ErrorCode.CPU_LIMIT_EXCEEDED,
                        "string functions and regular expressions took more than " + MAX_EXCESS_CHARACTERS
                                + " character operations for one solution");
            }
        }
    }
}
