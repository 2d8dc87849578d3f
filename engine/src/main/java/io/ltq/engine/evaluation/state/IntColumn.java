package io.ltq.engine.evaluation.state;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;

/** A mutable integer for each row of some table, 0 until it is set. A checkpoint copies the values on the first write. */
public final class IntColumn implements Revertible {
    private final StateRegistry registry;
    private int[] values = {};
    private int[] checkpointValues = values;
    private boolean isSharedWithCheckpoint;

    public IntColumn(StateRegistry registry) {
        this.registry = registry;
    }

    public int getValue(int rowIndex) {
        return rowIndex < values.length ? values[rowIndex] : 0;
    }

    public void setValue(int rowIndex, int value) {
        if (isSharedWithCheckpoint) {
            values = values.clone();
            isSharedWithCheckpoint = false;
        }
        values = registry.ensureLength(values, rowIndex + 1);
        values[rowIndex] = value;
    }

    /** Adds one to the value and returns the result. */
    public int incrementValue(int rowIndex) {
        int value = getValue(rowIndex);
        if (value == Integer.MAX_VALUE) {
            throw new LtqException(ErrorCode.CPU_LIMIT_EXCEEDED, "a group has more than " + value + " solutions");
        }
        setValue(rowIndex, value + 1);
        return value + 1;
    }

    @Override
    public void saveCheckpoint() {
        checkpointValues = values;
        isSharedWithCheckpoint = true;
    }

    @Override
    public void restoreCheckpoint() {
        registry.addRetainedBytes((long) (checkpointValues.length - values.length) * Integer.BYTES);
        values = checkpointValues;
        isSharedWithCheckpoint = false;
    }
}
