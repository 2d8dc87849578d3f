package io.ltq.cluster.peer;

import io.ltq.engine.spi.TimeSource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** The slots of one session's requests that wait for a reachable owner. Thread-safe. */
final class DeferredRequests {
    /** Requests of which the first has waited for {@code waitNanos}. */
    record Batch(IntList slots, long waitNanos) {}

    private final TimeSource time;
    private IntList slots = new IntArrayList();
    private long firstAddedNanos;

    DeferredRequests(TimeSource time) {
        this.time = time;
    }

    synchronized void addRequest(int slot) {
        if (slots.isEmpty()) {
            firstAddedNanos = time.getNanos();
        }
        slots.add(slot);
    }

    /** Removes and returns all requests, or null if there is none. */
    synchronized @Nullable Batch takeRequests() {
        if (slots.isEmpty()) {
            return null;
        }
        Batch batch = new Batch(slots, time.getNanos() - firstAddedNanos);
        slots = new IntArrayList();
        return batch;
    }
}
