package io.ltq.engine.evaluation.state;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An immutable set of slots. */
public final class SlotSet {
    public static final SlotSet EMPTY = of();

    private final BitSet bits;

    private SlotSet(BitSet bits) {
        this.bits = bits;
    }

    public static SlotSet of(int... slots) {
        BitSet bits = new BitSet();
        for (int slot : slots) {
            bits.set(slot);
        }
        return new SlotSet(bits);
    }

    public SlotSet union(SlotSet other) {
        return modifyCopy(copy -> copy.or(other.bits));
    }

    public SlotSet intersection(SlotSet other) {
        return modifyCopy(copy -> copy.and(other.bits));
    }

    public SlotSet difference(SlotSet other) {
        return modifyCopy(copy -> copy.andNot(other.bits));
    }

    public boolean contains(int slot) {
        return bits.get(slot);
    }

    public boolean containsAll(SlotSet other) {
        return other.difference(this).isEmpty();
    }

    public boolean intersects(SlotSet other) {
        return bits.intersects(other.bits);
    }

    public boolean isEmpty() {
        return bits.isEmpty();
    }

    public int size() {
        return bits.cardinality();
    }

    /** Returns the slots in ascending order. */
    public int[] toArray() {
        int[] slots = new int[size()];
        int slot = -1;
        for (int index = 0; index < slots.length; index++) {
            slot = bits.nextSetBit(slot + 1);
            slots[index] = slot;
        }
        return slots;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SlotSet set && bits.equals(set.bits);
    }

    @Override
    public int hashCode() {
        return bits.hashCode();
    }

    private SlotSet modifyCopy(Consumer<BitSet> modification) {
        BitSet copy = new BitSet();
        copy.or(bits);
        modification.accept(copy);
        return new SlotSet(copy);
    }
}
