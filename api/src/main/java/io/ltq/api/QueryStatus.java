package io.ltq.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/queries/{id}}.
 *
 * @param node the id of the node that executes or last executed the query
 * @param status the label, once the query has ended
 * @param explanation the compiled rule and plan and, once the query has ended, its probe orders and timings
 * @param delay the time lost to the engine since the last takeover; null once only the log has the query
 * @param criticalPath null before the end, and if an earlier release ended the query
 */
public record QueryStatus(
        String id,
        State state,
        @Nullable String node,
        @Nullable Completeness status,
        int rowCount,
        int documentsRead,
        int documentsPending,
        @Nullable String explanation,
        @Nullable QueryDelay delay,
        @Nullable CriticalPath criticalPath) {
    /** A query is interrupted from the loss of its node until its user resumes it. */
    public enum State implements WireNamed {
        RUNNING,
        INTERRUPTED,
        ENDED,
        FAILED
    }
}
