package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.impl.ECDSA;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.text.ParseException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A private key that signs DPoP proofs, and the JWS header that names it. Thread-safe. */
final class ProofKey {
    private static final JOSEObjectType PROOF_TYPE = new JOSEObjectType("dpop+jwt");
    private static final int MIN_RSA_BITS = 2048;

    private final byte[] encodedHeader;
    private final UnaryOperator<byte[]> signingFunction;
    private final boolean isCheap;

    private ProofKey(JWK key) throws JOSEException, ParseException {
        JWSHeader header = new JWSHeader.Builder(selectAlgorithm(key))
                .type(PROOF_TYPE)
                .jwk(KeyLimits.removeOptionalMembers(key))
                .build();
        encodedHeader = header.toBase64URL().toString().getBytes(US_ASCII);
        isCheap = header.getAlgorithm().equals(JWSAlgorithm.ES256);
        if (isCheap) {
            PrivateKey privateKey = Es256Signer.importKey(key.toECKey());
            signingFunction = input -> Es256Signer.signBytes(privateKey, input);
        } else {
            // The import of a large key is as slow as a signature, so it too is left to the signing thread.
            AtomicReference<@Nullable JWSSigner> signer = new AtomicReference<>();
            signingFunction = input -> signBytes(
                    requireNonNull(signer.updateAndGet(known -> known == null ? createSigner(key) : known)),
                    header,
                    input);
        }
    }

    /** Parses a private JWK. The library's message is withheld, since it may quote the key. */
    static ProofKey parseKey(Map<String, Object> privateJwk) {
        try {
            return new ProofKey(JWK.parse(privateJwk));
        } catch (ParseException | JOSEException | RuntimeException e) {
            throw createRejection();
        }
    }

    static ECKey generateJwk() {
        try {
            return new ECKeyGenerator(Curve.P_256).generate();
        } catch (JOSEException e) {
            throw new IllegalStateException("Cannot generate a P-256 key", e);
        }
    }

    /** Returns whether a signature costs about as much as the rest of a request, so that an event loop may make it. */
    boolean isCheap() {
        return isCheap;
    }

    /** Returns the header in base64url. The caller must not modify it. */
    byte[] getEncodedHeader() {
        return encodedHeader;
    }

    /** Returns the JWS signature. A key that is not cheap throws {@code invalid_request} if it proves unusable. */
    byte[] signBytes(byte[] input) {
        return signingFunction.apply(input);
    }

    private static JWSAlgorithm selectAlgorithm(JWK key) throws JOSEException {
        if (!key.isPrivate() || !KeyLimits.isSupported(key)) {
            throw createRejection();
        }
        if (key instanceof ECKey ecKey) {
            return ECDSA.resolveAlgorithm(ecKey.getCurve());
        }
        if (key.size() < MIN_RSA_BITS) {
            throw createRejection();
        }
        return key.getAlgorithm() == null
                ? JWSAlgorithm.RS256
                : JWSAlgorithm.parse(key.getAlgorithm().getName());
    }

    private static JWSSigner createSigner(JWK key) {
        Provider provider = NativeCrypto.findProvider().orElse(null);
        try {
            JWSSigner signer;
            if (key instanceof ECKey ecKey) {
                signer = new ECDSASigner(ecKey.toECPrivateKey(provider));
            } else {
                PrivateKey rsaKey = key.toRSAKey().toPrivateKey();
                signer = new RSASSASigner(
                        provider == null
                                ? rsaKey
                                : (PrivateKey)
                                        KeyFactory.getInstance("RSA", provider).translateKey(rsaKey));
            }
            signer.getJCAContext().setProvider(provider);
            return signer;
        } catch (JOSEException | GeneralSecurityException | RuntimeException e) {
            throw createRejection();
        }
    }

    private static byte[] signBytes(JWSSigner signer, JWSHeader header, byte[] input) {
        try {
            return signer.sign(header, input).decode();
        } catch (JOSEException | RuntimeException e) {
            throw createRejection();
        }
    }

    private static LtqException createRejection() {
        return new LtqException(
                ErrorCode.INVALID_REQUEST,
                "podCredential.privateJwk must be a private EC key, or a private RSA key of " + MIN_RSA_BITS + " to "
                        + KeyLimits.MAX_RSA_BITS + " bits with an exponent of at most "
                        + KeyLimits.MAX_RSA_EXPONENT_BITS + " bits");
    }
}
