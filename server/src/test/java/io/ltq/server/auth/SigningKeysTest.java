package io.ltq.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.Json;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SigningKeysTest {
    private final ECKey key = new ECKeyGenerator(Curve.P_256).keyID("current").generate();
    private final Map<String, Object> publicKey = key.toPublicJWK().toJSONObject();

    SigningKeysTest() throws JOSEException {}

    @Test
    void ignoresUnsupportedKeysAndOptionalHeaders() throws JOSEException {
        SigningKeys keys = parseKeys(List.of(Map.of("kty", "EC", "crv", "BP-256", "x", "AQ", "y", "AQ"), publicKey));

        assertThat(keys.verifySignature(signToken(new JWSHeader.Builder(JWSAlgorithm.ES256)
                        .keyID("current")
                        .x509CertSHA256Thumbprint(Base64URL.encode("certificate")))))
                .isTrue();
    }

    @Test
    void ignoresRsaKeysThatAreExpensiveToVerify() {
        String modulus = "_".repeat(512);

        assertThat(parseKeys(List.of(
                                Map.of("kty", "RSA", "kid", "usual", "n", modulus, "e", "AQAB"),
                                Map.of("kty", "RSA", "kid", "exponent", "n", modulus, "e", "_".repeat(508)),
                                Map.of("kty", "RSA", "kid", "modulus", "n", modulus.repeat(4), "e", "AQAB")))
                        .keys())
                .extracting(SigningKeys.Key::id)
                .containsExactly("usual");
    }

    @Test
    void boundsTheKeysPerSetAndPerToken() throws JOSEException {
        SignedJWT token = signToken(new JWSHeader.Builder(JWSAlgorithm.ES256));

        assertThat(parseKeys(Collections.nCopies(8, publicKey)).verifySignature(token))
                .isTrue();
        assertThatThrownBy(() -> parseKeys(Collections.nCopies(100, publicKey)).verifySignature(token))
                .hasMessageContaining("at most 8 keys");
        assertThatThrownBy(() -> parseKeys(Collections.nCopies(101, publicKey)))
                .hasMessageContaining("at most 100 keys");
    }

    private SignedJWT signToken(JWSHeader.Builder header) throws JOSEException {
        SignedJWT token = new SignedJWT(
                header.build(), new JWTClaimsSet.Builder().subject("alice").build());
        token.sign(new ECDSASigner(key));
        return token;
    }

    private static SigningKeys parseKeys(List<Map<String, Object>> keys) {
        return SigningKeys.parseKeySet(
                Json.MAPPER.valueToTree(Map.of("keys", keys)).toString());
    }
}
