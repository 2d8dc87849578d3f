package io.ltq.engine.evaluation.state;

/** State that a preview modifies and that must afterwards be as it was before. */
public interface Revertible {
    /** Remembers the current state. Operators are drained at this point, so most have nothing to remember. */
    default void saveCheckpoint() {}

    /** Returns to the last checkpoint and discards any work in progress. */
    void restoreCheckpoint();
}
