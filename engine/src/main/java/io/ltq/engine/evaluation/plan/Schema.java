package io.ltq.engine.evaluation.plan;

import io.ltq.engine.evaluation.state.SlotSet;

/**
 * What is known about a plan node's rows before evaluation.
 *
 * @param slots the slots that a row may bind
 * @param boundSlots the slots that every row binds
 */
public record Schema(SlotSet slots, SlotSet boundSlots, Emission emission) {
    /** Returns the schema of streaming rows that all bind {@code slots}. */
    public static Schema ofBound(SlotSet slots) {
        return new Schema(slots, slots, Emission.STREAMING);
    }

    public Schema joinWith(Schema other) {
        return new Schema(
                slots.union(other.slots), boundSlots.union(other.boundSlots), emission.joinWith(other.emission));
    }

    public Schema unionWith(Schema other) {
        return new Schema(
                slots.union(other.slots),
                boundSlots.intersection(other.boundSlots),
                emission.unionWith(other.emission));
    }

    public Schema projectTo(SlotSet projected) {
        return new Schema(slots.intersection(projected), boundSlots.intersection(projected), emission);
    }

    public Schema withOptionalSlots(SlotSet optionalSlots) {
        return new Schema(slots.union(optionalSlots), boundSlots, emission);
    }

    /** Returns this schema with rows produced no earlier than {@code earliest}. */
    public Schema delayTo(Emission earliest) {
        return new Schema(slots, boundSlots, emission.joinWith(earliest));
    }

    /** Returns whether merging a row of this schema with one of {@code other} leaves {@code readSlots} unchanged. */
    public boolean determinesSlots(SlotSet readSlots, Schema other) {
        return boundSlots.containsAll(readSlots.intersection(other.slots));
    }
}
