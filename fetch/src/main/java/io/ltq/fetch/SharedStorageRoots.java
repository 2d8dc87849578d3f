package io.ltq.fetch;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The pod keys of the storage roots that this process or its peers have discovered, so that an origin's next owner need not
 * discover them again. Thread-safe.
 */
public final class SharedStorageRoots {
    /** Beyond this limit, only the origin's current owner keeps the oldest roots. */
    private static final int MAX_ROOT_COUNT = 50_000;

    private record Entry(String podKey, boolean isOwn) {}

    /** One peer's position. It yields the roots known at its creation, and then this process's new ones. */
    public final class Cursor {
        private final long initialSequenceNumber = lastSequenceNumber;
        private long sequenceNumber;

        private Cursor() {}

        /** Advances by at most {@code maxCount} roots, and passes those that the peer may lack to {@code consumer}. */
        public void exportRoots(int maxCount, Consumer<String> consumer) {
            synchronized (SharedStorageRoots.this) {
                for (int count = 0; count < maxCount; count++) {
                    Map.Entry<Long, Entry> next = entriesBySequenceNumber.higherEntry(sequenceNumber);
                    if (next == null) {
                        return;
                    }
                    sequenceNumber = next.getKey();
                    if (next.getValue().isOwn() || sequenceNumber <= initialSequenceNumber) {
                        consumer.accept(next.getValue().podKey());
                    }
                }
            }
        }
    }

    private final Set<String> podKeys = ConcurrentHashMap.newKeySet();
    private final NavigableMap<Long, Entry> entriesBySequenceNumber = new TreeMap<>();
    private long lastSequenceNumber;

    public void addOwnRoot(String podKey) {
        addEntry(new Entry(podKey, true));
    }

    public void addPeerRoot(String podKey) {
        addEntry(new Entry(podKey, false));
    }

    public boolean containsRoot(String podKey) {
        return podKeys.contains(podKey);
    }

    /** Returns a view, which may be iterated during changes. */
    Set<String> getRootKeys() {
        return Collections.unmodifiableSet(podKeys);
    }

    public synchronized Cursor createCursor() {
        return new Cursor();
    }

    private synchronized void addEntry(Entry entry) {
        if (podKeys.add(entry.podKey())) {
            entriesBySequenceNumber.put(++lastSequenceNumber, entry);
            if (podKeys.size() > MAX_ROOT_COUNT) {
                podKeys.remove(
                        entriesBySequenceNumber.pollFirstEntry().getValue().podKey());
            }
        }
    }
}
