package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.expression.TermOrder;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntComparators;
import java.util.List;

/** One condition of ORDER BY, whose value is in {@code slot}. */
public record SortKey(int slot, boolean isDescending) {
    /**
     * Returns a comparator of the rows of {@code table}, given by index: by the values of {@code keys}, then by their
     * terms, then by index.
     */
    public static IntComparator createComparator(List<SortKey> keys, RowTable table, TermOrder termOrder) {
        return createKeyComparator(keys, table, termOrder::compareValues)
                .thenComparing(createKeyComparator(keys, table, termOrder::compareSpellings))
                .thenComparing(IntComparators.NATURAL_COMPARATOR);
    }

    private static IntComparator createKeyComparator(List<SortKey> keys, RowTable table, IntComparator termOrder) {
        int[] columns = keys.stream().mapToInt(key -> table.getColumn(key.slot)).toArray();
        return (first, second) -> {
            for (int index = 0; index < columns.length; index++) {
                int order =
                        termOrder.compare(table.getCell(first, columns[index]), table.getCell(second, columns[index]));
                if (order != 0) {
                    return keys.get(index).isDescending ? -order : order;
                }
            }
            return 0;
        };
    }

    public static SlotSet collectSlots(List<SortKey> keys) {
        return SlotSet.of(keys.stream().mapToInt(SortKey::slot).toArray());
    }
}
