package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.dataset.PatternTable;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.StateRegistry;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The terms that the left input of a join has bound so far, in the slots that optional patterns share with it. They
 * only prioritize requests, so no result depends on them and they are not part of checkpoints.
 */
final class RequiredTerms {
    private static final int BYTES_PER_TERM = 8;

    private record SlotTerms(int slot, IntSet terms) {}

    private final Schema schema;
    private final @Nullable RequiredTerms inner;
    private final StateRegistry registry;
    private final List<SlotTerms> trackedSlots = new ArrayList<>();

    /** {@code inner} belongs to the left input if that is a join too. It sees a term before its own right side matches. */
    RequiredTerms(Schema schema, @Nullable RequiredTerms inner, StateRegistry registry) {
        this.schema = schema;
        this.inner = inner;
        this.registry = registry;
    }

    void shareWith(PatternTable optionalTable) {
        for (int slot : optionalTable.getPattern().getSlots().toArray()) {
            IntSet terms = trackSlot(slot);
            if (terms != null) {
                optionalTable.addRequiredTerms(terms);
            }
        }
    }

    void addRow(int[] row) {
        for (int index = 0; index < trackedSlots.size(); index++) {
            SlotTerms tracked = trackedSlots.get(index);
            if (tracked.terms().add(row[tracked.slot()])) {
                registry.addRetainedBytes(BYTES_PER_TERM);
            }
        }
    }

    /** Returns null if the slot may be unbound, or its terms are not all known before the document set is closed. */
    private @Nullable IntSet trackSlot(int slot) {
        if (!schema.boundSlots().contains(slot)) {
            return null;
        }
        if (schema.emission() != Emission.STREAMING) {
            return inner == null ? null : inner.trackSlot(slot);
        }
        for (SlotTerms tracked : trackedSlots) {
            if (tracked.slot() == slot) {
                return tracked.terms();
            }
        }
        IntSet terms = new IntOpenHashSet();
        trackedSlots.add(new SlotTerms(slot, terms));
        return terms;
    }
}
