package io.ltq.fetch.credential;

import java.util.concurrent.CompletableFuture;

/** Supplies the tokens of one credential. Thread-safe; no method blocks. */
public interface TokenSource {
    /** Returns the current token. The future fails if the credential is unusable or the issuer refuses it. */
    CompletableFuture<AccessToken> getToken();

    /** Reports a 401 to {@code rejected} and returns whether {@link #getToken} will now return another token. */
    default boolean replaceToken(AccessToken rejected) {
        return false;
    }
}
