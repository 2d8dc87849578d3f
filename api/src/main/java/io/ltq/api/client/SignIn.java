package io.ltq.api.client;

import io.ltq.api.PodCredential;
import java.net.URI;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A user's session, which identifies the user to a cluster. Implementations must be thread-safe, and may block. */
@FunctionalInterface
public interface SignIn {
    /** Returns {@code Authorization} and, for a key-bound token, a new {@code DPoP} proof. Called for every attempt. */
    Map<String, String> createHeaders(String method, URI url);

    /**
     * Returns the credential for the queries that name none. A stream calls it about once a second, and passes a
     * changed value on to its running query.
     */
    default @Nullable PodCredential getPodCredential() {
        return null;
    }

    /** Signs in with the current bearer token of {@code tokenSupplier}, if there is one. */
    static SignIn ofBearer(Supplier<@Nullable String> tokenSupplier) {
        return (method, url) -> {
            String token = tokenSupplier.get();
            return token == null ? Map.of() : Map.of("Authorization", "Bearer " + token);
        };
    }
}
