package io.ltq.engine.evaluation.state;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append-only sequence of rows in one array. It stores a fixed set of slots of each row, and the row's support. */
public final class RowTable implements Revertible {
    /** The index of no row. */
    public static final int NO_ROW = -1;

    private final StateRegistry registry;
    private final SlotSet slots;
    private final int[] slotOfColumn;
    private final List<RowIndex> indexes = new ArrayList<>(2);
    private final @Nullable ColumnFilter[] filtersByColumn;
    private @Nullable RowIndex uniqueIndex;
    private int[] cells = {};
    private int rowCount;
    private int checkpointRowCount;

    public RowTable(SlotSet slots, StateRegistry registry) {
        this.registry = registry;
        this.slots = slots;
        this.slotOfColumn = slots.union(SlotSet.of(SUPPORT_SLOT)).toArray();
        this.filtersByColumn = new ColumnFilter[slotOfColumn.length];
    }

    public SlotSet getSlots() {
        return slots;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Appends {@code row} and returns its index. */
    public int addRow(int[] row) {
        int start = rowCount * slotOfColumn.length;
        if (start + slotOfColumn.length > cells.length) {
            cells = registry.ensureLength(cells, start + slotOfColumn.length);
        }
        for (int column = 0; column < slotOfColumn.length; column++) {
            cells[start + column] = row[slotOfColumn[column]];
        }
        return rowCount++;
    }

    /**
     * Returns the index of the row with the same terms as {@code row}, which is appended if there is none. A table is
     * filled either through this method or through {@link #addRow}, never both.
     */
    public int internRow(int[] row) {
        if (uniqueIndex == null) {
            uniqueIndex = createIndex(slots);
        }
        return uniqueIndex.internRow(row);
    }

    /** Interns {@code row} and returns whether it was new. */
    public boolean addRowIfAbsent(int[] row) {
        int nextRowIndex = rowCount;
        return internRow(row) == nextRowIndex;
    }

    /** Returns the index of the interned row with the same terms as {@code row}, or {@link #NO_ROW}. */
    public int findInternedRow(int[] row) {
        if (uniqueIndex == null) {
            return NO_ROW;
        }
        uniqueIndex.extendTo(rowCount);
        return uniqueIndex.findMatch(row);
    }

    /** Replaces the support of the newest row. */
    public void setLastSupport(int support) {
        cells[(rowCount - 1) * slotOfColumn.length] = support;
    }

    /** Removes all rows but the first {@code remainingRowCount}. */
    public void truncateTo(int remainingRowCount) {
        for (RowIndex index : indexes) {
            index.truncateTo(remainingRowCount);
        }
        rowCount = remainingRowCount;
    }

    /** Copies this table's slots and the support into {@code row}; its other slots keep their values. */
    public void readRow(int rowIndex, int[] row) {
        int start = rowIndex * slotOfColumn.length;
        for (int column = 0; column < slotOfColumn.length; column++) {
            row[slotOfColumn[column]] = cells[start + column];
        }
    }

    /** Returns a new index on {@code keySlots} that covers no row yet. */
    public RowIndex createIndex(SlotSet keySlots) {
        RowIndex index = new RowIndex(this, keySlots.toArray(), registry);
        indexes.add(index);
        return index;
    }

    /** Returns the column that stores {@code slot}, for {@link #getCell}. */
    public int getColumn(int slot) {
        return Arrays.binarySearch(slotOfColumn, slot);
    }

    public int getCell(int rowIndex, int column) {
        return cells[rowIndex * slotOfColumn.length + column];
    }

    /** Returns the one filter of {@code column}, which all indexes of this table share. */
    ColumnFilter getColumnFilter(int column) {
        ColumnFilter filter = filtersByColumn[column];
        if (filter == null) {
            filter = new ColumnFilter(this, column, registry);
            filtersByColumn[column] = filter;
        }
        return filter;
    }

    @Override
    public void saveCheckpoint() {
        checkpointRowCount = rowCount;
    }

    @Override
    public void restoreCheckpoint() {
        truncateTo(checkpointRowCount);
    }
}
