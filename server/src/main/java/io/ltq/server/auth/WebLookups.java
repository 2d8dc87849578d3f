package io.ltq.server.auth;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the documents on which sign-in depends. A future fails with {@code invalid_token} if the document is
 * missing, unusable or blocked, and with {@code unavailable} if another attempt may succeed. Thread-safe; no method blocks.
 */
public interface WebLookups {
    CompletableFuture<String> fetchJson(String url);

    /** Reads a document of a listed issuer, for which strangers cause no wait. It is empty if no pod may have its address. */
    CompletableFuture<Optional<String>> fetchListedJson(String url);

    /** Returns the {@code solid:oidcIssuer} values that the profile of {@code webId} states for it. */
    CompletableFuture<Set<String>> fetchIssuers(String webId);
}
