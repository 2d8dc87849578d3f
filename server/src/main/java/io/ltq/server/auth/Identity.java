package io.ltq.server.auth;

import io.ltq.api.PodCredential;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param user the issuer, a space, and the WebID or subject; null for an anonymous request
 * @param token the verified JWT; null for an anonymous request
 */
public record Identity(@Nullable String user, PodCredential.@Nullable Bearer token) {
    public static final Identity ANONYMOUS = new Identity(null, null);
}
