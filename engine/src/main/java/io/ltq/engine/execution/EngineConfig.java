package io.ltq.engine.execution;

import io.ltq.api.QueryRequest;
import io.ltq.engine.traversal.LinkPriority;
import java.time.Duration;

/**
 * The limits of one {@link QueryEngine}.
 *
 * @param maxQueryMemoryBytes a query that retains more, or a quarter of it in rows, ends with {@code memory_limit_exceeded}.
 *     Beyond 50,000 documents it grows in proportion to them, up to three quarters of {@code maxTotalMemoryBytes}
 * @param maxTotalMemoryBytes the heap for all running queries. It sets how many may go through a hub at once; if they
 *     exceed it nonetheless, the largest end with {@code memory_limit_exceeded}
 * @param maxQueryCpuTime a query that computes for longer ends with {@code cpu_limit_exceeded}. It grows in the same proportion
 * @param documentIndexCacheBytes the heap for the indexes of large documents, which queries share. Compiled
 *     JSON-LD contexts get half as much
 */
public record EngineConfig(
        long maxQueryMemoryBytes,
        long maxTotalMemoryBytes,
        Duration maxQueryCpuTime,
        long documentIndexCacheBytes,
        LinkPriority linkPriority) {
    /** The rest of the heap is for caches, bodies in transfer and ended queries; see journal/memory-pool.md. */
    public static final EngineConfig DEFAULT = new EngineConfig(
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 5),
            Runtime.getRuntime().maxMemory() / 5 * 2,
            Duration.ofSeconds(30),
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 16),
            LinkPriority.FAIR_SHARE);

    /** Loading rows from the log, or encoding one, takes about three times their size, on any node that is asked. */
    private static final int QUERY_BYTES_PER_ROW_BYTE = 4;

    public EngineConfig {
        requirePositive("maxQueryMemoryBytes", maxQueryMemoryBytes);
        requirePositive("maxTotalMemoryBytes", maxTotalMemoryBytes);
        requirePositive("maxQueryCpuTime in milliseconds", maxQueryCpuTime.toMillis());
        requirePositive("documentIndexCacheBytes", documentIndexCacheBytes);
    }

    /** Returns these limits with an index cache that holds at most {@code maxBytes}, which may be zero. */
    public EngineConfig limitIndexCache(long maxBytes) {
        long cacheBytes = Math.max(1, Math.min(documentIndexCacheBytes, maxBytes));
        return new EngineConfig(maxQueryMemoryBytes, maxTotalMemoryBytes, maxQueryCpuTime, cacheBytes, linkPriority);
    }

    /**
     * Returns the limits of a query that has reached {@code documentCount} documents within its budget. They follow the
     * documents and not {@code maxDocuments}, so that a cross product over few documents still fails early.
     */
    EngineConfig scaleQueryLimits(int documentCount) {
        if (documentCount <= QueryRequest.DEFAULT_MAX_DOCUMENTS) {
            return this;
        }
        double factor = (double) documentCount / QueryRequest.DEFAULT_MAX_DOCUMENTS;
        long scaledBytes = Math.min((long) (factor * (double) maxQueryMemoryBytes), maxTotalMemoryBytes / 4 * 3);
        return new EngineConfig(
                Math.max(maxQueryMemoryBytes, scaledBytes),
                maxTotalMemoryBytes,
                Duration.ofNanos((long) (factor * (double) maxQueryCpuTime.toNanos())),
                documentIndexCacheBytes,
                linkPriority);
    }

    /** Returns the limit on all rows of a query as they are stored, and on each of them as JSON. */
    long getMaxRowBytes() {
        return maxQueryMemoryBytes / QUERY_BYTES_PER_ROW_BYTE;
    }

    /** Returns the bound on the documents that queries retain for later ones. */
    long getMaxRetainedDocumentBytes() {
        return maxTotalMemoryBytes / 5;
    }

    /** Returns the bound on all bodies that wait for a parser. */
    long getMaxUnparsedBytes() {
        return Math.min(maxTotalMemoryBytes / 3, maxQueryMemoryBytes);
    }

    /** Returns the memory that indexing one document may take. The query needs as much again for a copy. */
    long getMaxIndexingBytes() {
        return maxQueryMemoryBytes / 2;
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + " must be positive, got " + value);
        }
    }
}
