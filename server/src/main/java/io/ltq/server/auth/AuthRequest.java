package io.ltq.server.auth;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a request that authenticate it.
 *
 * @param proofs the values of its {@code DPoP} headers
 * @param isForwarded whether it comes from another node, which has checked and spent its proof
 */
public record AuthRequest(
        @Nullable String authorization, List<String> proofs, String method, String path, boolean isForwarded) {
    /** Returns the token if the Authorization header has {@code scheme}. */
    @Nullable
    String findToken(String scheme) {
        return authorization != null && authorization.regionMatches(true, 0, scheme + " ", 0, scheme.length() + 1)
                ? authorization.substring(scheme.length()).strip()
                : null;
    }

    @Override
    public String toString() {
        return method + " [redacted]";
    }
}
