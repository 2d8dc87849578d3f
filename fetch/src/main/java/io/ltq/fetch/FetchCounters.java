package io.ltq.fetch;

import java.util.concurrent.atomic.AtomicLongArray;

/** The counters of one event loop. Only that loop calls {@link #addCount}, which therefore needs no atomic instruction. */
public final class FetchCounters {
    /** For each request that is sent, how long it waited for its pod's permit. */
    public final DurationHistogram permitWaits = new DurationHistogram();

    /** For each request that is sent, the time until its response ended or it failed. */
    public final DurationHistogram responseTimes = new DurationHistogram();

    private final AtomicLongArray counts = new AtomicLongArray(FetchCounter.values().length);

    public void addCount(FetchCounter counter, long amount) {
        counts.setRelease(counter.ordinal(), counts.getPlain(counter.ordinal()) + amount);
    }

    /** Increments {@link FetchCounter#DOCUMENTS_REQUESTED}, which must not be passed to {@link #addCount}. Thread-safe. */
    void addRequestedDocuments(int count) {
        counts.addAndGet(FetchCounter.DOCUMENTS_REQUESTED.ordinal(), count);
    }

    /** Thread-safe. */
    public long getCount(FetchCounter counter) {
        return counts.get(counter.ordinal());
    }
}
