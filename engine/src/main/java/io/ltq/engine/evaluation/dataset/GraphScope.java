package io.ltq.engine.evaluation.dataset;

import io.ltq.engine.evaluation.state.SlotSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The documents that a pattern is matched against.
 *
 * @param slot the slot that receives the document's URL, or {@link #MERGED} if the documents form one graph
 * @param documentUrls the only documents that count, or null for all
 */
public record GraphScope(int slot, @Nullable Set<String> documentUrls) {
    public static final int MERGED = -1;

    public SlotSet getSlots() {
        return slot == MERGED ? SlotSet.EMPTY : SlotSet.of(slot);
    }
}
