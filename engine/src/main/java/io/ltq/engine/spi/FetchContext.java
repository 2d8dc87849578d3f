package io.ltq.engine.spi;

import io.ltq.api.PodCredential;
import org.jspecify.annotations.Nullable;

/**
 * What all requests of one query share. Times are on this process's monotonic clock.
 *
 * @param user the unit of fairness at a pod; an anonymous query has a value of its own
 * @param credential null for an anonymous query
 * @param acceptedAtNanos a response whose request was sent after this time is fresh enough whatever its headers say
 * @param deadlineNanos when the query expects to stop waiting; a hint for shedding, never a reason to drop a request
 */
public record FetchContext(
        String user,
        @Nullable PodCredential credential,
        long acceptedAtNanos,
        long deadlineNanos,
        int fetchTimeoutMs,
        int maxAgeSeconds) {}
