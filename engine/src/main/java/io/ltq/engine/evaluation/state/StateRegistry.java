package io.ltq.engine.evaluation.state;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Accounts for the memory of one evaluation's state, and saves and restores that state as a whole. */
public final class StateRegistry implements Revertible {
    private static final int MAX_ARRAY_LENGTH = 1 << 29;

    /** A longer array grows by a quarter, because its unused part counts toward the memory limit. */
    private static final int MAX_DOUBLED_LENGTH = 1 << 16;

    private final List<Revertible> members = new ArrayList<>();
    private long retainedBytes;

    /** Includes {@code member} in checkpoints. If one is active, restoring it must leave {@code member} empty. */
    public <T extends Revertible> T registerState(T member) {
        members.add(member);
        return member;
    }

    /** Returns an empty table that takes part in checkpoints. */
    public RowTable createTable(SlotSet slots) {
        return registerState(new RowTable(slots, this));
    }

    /** Returns an all-zero column that takes part in checkpoints. */
    public IntColumn createColumn() {
        return registerState(new IntColumn(this));
    }

    public void addRetainedBytes(long byteCount) {
        retainedBytes += byteCount;
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    @Override
    public void saveCheckpoint() {
        members.forEach(Revertible::saveCheckpoint);
    }

    @Override
    public void restoreCheckpoint() {
        members.forEach(Revertible::restoreCheckpoint);
    }

    /** Returns {@code array}, or a longer copy if it has fewer than {@code minimumLength} elements. */
    public int[] ensureLength(int[] array, int minimumLength) {
        return minimumLength <= array.length ? array : growArray(array, minimumLength);
    }

    private int[] growArray(int[] array, int minimumLength) {
        if (minimumLength > MAX_ARRAY_LENGTH) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "an intermediate result has more than " + MAX_ARRAY_LENGTH + " values");
        }
        int length = minimumLength <= MAX_DOUBLED_LENGTH
                ? Math.max(2 * minimumLength, 16)
                : minimumLength + minimumLength / 4;
        retainedBytes += (long) (length - array.length) * Integer.BYTES;
        return Arrays.copyOf(array, length);
    }
}
