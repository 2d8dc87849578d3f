package io.ltq.engine.execution;

import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.traversal.loading.LoaderResources;
import io.ltq.engine.traversal.refresh.RetentionBudget;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Live counters of one engine, for admission and metrics. Queries update them after each slice. Thread-safe. */
public final class EngineStatistics {
    final AtomicInteger runningQueryCount = new AtomicInteger();
    final MemoryAccount queryMemory;
    final LongAdder documentsRead = new LongAdder();
    final LongAdder documentsPending = new LongAdder();
    final LongAdder cpuNanos = new LongAdder();
    final LongAdder parserWaitNanos = new LongAdder();

    private final LoaderResources loaderResources;
    private final RetentionBudget retentionBudget;

    EngineStatistics(EngineConfig config, LoaderResources loaderResources, RetentionBudget retentionBudget) {
        // Accepted queries cannot wait for memory, so all of theirs is guaranteed.
        queryMemory =
                MemoryAccount.ofWorkingMemory("queries", config.maxTotalMemoryBytes(), config.maxTotalMemoryBytes());
        this.retentionBudget = retentionBudget;
        this.loaderResources = loaderResources;
    }

    public int getRunningQueryCount() {
        return runningQueryCount.get();
    }

    /** Returns the estimated heap of the running queries. */
    public long getRetainedBytes() {
        return queryMemory.getUsedBytes();
    }

    /** Returns the estimated heap of the documents that queries retain for later ones. */
    public long getRetainedDocumentBytes() {
        return retentionBudget.getUsedBytes();
    }

    /** Returns the total since the engine was created. */
    public long getDocumentsRead() {
        return documentsRead.sum();
    }

    /** Returns the number of documents that running queries have reached and may yet read within their budgets. */
    public long getDocumentsPending() {
        return documentsPending.sum();
    }

    /** Returns the total time that queries have run on their threads and in the parser pool, without fetching. */
    public long getCpuNanos() {
        return cpuNanos.sum();
    }

    /** Returns the total CPU time of the parser pool, including that of queries which stopped meanwhile. */
    public long getParserCpuNanos() {
        return loaderResources.parserPool().getCpuNanos();
    }

    /** Returns the sum over all queries of the time that their bodies have waited for threads that other queries had. */
    public long getParserWaitNanos() {
        return parserWaitNanos.sum();
    }

    /** Returns the number of queries that wait for the memory to take in a very large document. */
    public int getPermitWaitingCount() {
        return loaderResources.permits().getWaitingCount();
    }

    /** Returns the size of the bodies that wait for a parser or a JSON-LD context. */
    public long getUnparsedBytes() {
        return loaderResources.bodyBudget().getUsedBytes();
    }
}
