package io.ltq.server.idempotency;

import io.ltq.engine.spi.TimeSource;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The bindings that one registrar holds. Thread-safe.
 *
 * <p>Invariant: the first binding of a key stays until it expires, is named as replaced, or is the oldest in a full table.
 */
final class BindingTable {
    private record Entry(KeyBinding binding, long expiresAtNanos) {
        /** Returns the binding with the lifetime that remains. */
        KeyBinding toBinding(long nowNanos) {
            return new KeyBinding(
                    binding.key(),
                    binding.queryId(),
                    binding.createdAtMillis(),
                    TimeUnit.NANOSECONDS.toMillis(expiresAtNanos - nowNanos));
        }

        boolean isExpired(long nowNanos) {
            return nowNanos - expiresAtNanos >= 0;
        }
    }

    private final int maxSize;
    private final TimeSource time;
    private final Map<UUID, Entry> entries = new LinkedHashMap<>();

    BindingTable(int maxSize, TimeSource time) {
        this.maxSize = maxSize;
        this.time = time;
    }

    /** Returns the key's binding if its query is not among {@code replacedIds}, else stores and returns {@code proposed}. */
    synchronized KeyBinding proposeBinding(KeyBinding proposed, Set<String> replacedIds) {
        long nowNanos = time.getNanos();
        Entry current = entries.get(proposed.key());
        if (current != null
                && !current.isExpired(nowNanos)
                && !replacedIds.contains(current.binding().queryId())) {
            return current.toBinding(nowNanos);
        }
        if (proposed.lifetimeMillis() > 0) {
            putBinding(proposed);
        }
        return proposed;
    }

    synchronized void putBinding(KeyBinding binding) {
        entries.remove(binding.key());
        entries.put(
                binding.key(),
                new Entry(binding, time.getNanos() + TimeUnit.MILLISECONDS.toNanos(binding.lifetimeMillis())));
        evictBindings();
    }

    /** Evicts the oldest bindings while they are expired or exceed the size. */
    synchronized void evictBindings() {
        long nowNanos = time.getNanos();
        Iterator<Entry> iterator = entries.values().iterator();
        while (iterator.hasNext() && (iterator.next().isExpired(nowNanos) || entries.size() > maxSize)) {
            iterator.remove();
        }
    }

    List<KeyBinding> listBindings() {
        List<Entry> snapshot;
        synchronized (this) {
            snapshot = List.copyOf(entries.values());
        }
        long nowNanos = time.getNanos();
        return snapshot.stream()
                .filter(entry -> !entry.isExpired(nowNanos))
                .map(entry -> entry.toBinding(nowNanos))
                .toList();
    }
}
