package io.ltq.simulator.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.simulator.content.Digests;
import java.time.Instant;
import java.util.UUID;

/** Builds DPoP proofs as a client does. */
public final class DpopProofs {
    private DpopProofs() {}

    public static JWTClaimsSet.Builder createClaims(String method, String url, String token) {
        return new JWTClaimsSet.Builder()
                .jwtID(UUID.randomUUID().toString())
                .claim("iat", Instant.now().getEpochSecond())
                .claim("htm", method)
                .claim("htu", url)
                .claim(
                        "ath",
                        token == null
                                ? null
                                : Base64URL.encode(Digests.computeSha256(token)).toString());
    }

    public static String signProof(ECKey key, JWTClaimsSet.Builder claims) throws JOSEException {
        JWSHeader header = new JWSHeader.Builder(JWSAlgorithm.ES256)
                .type(new JOSEObjectType("dpop+jwt"))
                .jwk(key.toPublicJWK())
                .build();
        SignedJWT proof = new SignedJWT(header, claims.build());
        proof.sign(new ECDSASigner(key));
        return proof.serialize();
    }
}
