package io.ltq.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.fetch.credential.NativeCrypto;
import java.text.ParseException;

/** What access tokens and DPoP proofs have in common. */
final class Jwts {
    /** Reads a JWT, whose accessors throw if a claim has the wrong type. */
    interface Reader<T> {
        T readJwt(SignedJWT jwt) throws ParseException;
    }

    private Jwts() {}

    /** Parses {@code text} without checking its signature. {@code name} says in a rejection what it is. */
    static <T> T parseJwt(String text, String name, Reader<T> reader) {
        try {
            SignedJWT jwt = parseStructure(text);
            JWSAlgorithm algorithm = jwt.getHeader().getAlgorithm();
            if (!JWSAlgorithm.Family.RSA.contains(algorithm) && !JWSAlgorithm.Family.EC.contains(algorithm)) {
                throw createRejection(name + " must be signed with RSA or ECDSA");
            }
            return reader.readJwt(jwt);
        } catch (ParseException exception) {
            // The parser's message may quote the token.
            throw createRejection(name + " is not a well-formed signed JWT");
        }
    }

    /** The library throws unchecked exceptions for some malformed parts, such as the header {@code null}. */
    private static SignedJWT parseStructure(String text) throws ParseException {
        try {
            SignedJWT jwt = SignedJWT.parse(text);
            jwt.getJWTClaimsSet();
            return jwt;
        } catch (RuntimeException exception) {
            throw new ParseException(exception.getClass().getName(), 0);
        }
    }

    static boolean isSignedWith(SignedJWT jwt, JWK key) {
        try {
            if (key instanceof ECKey ellipticCurveKey) {
                ECDSAVerifier verifier = new ECDSAVerifier(ellipticCurveKey);
                NativeCrypto.findProvider().ifPresent(verifier.getJCAContext()::setProvider);
                return jwt.verify(verifier);
            }
            return key instanceof RSAKey rsaKey && jwt.verify(new RSASSAVerifier(rsaKey));
        } catch (JOSEException unsuitableKey) {
            return false;
        }
    }

    static LtqException createRejection(String detail) {
        return new LtqException(ErrorCode.INVALID_TOKEN, detail);
    }
}
