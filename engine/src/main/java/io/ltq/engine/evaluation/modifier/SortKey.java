package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.expression.TermOrder;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.List;

/** One condition of ORDER BY, whose value is in {@code slot}. */
public record SortKey(int slot, boolean isDescending) {
    /** Returns a comparator of the rows of {@code table}, given by index: by {@code keys}, then by index. */
    public static IntComparator createComparator(List<SortKey> keys, RowTable table, TermOrder termOrder) {
        int[] columns = keys.stream().mapToInt(key -> table.getColumn(key.slot)).toArray();
        return (first, second) -> {
            for (int index = 0; index < columns.length; index++) {
                int order = termOrder.compareTerms(
                        table.getCell(first, columns[index]), table.getCell(second, columns[index]));
                if (order != 0) {
                    return keys.get(index).isDescending ? -order : order;
                }
            }
            return Integer.compare(first, second);
        };
    }

    public static SlotSet collectSlots(List<SortKey> keys) {
        return SlotSet.of(keys.stream().mapToInt(SortKey::slot).toArray());
    }
}
