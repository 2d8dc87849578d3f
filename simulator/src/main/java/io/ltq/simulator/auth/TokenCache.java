package io.ltq.simulator.auth;

import io.ltq.simulator.auth.TokenIssuer.VerifiedToken;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Verifies each token once per process. Eviction is first in, first out, so that a hit writes no memory that event
 * loops share. Thread-safe.
 */
public final class TokenCache {
    private static final int MAX_TOKEN_COUNT = 50_000;

    private final TokenIssuer issuer;
    private final Map<AsciiString, VerifiedToken> tokensByHeader = new ConcurrentHashMap<>();
    private final Queue<AsciiString> insertionOrder = new ConcurrentLinkedQueue<>();

    public TokenCache(TokenIssuer issuer) {
        this.issuer = issuer;
    }

    /** Returns the token that follows the scheme in {@code authorization}, or null if its signature is invalid. */
    @Nullable
    VerifiedToken findToken(AsciiString authorization) {
        VerifiedToken token = tokensByHeader.get(authorization);
        if (token != null) {
            return token;
        }
        token = issuer.verifyToken(authorization.toString(authorization.indexOf(' ', 0) + 1));
        if (token != null && tokensByHeader.putIfAbsent(authorization, token) == null) {
            insertionOrder.add(authorization);
            if (tokensByHeader.size() > MAX_TOKEN_COUNT) {
                tokensByHeader.remove(insertionOrder.remove());
            }
        }
        return token;
    }
}
