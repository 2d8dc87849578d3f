package io.ltq.engine.evaluation.expression;

import io.ltq.engine.evaluation.state.StepBudget;

/** A text that charges a step budget for each access of a matcher, and can abort the matcher. */
final class MeteredText implements CharSequence {
    private static final int ACCESSES_PER_CHARGE = 256;

    /** A step of the matcher takes several times as long as copying a character. */
    private static final int CHARACTERS_PER_ACCESS = 4;

    /** The length of a character class that {@link #CHARACTERS_PER_ACCESS} covers. */
    private static final int SHORT_CLASS_LENGTH = 32;

    /** Unwinds a matcher that has exceeded {@link #limitCost}. */
    static final class AccessLimitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AccessLimitException() {
            super(null, null, false, false);
        }
    }

    private final String text;
    private final StepBudget budget;
    private final int accessCost;
    private long accessCount;
    private long maxCost = Long.MAX_VALUE;

    /** The matcher tests the members of a character class one by one, so {@code classLength} raises the charge. */
    MeteredText(String text, StepBudget budget, int classLength) {
        this.text = text;
        this.budget = budget;
        this.accessCost = CHARACTERS_PER_ACCESS + Math.max(0, classLength - SHORT_CLASS_LENGTH) / 4;
    }

    /** Sets the limit on the character operations since the last {@link #resetCost}. */
    void limitCost(long characterCount) {
        maxCost = characterCount;
    }

    /** Returns the character operations since the last call. */
    long resetCost() {
        long cost = accessCount * accessCost;
        accessCount = 0;
        return cost;
    }

    @Override
    public int length() {
        countAccess();
        return text.length();
    }

    @Override
    public char charAt(int index) {
        countAccess();
        return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return text.substring(start, end);
    }

    @Override
    public String toString() {
        return text;
    }

    private void countAccess() {
        if (++accessCount % ACCESSES_PER_CHARGE == 0) {
            budget.chargeCharacters((long) ACCESSES_PER_CHARGE * accessCost);
            if (accessCount * accessCost > maxCost) {
                throw new AccessLimitException();
            }
        }
    }
}
