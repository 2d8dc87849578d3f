package io.ltq.engine.execution;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Live counters of one engine, for admission and metrics. Queries update them after each slice. Thread-safe. */
public final class EngineStatistics {
    final AtomicInteger runningQueryCount = new AtomicInteger();
    final AtomicLong retainedBytes = new AtomicLong();
    final LongAdder documentsRead = new LongAdder();
    final LongAdder documentsPending = new LongAdder();
    final LongAdder cpuNanos = new LongAdder();

    EngineStatistics() {}

    public int getRunningQueryCount() {
        return runningQueryCount.get();
    }

    /** Returns the estimated heap of the running queries. */
    public long getRetainedBytes() {
        return retainedBytes.get();
    }

    /** Returns the total since the engine was created. */
    public long getDocumentsRead() {
        return documentsRead.sum();
    }

    /** Returns the number of documents that running queries have reached and may yet read within their budgets. */
    public long getDocumentsPending() {
        return documentsPending.sum();
    }

    /** Returns the total time that queries have run on their threads; fetching and indexing are not included. */
    public long getCpuNanos() {
        return cpuNanos.sum();
    }
}
