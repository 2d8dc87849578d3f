package io.ltq.server.idempotency;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.ltq.engine.spi.TimeSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The bindings that one registrar holds. Thread-safe.
 *
 * <p>A key has several if registrars disagreed, because only the queries' logs tell which of them is valid. Invariant: a
 * proof's binding stays until it expires, and a key's until it is removed by name. None is evicted.
 */
final class BindingTable {
    /** A user may have this many bindings for each free slot, so that one user can fill eight ninths of the table. */
    private static final long USER_BINDINGS_PER_FREE_SLOT = 8;

    /** A part of the table, which continues after {@code endPosition} unless it {@code isLast}. */
    record Page(List<KeyBinding> bindings, long endPosition, boolean isLast) {}

    private record Entry(KeyBinding binding, long expiresAtNanos) {
        /** Returns the binding with the lifetime that remains, which for a key is positive until its removal. */
        KeyBinding toBinding(long nowNanos) {
            long remainingMillis = TimeUnit.NANOSECONDS.toMillis(expiresAtNanos - nowNanos);
            return binding.withLifetime(binding.isProof() ? remainingMillis : Math.max(1, remainingMillis));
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

    /** Also has the entries that were removed early. They take memory, and so stay charged, until they expire. */
    private final Queue<Entry> expiryQueue =
            new PriorityQueue<>((left, right) -> Long.signum(left.expiresAtNanos() - right.expiresAtNanos()));

    private final Multiset<Long> queuedUserHashes = HashMultiset.create();
    private long lastPosition;

    BindingTable(int maxSize, TimeSource time) {
        this.maxSize = maxSize;
        this.time = time;
    }

    synchronized List<KeyBinding> listBindings(UUID key) {
        Row row = rows.get(key);
        return row == null ? List.of() : row.listBindings(time.getNanos());
    }

    /** Returns whether the user may add a binding. The fuller the table, the fewer bindings a user may have. */
    synchronized boolean hasCapacity(long userHash) {
        return queuedUserHashes.count(userHash) < USER_BINDINGS_PER_FREE_SLOT * (maxSize - expiryQueue.size());
    }

    synchronized boolean isFull() {
        return expiryQueue.size() >= maxSize;
    }

    /** Adds {@code binding}, or removes it if it has no lifetime, and returns whether the table has changed. */
    synchronized boolean applyBinding(KeyBinding binding) {
        boolean isAddition = binding.lifetimeMillis() > 0;
        if ((findEntry(binding) != null) == isAddition) {
            return false;
        }
        replaceEntry(binding);
        return true;
    }

    /** Gives a stored binding the lifetime of {@code binding}, and returns false if there is none. */
    synchronized boolean renewBinding(KeyBinding binding) {
        boolean isStored = findEntry(binding) != null;
        if (isStored) {
            replaceEntry(binding);
        }
        return isStored;
    }

    /**
     * Removes the proofs that had expired at {@code nowNanos}, and returns such keys. The caller must renew or remove each.
     * The lock is taken per binding, so that votes do not wait.
     */
    List<KeyBinding> pollExpiredKeys(long nowNanos) {
        List<KeyBinding> expiredKeys = new ArrayList<>();
        while (true) {
            synchronized (this) {
                Entry entry = expiryQueue.peek();
                if (entry == null || entry.expiresAtNanos() - nowNanos > 0) {
                    return expiredKeys;
                }
                KeyBinding binding = expiryQueue.remove().binding();
                queuedUserHashes.remove(binding.userHash());
                if (!entry.equals(findEntry(binding))) {
                    continue;
                }
                if (binding.isProof()) {
                    replaceEntry(binding.withLifetime(0));
                } else {
                    expiredKeys.add(binding);
                }
            }
        }
    }

    private @Nullable Entry findEntry(KeyBinding binding) {
        return listEntries(binding.key()).stream()
                .filter(entry -> entry.binding().queryId().equals(binding.queryId()))
                .findFirst()
                .orElse(null);
    }

    private List<Entry> listEntries(UUID key) {
        Row row = rows.get(key);
        return row == null ? List.of() : row.entries();
    }

    private void replaceEntry(KeyBinding binding) {
        List<Entry> entries = new ArrayList<>(listEntries(binding.key()));
        entries.removeIf(entry -> entry.binding().queryId().equals(binding.queryId()));
        if (binding.lifetimeMillis() > 0) {
            Entry entry = new Entry(binding, time.getNanos() + TimeUnit.MILLISECONDS.toNanos(binding.lifetimeMillis()));
            entries.add(entry);
            expiryQueue.add(entry);
            queuedUserHashes.add(binding.userHash());
        }
        rows.remove(binding.key());
        if (!entries.isEmpty()) {
            rows.put(binding.key(), new Row(binding.key(), ++lastPosition, List.copyOf(entries)));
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
