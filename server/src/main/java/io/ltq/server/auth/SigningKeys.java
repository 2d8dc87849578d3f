package io.ltq.server.auth;

import com.nimbusds.jose.Algorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.fetch.credential.KeyLimits;
import java.text.ParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys with which one issuer signs tokens. Immutable. */
record SigningKeys(List<Key> keys) {
    static final int MAX_KEY_COUNT = 100;

    /** Bounds the cost of a forged token. An issuer with more keys of one type must name them with {@code kid}. */
    static final int MAX_CANDIDATE_COUNT = 8;

    record Key(JWK publicKey, @Nullable String id, @Nullable Algorithm algorithm) {
        boolean matchesHeader(JWSHeader header) {
            return publicKey.getKeyType().equals(KeyType.forAlgorithm(header.getAlgorithm()))
                    && (header.getKeyID() == null || header.getKeyID().equals(id))
                    && (algorithm == null || algorithm.equals(header.getAlgorithm()));
        }
    }

    /** Parses a JWK set, or throws {@code invalid_token}. Unsupported keys are ignored (RFC 7517, section 5). */
    static SigningKeys parseKeySet(String json) {
        Map<String, Object>[] members;
        try {
            members = JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(json), "keys");
        } catch (ParseException | RuntimeException exception) {
            members = null;
        }
        if (members == null || members.length > MAX_KEY_COUNT) {
            throw Jwts.createRejection("the jwks_uri of the token's issuer does not return a JWK set of at most "
                    + MAX_KEY_COUNT + " keys");
        }
        return new SigningKeys(
                Arrays.stream(members).flatMap(SigningKeys::parseKey).toList());
    }

    /** Returns whether one of the keys has signed {@code token}, or throws {@code invalid_token}. */
    boolean verifySignature(SignedJWT token) {
        List<Key> candidates = keys.stream()
                .filter(key -> key.matchesHeader(token.getHeader()))
                .toList();
        if (candidates.size() > MAX_CANDIDATE_COUNT) {
            throw Jwts.createRejection("the token's kid and alg must match at most " + MAX_CANDIDATE_COUNT
                    + " keys of its issuer, but match " + candidates.size());
        }
        return candidates.stream().anyMatch(key -> Jwts.isSignedWith(token, key.publicKey()));
    }

    private static Stream<Key> parseKey(Map<String, Object> member) {
        try {
            JWK key = JWK.parse(member);
            return KeyLimits.isSupported(key) && (key.getKeyUse() == null || KeyUse.SIGNATURE.equals(key.getKeyUse()))
                    ? Stream.of(new Key(KeyLimits.removeOptionalMembers(key), key.getKeyID(), key.getAlgorithm()))
                    : Stream.empty();
        } catch (ParseException | RuntimeException unsupportedKey) {
            return Stream.empty();
        }
    }
}
