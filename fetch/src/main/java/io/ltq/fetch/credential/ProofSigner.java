package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.pod.DocumentUrl;
import java.io.IOException;
import java.security.Provider;
import java.text.ParseException;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs DPoP proofs (RFC 9449) with one key, and remembers each server's latest nonce. Thread-safe. */
final class ProofSigner {
    static final String NONCE_ERROR = "use_dpop_nonce";

    private static final JOSEObjectType PROOF_TYPE = new JOSEObjectType("dpop+jwt");
    private static final int MAX_NONCE_COUNT = 256;
    private static final int MAX_NONCE_LENGTH = 512;
    private static final Base64.Encoder BASE64_URL = Base64.getUrlEncoder().withoutPadding();
    private static final ThreadLocal<ProofClaimsEncoder> CLAIMS_ENCODER =
            ThreadLocal.withInitial(ProofClaimsEncoder::new);

    private interface SigningFunction {
        byte[] signBytes(byte[] input) throws JOSEException;
    }

    private final SigningFunction signer;
    private final JWSHeader header;
    private final String encodedHeader;
    private final Cache<String, String> noncesByOrigin = Caffeine.newBuilder()
            .maximumSize(MAX_NONCE_COUNT)
            .executor(Runnable::run)
            .build();

    private ProofSigner(SigningFunction signer, JWSHeader header) {
        this.signer = signer;
        this.header = header;
        encodedHeader = header.toBase64URL().toString();
    }

    /** Parses a private JWK. The library's message is withheld, since it may quote the key. */
    static ProofSigner parseKey(Map<String, Object> privateJwk) {
        try {
            return createSigner(JWK.parse(privateJwk));
        } catch (ParseException | JOSEException | RuntimeException e) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "podCredential.privateJwk must be a private EC key, or a private RSA key of at least 2048 bits");
        }
    }

    static ProofSigner generateKey() {
        try {
            return createSigner(new ECKeyGenerator(Curve.P_256).generate());
        } catch (JOSEException e) {
            throw new IllegalStateException("Cannot generate a P-256 key", e);
        }
    }

    /** Returns a signer with the same key and its own nonces: an issuer's nonce is not valid at its origin's pods. */
    ProofSigner copyKey() {
        return new ProofSigner(signer, header);
    }

    /** Returns a new proof; {@code tokenHash} is null in a request for a token. */
    HeaderField createProof(String method, DocumentUrl url, @Nullable String tokenHash) {
        String nonce = noncesByOrigin.estimatedSize() == 0 ? null : noncesByOrigin.getIfPresent(url.getOrigin());
        try {
            byte[] claims = CLAIMS_ENCODER.get().encodeClaims(method, url, tokenHash, nonce);
            String signingInput = encodedHeader + "." + BASE64_URL.encodeToString(claims);
            byte[] signature = signer.signBytes(signingInput.getBytes(US_ASCII));
            return new HeaderField(HeaderField.Name.DPOP, signingInput + "." + BASE64_URL.encodeToString(signature));
        } catch (IOException | JOSEException e) {
            throw new IllegalStateException("Cannot sign a DPoP proof with " + header.getAlgorithm(), e);
        }
    }

    /** Stores {@code nonce} for the origin of {@code url} and returns whether it is usable. */
    boolean storeNonce(DocumentUrl url, @Nullable String nonce) {
        if (nonce == null || nonce.length() > MAX_NONCE_LENGTH) {
            return false;
        }
        noncesByOrigin.put(url.getOrigin(), nonce);
        return true;
    }

    private static ProofSigner createSigner(JWK key) throws JOSEException {
        JWSSigner signer;
        JWSAlgorithm algorithm;
        if (key instanceof ECKey ecKey) {
            Provider provider = NativeCrypto.findProvider().orElse(null);
            ECDSASigner ecSigner = new ECDSASigner(ecKey.toECPrivateKey(provider));
            ecSigner.getJCAContext().setProvider(provider);
            signer = ecSigner;
            algorithm = ecSigner.supportedECDSAAlgorithm();
        } else {
            signer = new RSASSASigner(key.toRSAKey());
            algorithm = key.getAlgorithm() == null
                    ? JWSAlgorithm.RS256
                    : JWSAlgorithm.parse(key.getAlgorithm().getName());
        }
        JWSHeader header = new JWSHeader.Builder(algorithm)
                .type(PROOF_TYPE)
                .jwk(key.toPublicJWK())
                .build();
        SigningFunction function = signer instanceof ECDSASigner ecSigner && algorithm.equals(JWSAlgorithm.ES256)
                ? input -> Es256Signer.signBytes(ecSigner.getPrivateKey(), input)
                : input -> signer.sign(header, input).decode();
        // A key that parses but cannot sign fails here rather than in the scheduler.
        function.signBytes(new byte[1]);
        return new ProofSigner(function, header);
    }
}
