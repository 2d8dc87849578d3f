package io.ltq.fetch.credential;

import java.util.concurrent.CompletableFuture;

/** Supplies the tokens of one credential. Thread-safe; no method blocks. */
public interface TokenSource {
    /** Returns the current token. The future fails if the credential is unusable. */
    CompletableFuture<AccessToken> getToken();
}
