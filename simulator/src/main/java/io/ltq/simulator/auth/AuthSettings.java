package io.ltq.simulator.auth;

import java.time.Duration;

/**
 * How credentials are issued and checked.
 *
 * @param tokenLifetime the validity of a token from the token endpoint
 * @param requiresNonce whether a DPoP proof must contain the server's current nonce
 * @param signatureCheckInterval 1 to verify the signature of every DPoP proof, n to verify every nth. The claims of
 *     every proof are checked regardless. Sampling removes most of the cost of a DPoP request, but would let a faulty
 *     signature pass, so use it only for throughput runs; see journal/simulator-server.md.
 */
public record AuthSettings(Duration tokenLifetime, boolean requiresNonce, int signatureCheckInterval) {
    public static final AuthSettings DEFAULT = new AuthSettings(Duration.ofMinutes(10), false, 1);

    public AuthSettings {
        if (tokenLifetime.toSeconds() < 1) {
            throw new IllegalArgumentException("tokenLifetime must be at least 1 s, got " + tokenLifetime);
        }
        if (signatureCheckInterval < 1) {
            throw new IllegalArgumentException(
                    "signatureCheckInterval must be positive, got " + signatureCheckInterval);
        }
    }
}
