package io.ltq.simulator.auth;

import io.ltq.simulator.auth.DpopVerifier.VerifiedProof;
import io.ltq.simulator.auth.TokenIssuer.VerifiedToken;
import io.ltq.simulator.content.PodContent;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Determines the viewer of a pod request. As on Community Solid Server, an invalid or expired credential counts as
 * none. Confined to one event loop.
 */
public final class Authenticator {
    /** The result for a DPoP request that is valid except for its nonce. */
    public static final int NONCE_REQUIRED = -2;

    private final TokenCache tokens;
    private final DpopVerifier proofs;

    public Authenticator(TokenCache tokens, AuthSettings settings) {
        this.tokens = tokens;
        proofs = new DpopVerifier(settings);
    }

    public static String getNonce(long nowMillis) {
        return DpopVerifier.getNonce(nowMillis);
    }

    /** Returns the user or {@link PodContent#ANONYMOUS}. A token that is bound to a key is not a bearer token. */
    public int authenticateBearer(CharSequence authorization, long nowMillis) {
        VerifiedToken token = findUnexpiredToken(authorization, "Bearer ", nowMillis);
        return token == null || token.keyThumbprint() != null ? PodContent.ANONYMOUS : token.user();
    }

    /** Returns the user, {@link PodContent#ANONYMOUS} or {@link #NONCE_REQUIRED}. */
    public int authenticateDpop(CharSequence authorization, String proof, String url, long nowMillis) {
        VerifiedToken token = findUnexpiredToken(authorization, "DPoP ", nowMillis);
        if (token == null) {
            return PodContent.ANONYMOUS;
        }
        VerifiedProof verifiedProof = proofs.verifyProof(proof, "GET", url, token.tokenHash(), nowMillis);
        if (verifiedProof == null || !verifiedProof.keyThumbprint().equals(token.keyThumbprint())) {
            return PodContent.ANONYMOUS;
        }
        return verifiedProof.hasValidNonce() ? token.user() : NONCE_REQUIRED;
    }

    private @Nullable VerifiedToken findUnexpiredToken(CharSequence authorization, String scheme, long nowMillis) {
        if (!AsciiString.regionMatchesAscii(authorization, true, 0, scheme, 0, scheme.length())) {
            return null;
        }
        VerifiedToken token = tokens.findToken(AsciiString.of(authorization));
        return token != null && nowMillis < token.expiresAtMillis() ? token : null;
    }
}
