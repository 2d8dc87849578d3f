package io.ltq.server.auth;

import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the documents that a stranger's token names. A future fails with {@code invalid_token} if the document is
 * missing, unusable or blocked, and with {@code unavailable} if another attempt may succeed. Thread-safe; no method blocks.
 */
public interface WebLookups {
    CompletableFuture<String> fetchJson(String url);

    /** Returns the {@code solid:oidcIssuer} values that the profile of {@code webId} states for it. */
    CompletableFuture<Set<String>> fetchIssuers(String webId);
}
