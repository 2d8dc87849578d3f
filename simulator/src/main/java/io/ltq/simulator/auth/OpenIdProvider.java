package io.ltq.simulator.auth;

import io.ltq.simulator.auth.DpopVerifier.VerifiedProof;
import io.ltq.simulator.content.PodContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The issuer's discovery document, key set and client-credentials token endpoint. Thread-safe. */
public final class OpenIdProvider {
    public static final String DISCOVERY_PATH = "/.well-known/openid-configuration";
    public static final String KEY_SET_PATH = "/jwks";
    public static final String TOKEN_PATH = "/token";

    private final TokenIssuer issuer;
    private final AuthSettings settings;
    private final DpopVerifier proofs;

    /** A reply of the token endpoint, with the value of its DPoP-Nonce header if it has one. */
    public record TokenResponse(
            int status, Map<String, Object> body, @Nullable String nonce) {
        static TokenResponse ofError(int status, String error) {
            return new TokenResponse(status, Map.of("error", error), null);
        }
    }

    public OpenIdProvider(TokenIssuer issuer, AuthSettings settings) {
        this.issuer = issuer;
        this.settings = settings;
        proofs = new DpopVerifier(settings);
    }

    public Map<String, Object> getDiscoveryDocument() {
        return Map.of(
                "issuer", issuer.getIssuerUrl(),
                "jwks_uri", issuer.getIssuerUrl() + KEY_SET_PATH,
                "token_endpoint", issuer.getIssuerUrl() + TOKEN_PATH,
                "grant_types_supported", List.of("client_credentials"),
                "scopes_supported", List.of("openid", "webid"),
                "token_endpoint_auth_methods_supported", List.of("client_secret_basic"),
                "dpop_signing_alg_values_supported", List.of("ES256"));
    }

    public Map<String, Object> getPublicKeySet() {
        return issuer.getPublicKeySet();
    }

    /** Issues a token that is bound to the key of {@code proof}, or a bearer token if there is no proof. */
    public synchronized TokenResponse issueToken(
            String formBody, @Nullable String authorization, @Nullable String proof) {
        int user = authenticateClient(authorization);
        if (user == PodContent.ANONYMOUS) {
            return TokenResponse.ofError(401, "invalid_client");
        }
        if (!List.of("client_credentials")
                .equals(new QueryStringDecoder(formBody, false).parameters().get("grant_type"))) {
            return TokenResponse.ofError(400, "unsupported_grant_type");
        }
        if (proof == null) {
            return createTokenResponse(user, null);
        }
        long nowMillis = System.currentTimeMillis();
        VerifiedProof verifiedProof =
                proofs.verifyProof(proof, "POST", issuer.getIssuerUrl() + TOKEN_PATH, null, nowMillis);
        if (verifiedProof == null) {
            return TokenResponse.ofError(400, "invalid_dpop_proof");
        }
        return verifiedProof.hasValidNonce()
                ? createTokenResponse(user, verifiedProof.keyThumbprint())
                : new TokenResponse(400, Map.of("error", "use_dpop_nonce"), DpopVerifier.getNonce(nowMillis));
    }

    private TokenResponse createTokenResponse(int user, @Nullable String keyThumbprint) {
        Map<String, Object> body = Map.of(
                "access_token", issuer.mintToken(user, Instant.now().plus(settings.tokenLifetime()), keyThumbprint),
                "token_type", keyThumbprint == null ? "Bearer" : "DPoP",
                "expires_in", settings.tokenLifetime().toSeconds());
        return new TokenResponse(200, body, null);
    }

    private int authenticateClient(@Nullable String authorization) {
        String scheme = "Basic ";
        if (authorization == null || !authorization.regionMatches(true, 0, scheme, 0, scheme.length())) {
            return PodContent.ANONYMOUS;
        }
        byte[] decoded = Base64.getDecoder().decode(authorization.substring(scheme.length()));
        String[] parts = new String(decoded, StandardCharsets.UTF_8).split(":", 2);
        return parts.length == 2
                ? issuer.authenticateClient(
                        QueryStringDecoder.decodeComponent(parts[0]), QueryStringDecoder.decodeComponent(parts[1]))
                : PodContent.ANONYMOUS;
    }
}
