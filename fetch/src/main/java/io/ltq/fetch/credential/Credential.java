package io.ltq.fetch.credential;

import org.jspecify.annotations.Nullable;

/**
 * A user's credential, ready for use toward pods.
 *
 * @param bearerToken the one token of {@code tokenSource}, if that is a bearer token
 */
public record Credential(CredentialScope scope, @Nullable AccessToken bearerToken, TokenSource tokenSource) {
    /** Returns whether its receiver could use it elsewhere, which restricts it to the bearer origins. */
    public boolean isReplayable() {
        return bearerToken != null;
    }
}
