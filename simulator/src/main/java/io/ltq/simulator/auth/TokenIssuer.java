package io.ltq.simulator.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.PodCredential;
import io.ltq.simulator.content.Digests;
import io.ltq.simulator.content.PodContent;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Mints and verifies ES256 access tokens with the claims of Solid-OIDC. The key is derived from the content's seed, so
 * a load generator mints tokens without a request to the simulator. Thread-safe.
 */
public final class TokenIssuer {
    private static final String CLIENT_ID_PREFIX = "user-";

    private final PodContent content;
    private final ECKey key;
    private final JWSSigner signer;
    private final JWSVerifier verifier;

    /**
     * The claims of a token with a valid signature.
     *
     * @param keyThumbprint identifies the DPoP key to which the token is bound; null for a bearer token
     * @param tokenHash the {@code ath} claim that a DPoP proof for this token must have
     */
    record VerifiedToken(
            int user, long expiresAtMillis, @Nullable String keyThumbprint, String tokenHash) {}

    public TokenIssuer(PodContent content) {
        this.content = content;
        key = EcKeys.deriveKey(content.getSeed(), "issuer-" + content.getSeed());
        try {
            signer = EcKeys.createSigner(key);
            verifier = EcKeys.createVerifier(key);
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot load the ES256 key " + key.getKeyID(), e);
        }
    }

    public String getIssuerUrl() {
        return content.getLayout().getIssuer();
    }

    /** Returns a bearer token of {@code user}. */
    public String mintToken(int user, Instant expiresAt) {
        return mintToken(user, expiresAt, null);
    }

    String mintToken(int user, Instant expiresAt, @Nullable String keyThumbprint) {
        JWTClaimsSet claims = new JWTClaimsSet.Builder()
                .issuer(getIssuerUrl())
                .audience("solid")
                .subject(content.getWebId(user))
                .claim("webid", content.getWebId(user))
                .claim("client_id", CLIENT_ID_PREFIX + user)
                .claim("azp", CLIENT_ID_PREFIX + user)
                .claim("scope", "openid webid")
                .claim("cnf", keyThumbprint == null ? null : Map.of("jkt", keyThumbprint))
                .jwtID(UUID.randomUUID().toString())
                .issueTime(Date.from(Instant.now()))
                .expirationTime(Date.from(expiresAt))
                .build();
        JWSHeader header = new JWSHeader.Builder(JWSAlgorithm.ES256)
                .type(new JOSEObjectType("at+jwt"))
                .keyID(key.getKeyID())
                .build();
        try {
            SignedJWT token = new SignedJWT(header, claims);
            token.sign(signer);
            return token.serialize();
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot sign a token for user " + user, e);
        }
    }

    /** Returns a token of {@code user} together with the private key to which it is bound. */
    public PodCredential.Dpop createDpopCredential(int user, Instant expiresAt) {
        ECKey userKey = EcKeys.deriveKey(content.getSeed(), CLIENT_ID_PREFIX + user);
        try {
            String token =
                    mintToken(user, expiresAt, userKey.computeThumbprint().toString());
            return new PodCredential.Dpop(token, userKey.toJSONObject());
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot compute the key thumbprint of user " + user, e);
        }
    }

    /** Returns the credentials that the token endpoint exchanges for tokens of {@code user}. */
    public PodCredential.ClientCredentials getClientCredentials(int user) {
        String secret = hashToBase64(content.getSeed() + "/client-secret/" + user);
        return new PodCredential.ClientCredentials(getIssuerUrl(), CLIENT_ID_PREFIX + user, secret);
    }

    Map<String, Object> getPublicKeySet() {
        return new JWKSet(key.toPublicJWK()).toJSONObject();
    }

    /** Returns the user with these client credentials, or {@link PodContent#ANONYMOUS}. */
    int authenticateClient(String clientId, String clientSecret) {
        int user = parseClientId(clientId);
        return getClientCredentials(user).clientSecret().equals(clientSecret) ? user : PodContent.ANONYMOUS;
    }

    /** Returns null unless this issuer signed {@code token}. The caller checks the expiry. */
    @Nullable
    VerifiedToken verifyToken(String token) {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            if (!jwt.verify(verifier)) {
                return null;
            }
            JWTClaimsSet claims = jwt.getJWTClaimsSet();
            Map<String, Object> confirmation = claims.getJSONObjectClaim("cnf");
            return new VerifiedToken(
                    parseClientId(claims.getStringClaim("client_id")),
                    claims.getExpirationTime().toInstant().toEpochMilli(),
                    confirmation == null ? null : (String) confirmation.get("jkt"),
                    hashToBase64(token));
        } catch (ParseException | JOSEException e) {
            return null;
        }
    }

    private int parseClientId(String clientId) {
        if (!clientId.matches(CLIENT_ID_PREFIX + "\\d{1,8}")) {
            return PodContent.ANONYMOUS;
        }
        int user = Integer.parseInt(clientId.substring(CLIENT_ID_PREFIX.length()));
        return user < content.getPodCount() ? user : PodContent.ANONYMOUS;
    }

    private static String hashToBase64(String text) {
        return Base64URL.encode(Digests.computeSha256(text)).toString();
    }
}
