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
    // The bounds of the limit on the excess, which grows with the longest term that the slice has read.
    public static final long MIN_EXCESS_LIMIT = 64_000_000;
    private static final long MAX_EXCESS_LIMIT = 512_000_000;
    private static final long EXCESS_PER_TERM_CHARACTER = 256;

    private long remainingSteps;
    private long excessCharacters;
    private long excessLimit = MIN_EXCESS_LIMIT;

    /** The characters of this slice that do not count toward the limit. At most {@link #MIN_EXCESS_LIMIT}. */
    private long exemptCharacters;

    /** The characters that are charged but make no whole step yet. */
    private long fractionalCharacters;

    /** The steps of the earlier slices, plus those that the current one started with. */
    private long grantedSteps;

    public void startSlice(int stepCount) {
        long spentSteps = getSpentSteps();
        remainingSteps = Math.max(1, Math.min(stepCount, MAX_SLICE_STEPS));
        grantedSteps = spentSteps + remainingSteps;
        excessCharacters = 0;
        exemptCharacters = 0;
        excessLimit = MIN_EXCESS_LIMIT;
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

    /** Charges for reading a term, and allows the work on it in proportion to its length. */
    public void chargeTerm(int characterCount) {
        excessLimit = Math.max(
                excessLimit, Math.min(MAX_EXCESS_LIMIT, MIN_EXCESS_LIMIT + EXCESS_PER_TERM_CHARACTER * characterCount));
        chargeCharacters(characterCount);
    }

    /** Exempts an abandoned attempt from the limit, which leaves the limit to the next attempt. Its steps stay spent. */
    public void exemptCharacters(long characterCount) {
        exemptCharacters = Math.min(MIN_EXCESS_LIMIT, exemptCharacters + characterCount);
    }

    /**
     * Charges for characters that an expression reads or writes.
     *
     * @throws LtqException if the expressions of one row have exceeded the limit
     */
    public void chargeCharacters(long characterCount) {
        fractionalCharacters += characterCount;
        remainingSteps -= fractionalCharacters / CHARACTERS_PER_STEP;
        fractionalCharacters %= CHARACTERS_PER_STEP;
        if (isExhausted()) {
            excessCharacters += characterCount;
            if (excessCharacters - exemptCharacters > excessLimit) {
                throw new LtqException(
                        ErrorCode.CPU_LIMIT_EXCEEDED,
                        "string functions and regular expressions took more than " + excessLimit
                                + " character operations for one solution");
            }
        }
    }
}
