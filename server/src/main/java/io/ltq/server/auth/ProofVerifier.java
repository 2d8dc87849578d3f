package io.ltq.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.KeyLimits;
import io.ltq.fetch.pod.DocumentUrl;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a DPoP proof as RFC 9449, section 4.3, requires, except for its reuse. Thread-safe.
 *
 * <p>{@code htu} is compared with the configured URLs and never with the Host header. The sender chooses that header, so
 * a pod could otherwise present here a proof that it was sent for its own path {@code /sparql}.
 *
 * <p>{@code ath} is checked only if present, because Inrupt's libraries, which most Solid apps use, omit it.
 */
public final class ProofVerifier {
    /** How far {@code iat}, or a token's {@code nbf}, may lie from this node's clock. Community Solid Server allows as much. */
    public static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofMinutes(2);

    private static final JOSEObjectType PROOF_TYPE = new JOSEObjectType("dpop+jwt");
    private static final int MIN_RSA_BITS = 2048;

    /** A verified proof, which {@code hash} identifies and which {@code user} signed at most {@code maxAge} ago. */
    public record Proof(String hash, String user, Duration maxAge) {}

    private final List<String> baseUrls;
    private final TimeSource time;

    /** {@code baseUrls}, which have no trailing slash, are those under which clients reach this node. */
    ProofVerifier(List<String> baseUrls, TimeSource time) {
        this.baseUrls = baseUrls;
        this.time = time;
    }

    /** Returns the proof of {@code request}, or throws {@code invalid_token}. */
    Proof verifyProof(AuthRequest request, String token, String user, String keyThumbprint) {
        if (request.proofs().size() != 1) {
            throw createRejection(
                    "must be in one DPoP header, got " + request.proofs().size());
        }
        return Jwts.parseJwt(request.proofs().get(0), "the DPoP proof", proof -> {
            JWTClaimsSet claims = proof.getJWTClaimsSet();
            if (!PROOF_TYPE.equals(proof.getHeader().getType())) {
                throw createRejection("must have the typ " + PROOF_TYPE);
            }
            if (claims.getJWTID() == null || claims.getJWTID().isEmpty()) {
                throw createRejection("has no jti claim");
            }
            checkTarget(claims, request);
            checkTime(claims);
            checkTokenHash(claims, token);
            checkKey(proof, keyThumbprint);
            String hash = Hashing.sha256()
                    .hashString(keyThumbprint + " " + claims.getJWTID(), UTF_8)
                    .toString();
            return new Proof(
                    hash,
                    user,
                    Duration.ofMillis(time.getEpochMillis()
                            - claims.getIssueTime().toInstant().toEpochMilli()));
        });
    }

    private void checkTarget(JWTClaimsSet claims, AuthRequest request) throws ParseException {
        if (!request.method().equals(claims.getStringClaim("htm"))) {
            throw createRejection("must have the htm " + request.method());
        }
        String claimedUrl = normalizeUrl(claims.getStringClaim("htu"));
        if (claimedUrl == null
                || baseUrls.stream().noneMatch(base -> claimedUrl.equals(normalizeUrl(base + request.path())))) {
            throw createRejection("must have the htu " + baseUrls.get(0) + request.path()
                    + "; the node option --public-url adds a base URL, such as a load balancer's");
        }
    }

    private static @Nullable String normalizeUrl(@Nullable String text) {
        DocumentUrl url = text == null ? null : DocumentUrl.parse(text.split("[?#]", 2)[0]);
        return url == null ? null : url.text();
    }

    private void checkTime(JWTClaimsSet claims) {
        Instant now = Instant.ofEpochMilli(time.getEpochMillis());
        if (claims.getIssueTime() == null
                || Duration.between(claims.getIssueTime().toInstant(), now)
                                .abs()
                                .compareTo(MAX_CLOCK_DIFFERENCE)
                        > 0) {
            throw createRejection(
                    "must have an iat within " + MAX_CLOCK_DIFFERENCE.toSeconds() + " s of this node's time, " + now);
        }
    }

    private static void checkTokenHash(JWTClaimsSet claims, String token) throws ParseException {
        String claimedHash = claims.getStringClaim("ath");
        if (claimedHash != null
                && !claimedHash.equals(Base64URL.encode(
                                Hashing.sha256().hashString(token, UTF_8).asBytes())
                        .toString())) {
            throw createRejection("has an ath claim that is not the hash of the token");
        }
    }

    /** The parser has refused a header with a private key. */
    private static void checkKey(SignedJWT proof, String keyThumbprint) {
        JWK key = proof.getHeader().getJWK();
        try {
            if (key == null || !key.computeThumbprint().toString().equals(keyThumbprint)) {
                throw createRejection("must have the jwk to which the token is bound");
            }
        } catch (JOSEException exception) {
            throw new IllegalStateException("SHA-256 is unavailable", exception);
        }
        if (key instanceof RSAKey && key.size() < MIN_RSA_BITS) {
            throw createRejection("has an RSA key of fewer than " + MIN_RSA_BITS + " bits");
        }
        if (!KeyLimits.isSupported(key)) {
            throw createRejection("must have an EC key, or an RSA key of at most " + KeyLimits.MAX_RSA_BITS
                    + " bits with an exponent of at most " + KeyLimits.MAX_RSA_EXPONENT_BITS + " bits");
        }
        if (!Jwts.isSignedWith(proof, key)) {
            throw createRejection("has a signature that does not match its jwk");
        }
    }

    private static LtqException createRejection(String defect) {
        return Jwts.createRejection("the DPoP proof " + defect);
    }
}
