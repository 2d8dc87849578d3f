package io.ltq.server.idempotency;

import io.ltq.engine.spi.TimeSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The bindings that one registrar holds. Thread-safe.
 *
 * <p>A key has several if registrars disagreed, because only the queries' logs tell which of them is valid. Invariant: a
 * binding stays until it expires, is removed by name, or its key is the oldest in a full table.
 */
final class BindingTable {
    /** A part of the table, which continues after {@code endPosition} unless it {@code isLast}. */
    record Page(List<KeyBinding> bindings, long endPosition, boolean isLast) {}

    private record Entry(KeyBinding binding, long expiresAtNanos) {
        /** Returns the binding with the lifetime that remains. */
        KeyBinding toBinding(long nowNanos) {
            return binding.withLifetime(TimeUnit.NANOSECONDS.toMillis(expiresAtNanos - nowNanos));
        }
    }

    /** The entries of {@code key}. {@code position} ascends in the table's order. */
    private record Row(UUID key, long position, List<Entry> entries) {
        List<KeyBinding> listBindings(long nowNanos) {
            return entries.stream()
                    .map(entry -> entry.toBinding(nowNanos))
                    .filter(binding -> binding.lifetimeMillis() > 0)
                    .toList();
        }
    }

    private final int maxSize;
    private final TimeSource time;
    private final Map<UUID, Row> rows = new LinkedHashMap<>();
    private long lastPosition;

    BindingTable(int maxSize, TimeSource time) {
        this.maxSize = maxSize;
        this.time = time;
    }

    synchronized List<KeyBinding> listBindings(UUID key) {
        Row row = rows.get(key);
        return row == null ? List.of() : row.listBindings(time.getNanos());
    }

    /** Adds {@code binding}, or removes it if it has no lifetime, and returns whether the table has changed. */
    synchronized boolean applyBinding(KeyBinding binding) {
        long nowNanos = time.getNanos();
        Row row = rows.get(binding.key());
        List<Entry> entries = new ArrayList<>(row == null ? List.of() : row.entries());
        entries.removeIf(entry -> entry.toBinding(nowNanos).lifetimeMillis() <= 0);
        boolean wasPresent = entries.removeIf(entry -> entry.binding().queryId().equals(binding.queryId()));
        boolean isAddition = binding.lifetimeMillis() > 0;
        if (wasPresent == isAddition) {
            return false;
        }
        if (isAddition) {
            entries.add(new Entry(binding, nowNanos + TimeUnit.MILLISECONDS.toNanos(binding.lifetimeMillis())));
        }
        rows.remove(binding.key());
        rows.put(binding.key(), new Row(binding.key(), ++lastPosition, List.copyOf(entries)));
        evictBindings();
        return true;
    }

    /** Evicts the oldest keys while they are expired or exceed the size. */
    synchronized void evictBindings() {
        long nowNanos = time.getNanos();
        Iterator<Row> iterator = rows.values().iterator();
        while (iterator.hasNext() && (iterator.next().listBindings(nowNanos).isEmpty() || rows.size() > maxSize)) {
            iterator.remove();
        }
    }

    /** Returns about {@code pageSize} bindings after {@code position}, of the keys that {@code filter} accepts. */
    Page readPage(long position, int pageSize, Predicate<UUID> filter) {
        List<Row> snapshot;
        synchronized (this) {
            snapshot = new ArrayList<>(rows.values());
        }
        long nowNanos = time.getNanos();
        List<KeyBinding> bindings = new ArrayList<>();
        for (Row row : snapshot) {
            if (row.position() > position && filter.test(row.key())) {
                bindings.addAll(row.listBindings(nowNanos));
                if (bindings.size() >= pageSize) {
                    return new Page(bindings, row.position(), false);
                }
            }
        }
        return new Page(bindings, position, true);
    }
}
