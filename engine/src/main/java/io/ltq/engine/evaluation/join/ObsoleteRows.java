package io.ltq.engine.evaluation.join;

/** An input of a join within an EXISTS whose earlier rows can cease to matter, so that probes may skip them. */
interface ObsoleteRows {
    /** Returns whether the row returned at {@code rowIndex} is obsolete. It stays so until a checkpoint is restored. */
    boolean isObsolete(int rowIndex);
}
