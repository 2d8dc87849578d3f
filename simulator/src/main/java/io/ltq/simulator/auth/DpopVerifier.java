package io.ltq.simulator.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.util.Base64URL;
import io.ltq.api.Json;
import io.ltq.simulator.content.Digests;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.util.Base64;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Verifies DPoP proofs (RFC 9449) that are signed with an elliptic-curve key. Not thread-safe. */
final class DpopVerifier {
    private static final JOSEObjectType PROOF_TYPE = new JOSEObjectType("dpop+jwt");
    private static final long MAX_CLOCK_SKEW_SECONDS = 60;
    private static final long NONCE_PERIOD_MILLIS = 300_000;

    /** A valid proof; without a valid nonce, the client must repeat the request. */
    record VerifiedProof(String keyThumbprint, boolean hasValidNonce) {}

    private record ProofKey(JWSHeader header, JWSVerifier verifier, String thumbprint) {}

    private final AuthSettings settings;
    private final Cache<String, ProofKey> keysByEncodedHeader =
            Caffeine.newBuilder().maximumSize(20_000).build();

    /** A replayed proof has the same {@code iat}, so hashes of {@code jti} are grouped and expired by that second. */
    private final NavigableMap<Long, LongOpenHashSet> proofIdsByIssueTime = new TreeMap<>();

    private long proofCount;

    DpopVerifier(AuthSettings settings) {
        this.settings = settings;
    }

    static String getNonce(long nowMillis) {
        return "nonce-" + nowMillis / NONCE_PERIOD_MILLIS;
    }

    /**
     * Returns null unless {@code proof} is valid for this request and has not been used before.
     *
     * @param tokenHash the expected {@code ath}; null at the token endpoint
     */
    @Nullable
    VerifiedProof verifyProof(String proof, String method, String url, @Nullable String tokenHash, long nowMillis) {
        String[] parts = proof.split("\\.", -1);
        if (parts.length != 3) {
            return null;
        }
        try {
            ProofKey key = getProofKey(parts[0]);
            JsonNode claims = Json.MAPPER.readTree(Base64.getUrlDecoder().decode(parts[1]));
            boolean isValid = method.equals(claims.path("htm").asText())
                    && url.equals(claims.path("htu").asText())
                    && (tokenHash == null || tokenHash.equals(claims.path("ath").asText()))
                    && (proofCount++ % settings.signatureCheckInterval() != 0 || hasValidSignature(parts, key))
                    && registerProofId(
                            claims.path("jti").asText(), claims.path("iat").asLong(), nowMillis / 1_000);
            return isValid
                    ? new VerifiedProof(
                            key.thumbprint(), isValidNonce(claims.path("nonce").asText(), nowMillis))
                    : null;
        } catch (IOException | ParseException | JOSEException | IllegalArgumentException e) {
            return null;
        }
    }

    private ProofKey getProofKey(String encodedHeader) throws ParseException, JOSEException {
        ProofKey proofKey = keysByEncodedHeader.getIfPresent(encodedHeader);
        if (proofKey == null) {
            JWSHeader header = JWSHeader.parse(new Base64URL(encodedHeader));
            if (!PROOF_TYPE.equals(header.getType()) || !(header.getJWK() instanceof ECKey key)) {
                throw new JOSEException("expected typ " + PROOF_TYPE + " and an EC key in jwk");
            }
            proofKey = new ProofKey(
                    header, EcKeys.createVerifier(key), key.computeThumbprint().toString());
            keysByEncodedHeader.put(encodedHeader, proofKey);
        }
        return proofKey;
    }

    private static boolean hasValidSignature(String[] parts, ProofKey key) throws JOSEException {
        byte[] signingInput = (parts[0] + "." + parts[1]).getBytes(StandardCharsets.US_ASCII);
        return key.verifier().verify(key.header(), signingInput, new Base64URL(parts[2]));
    }

    /** Returns whether the proof is recent and new. */
    private boolean registerProofId(String proofId, long issuedAtSeconds, long nowSeconds) {
        if (proofId.isEmpty() || Math.abs(nowSeconds - issuedAtSeconds) > MAX_CLOCK_SKEW_SECONDS) {
            return false;
        }
        proofIdsByIssueTime.headMap(nowSeconds - MAX_CLOCK_SKEW_SECONDS).clear();
        return proofIdsByIssueTime
                .computeIfAbsent(issuedAtSeconds, second -> new LongOpenHashSet())
                .add(ByteBuffer.wrap(Digests.computeSha256(proofId)).getLong());
    }

    private boolean isValidNonce(String nonce, long nowMillis) {
        return !settings.requiresNonce()
                || nonce.equals(getNonce(nowMillis))
                || nonce.equals(getNonce(nowMillis - NONCE_PERIOD_MILLIS));
    }
}
