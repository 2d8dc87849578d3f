package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.state.SlotSet;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a group.
 *
 * @param argumentSlot the slot that holds the argument's value, or {@link #NO_ARGUMENT} for {@code COUNT(*)}
 * @param distinctSlots the slots in which rows must differ to count, or null without DISTINCT
 * @param separator the separator of GROUP_CONCAT
 */
public record Aggregate(
        Kind kind, int argumentSlot, @Nullable SlotSet distinctSlots, String separator, int resultSlot) {
    public static final int NO_ARGUMENT = -1;

    /** Named as in SPARQL. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        SAMPLE,
        GROUP_CONCAT
    }
}
