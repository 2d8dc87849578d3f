package io.ltq.engine.evaluation.modifier;

/** The state of one aggregate for all groups. It takes part in checkpoints. */
interface GroupAccumulator {
    void addRow(int groupIndex, int[] row);

    /** Returns the term id of the group's result, or {@code NONE} if it is an error. */
    int computeResult(int groupIndex);
}
