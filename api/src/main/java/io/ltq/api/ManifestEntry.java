package io.ltq.api;

import org.jspecify.annotations.Nullable;

/**
 * One reachable URL. Which of the optional fields are present depends on {@code outcome}; see docs/apps/http-api.md.
 *
 * @param speculative true if the {@code demand} rule does not demand this URL over the documents read, else null
 * @param reused true if the outcome is that of the request's {@code previous} query, else null. Then any outcome has {@code fetchedAt}
 */
public record ManifestEntry(
        String url,
        Outcome outcome,
        @Nullable String discoveredFrom,
        @Nullable String sha256,
        @Nullable Access access,
        @Nullable String fetchedAt,
        @Nullable String location,
        @Nullable Integer httpStatus,
        @Nullable String contentType,
        @Nullable Reason reason,
        @Nullable String detail,
        @Nullable Boolean speculative,
        @Nullable Boolean reused) {}
