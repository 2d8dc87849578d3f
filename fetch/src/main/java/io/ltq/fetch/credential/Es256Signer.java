package io.ltq.fetch.credential;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.crypto.impl.ECDSA;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import io.ltq.fetch.http.Sha256;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Signature;

/** Signs with ES256, the usual algorithm, without the provider lookup that Nimbus makes for each signature. Thread-safe. */
final class Es256Signer {
    /** The input is hashed in Java, which leaves one native call. */
    private static final String ALGORITHM = "NONEwithECDSA";

    private static final int SIGNATURE_BYTES = 64;
    private static final ThreadLocal<Signature> SIGNATURE = ThreadLocal.withInitial(Es256Signer::createSignature);

    private Es256Signer() {}

    /** Converts {@code key}, which is on the curve P-256, to a form with which signing cannot fail. */
    static PrivateKey importKey(ECKey key) throws JOSEException {
        BigInteger scalar = key.getD().decodeToBigInteger();
        if (scalar.signum() == 0
                || scalar.compareTo(Curve.P_256.toECParameterSpec().getOrder()) >= 0) {
            throw new JOSEException("d is not between 0 and the order of P-256");
        }
        return key.toECPrivateKey(NativeCrypto.findProvider().orElse(null));
    }

    /** Returns the JWS signature of {@code input}. */
    static byte[] signBytes(PrivateKey key, byte[] input) {
        Signature signature = SIGNATURE.get();
        try {
            signature.initSign(key);
            signature.update(Sha256.computeHash(input));
            return ECDSA.transcodeSignatureToConcat(signature.sign(), SIGNATURE_BYTES);
        } catch (GeneralSecurityException | JOSEException e) {
            throw new IllegalStateException("Cannot sign with " + ALGORITHM, e);
        }
    }

    private static Signature createSignature() {
        Provider provider = NativeCrypto.findProvider().orElse(null);
        try {
            return provider == null ? Signature.getInstance(ALGORITHM) : Signature.getInstance(ALGORITHM, provider);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("No provider implements " + ALGORITHM, e);
        }
    }
}
