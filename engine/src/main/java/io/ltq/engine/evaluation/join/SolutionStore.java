package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.evaluation.state.StepBudget;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One side of a binary join. An unbound variable is compatible with every term, so no single hash key fits all rows.
 * Rows are partitioned by which shared slots they bind, and a probe uses, in each partition, an index on the slots
 * that both it and the partition bind. Only the first 64 shared slots are considered; the join checks the rest.
 */
final class SolutionStore {
    /** The rows that bind {@code sharedSlots[i]} exactly if bit i of {@code boundMask} is set. */
    private record Partition(
            long boundMask, RowTable table, IntColumn marks, Long2ObjectOpenHashMap<RowIndex> indexes) {}

    private static final int BYTES_PER_EMPTY_STRUCTURE = 500;

    private final SlotSet slots;
    private final int[] sharedSlots;
    private final StateRegistry registry;
    private final StepBudget budget;
    private final List<Partition> partitions = new ArrayList<>();
    private final Long2ObjectOpenHashMap<Partition> partitionByMask = new Long2ObjectOpenHashMap<>(2);
    private final int[] candidate;

    // The row most recently added or returned as a candidate.
    private @Nullable Partition currentPartition;
    private int currentRowIndex;

    private int[] probeRow = {};
    private int probedPartitionCount;
    private @Nullable RowIndex probedIndex;
    private int nextCandidate = NO_ROW;

    private int unmarkedPartitionIndex;
    private int unmarkedRowIndex;

    SolutionStore(SlotSet slots, SlotSet sharedSlots, OperatorContext context) {
        this.slots = slots;
        this.sharedSlots = Arrays.copyOf(sharedSlots.toArray(), Math.min(sharedSlots.size(), Long.SIZE));
        this.registry = context.getRegistry();
        this.budget = context.getBudget();
        this.candidate = context.createRow();
    }

    void addRow(int[] row) {
        currentPartition = getPartition(row);
        currentRowIndex = currentPartition.table().addRow(row);
    }

    boolean addRowIfAbsent(int[] row) {
        return getPartition(row).table().addRowIfAbsent(row);
    }

    /** Begins to list the rows that may be compatible with {@code row}, which must not change meanwhile. */
    SolutionStore startProbe(int[] row) {
        probeRow = row;
        probedPartitionCount = 0;
        nextCandidate = NO_ROW;
        return this;
    }

    /** Loads the probe's next row into {@link #getCandidate}; false if there is none or the budget is exhausted. */
    boolean advanceCandidate() {
        while (nextCandidate == NO_ROW) {
            if (probedPartitionCount == partitions.size() || !budget.tryStep()) {
                return false;
            }
            probePartition(partitions.get(probedPartitionCount++));
        }
        if (!budget.tryStep()) {
            return false;
        }
        currentRowIndex = nextCandidate;
        nextCandidate = Objects.requireNonNull(probedIndex).getNextMatch(currentRowIndex);
        Objects.requireNonNull(currentPartition).table().readRow(currentRowIndex, candidate);
        return true;
    }

    int[] getCandidate() {
        return candidate;
    }

    /** Marks the row most recently added or returned as a candidate. */
    void markCurrentRow() {
        Objects.requireNonNull(currentPartition).marks().setValue(currentRowIndex, 1);
    }

    /** Loads the next unmarked row into {@code row}; false if there is none or the budget is exhausted. */
    boolean advanceUnmarkedRow(int[] row) {
        while (unmarkedPartitionIndex < partitions.size() && budget.tryStep()) {
            Partition partition = partitions.get(unmarkedPartitionIndex);
            int rowIndex = unmarkedRowIndex++;
            if (rowIndex == partition.table().getRowCount()) {
                unmarkedPartitionIndex++;
                unmarkedRowIndex = 0;
            } else if (partition.marks().getValue(rowIndex) == 0) {
                Arrays.fill(row, NONE);
                partition.table().readRow(rowIndex, row);
                return true;
            }
        }
        return false;
    }

    void rewindUnmarkedRows() {
        unmarkedPartitionIndex = 0;
        unmarkedRowIndex = 0;
    }

    private void probePartition(Partition partition) {
        long keyMask = partition.boundMask() & computeBoundMask(probeRow);
        RowIndex index = partition.indexes().get(keyMask);
        if (index == null) {
            index = partition.table().createIndex(selectSharedSlots(keyMask));
            partition.indexes().put(keyMask, index);
            registry.addRetainedBytes(BYTES_PER_EMPTY_STRUCTURE);
        }
        budget.chargeSteps(index.extendTo(partition.table().getRowCount()));
        currentPartition = partition;
        probedIndex = index;
        nextCandidate = index.findMatch(probeRow);
    }

    private Partition getPartition(int[] row) {
        long mask = computeBoundMask(row);
        Partition partition = partitionByMask.get(mask);
        if (partition == null) {
            partition = new Partition(
                    mask, registry.createTable(slots), registry.createColumn(), new Long2ObjectOpenHashMap<>(2));
            partitions.add(partition);
            partitionByMask.put(mask, partition);
            registry.addRetainedBytes(BYTES_PER_EMPTY_STRUCTURE);
        }
        return partition;
    }

    private long computeBoundMask(int[] row) {
        long mask = 0;
        for (int bit = 0; bit < sharedSlots.length; bit++) {
            mask |= row[sharedSlots[bit]] == NONE ? 0 : 1L << bit;
        }
        return mask;
    }

    private SlotSet selectSharedSlots(long mask) {
        return SlotSet.of(IntStream.range(0, sharedSlots.length)
                .filter(bit -> (mask & (1L << bit)) != 0)
                .map(bit -> sharedSlots[bit])
                .toArray());
    }
}
