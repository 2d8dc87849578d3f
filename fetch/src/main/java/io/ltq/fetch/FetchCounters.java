package io.ltq.fetch;

import java.util.concurrent.atomic.AtomicLongArray;

/** The counters of one event loop. Only that loop writes them, so an increment needs no atomic instruction. */
public final class FetchCounters {
    private final AtomicLongArray counts = new AtomicLongArray(FetchCounter.values().length);

    public void addCount(FetchCounter counter, long amount) {
        counts.setRelease(counter.ordinal(), counts.getPlain(counter.ordinal()) + amount);
    }

    /** Thread-safe. */
    public long getCount(FetchCounter counter) {
        return counts.get(counter.ordinal());
    }
}
