package io.ltq.api;

import java.time.Duration;
import java.util.Map;

/**
 * The time that a query lost to the engine, which does not count against its {@code timeoutMs}.
 *
 * @param totalMs the time in which any cause held the query up, so overlapping causes count once; at most {@link #MAX_TOTAL},
 *     or {@link #MAX_BATCH_TOTAL} for a batch query
 * @param msByCause only the causes that occurred
 */
public record QueryDelay(long totalMs, Map<Cause, Long> msByCause) {
    public static final Duration MAX_TOTAL = Duration.ofMinutes(5);
    public static final Duration MAX_BATCH_TOTAL = Duration.ofMinutes(10);

    /** What held a query up. */
    public enum Cause implements WireNamed {
        /** A failover, a handover, a slow or full peer, or a wait for a body buffer or at a node's connection limit. */
        CLUSTER,
        /** The standing queues of an overloaded cluster. */
        OVERLOAD,
        /** The throttle of very large queries. */
        THROTTLE,
        /** Other queries' use of the threads that parse this query's documents. */
        PARSERS,
        /** Other queries' use of the memory for large documents. */
        MEMORY,
        /** The interactive queries to which a batch query yields. */
        YIELD
    }
}
