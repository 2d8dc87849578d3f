package io.ltq.server.auth;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open lookups by evicting the oldest. Refusing the newest would let lookups that never get a response
 * exclude all others. Thread-safe; no method blocks.
 */
final class LookupSlots {
    private static final class Slot {
        final CompletableFuture<Void> eviction = new CompletableFuture<>();
    }

    private final int capacity;

    /** In the order of their lookups' starts. */
    private final Set<Slot> slots = new LinkedHashSet<>();

    LookupSlots(int capacity) {
        this.capacity = capacity;
    }

    /** {@code lookup} must not throw, and must end once the future that it is given has completed. */
    <T> CompletableFuture<T> runLookup(Function<CompletableFuture<Void>, CompletableFuture<T>> lookup) {
        Slot slot = new Slot();
        Slot oldest = acquireSlot(slot);
        if (oldest != null) {
            oldest.eviction.complete(null);
        }
        return lookup.apply(slot.eviction).whenComplete((value, failure) -> releaseSlot(slot));
    }

    /** Returns the slot to evict, or null if the capacity suffices. */
    private synchronized @Nullable Slot acquireSlot(Slot slot) {
        slots.add(slot);
        if (slots.size() <= capacity) {
            return null;
        }
        Slot oldest = slots.iterator().next();
        slots.remove(oldest);
        return oldest;
    }

    private synchronized void releaseSlot(Slot slot) {
        slots.remove(slot);
    }
}
