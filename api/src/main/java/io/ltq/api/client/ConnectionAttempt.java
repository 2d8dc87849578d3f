package io.ltq.api.client;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request of the client, up to its response headers.
 *
 * @param target the request's path and query
 * @param startNanos on the clock of {@link System#nanoTime()}, as is {@code endNanos}
 * @param httpStatus {@link #NO_RESPONSE} if no response arrived
 * @param failure why no response arrived
 */
public record ConnectionAttempt(
        URI server,
        String target,
        long startNanos,
        long endNanos,
        int httpStatus,
        @Nullable String failure) {
    public static final int NO_RESPONSE = 0;
}
