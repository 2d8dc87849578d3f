package io.ltq.simulator.auth;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import io.ltq.simulator.content.Digests;
import java.math.BigInteger;
import java.security.Provider;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;
import org.jspecify.annotations.Nullable;

/**
 * P-256 keys derived from a seed, so that all processes of a simulation have the same keys without exchanging them.
 * Anyone who knows the seed has the private keys: they must protect nothing but simulated data.
 */
public final class EcKeys {
    private static final int KEY_BITS = 256;
    private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256r1");

    /** Null, which selects the much slower JDK provider, on platforms where the native library does not load. */
    private static final @Nullable Provider NATIVE_PROVIDER =
            AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null
                    ? AmazonCorrettoCryptoProvider.INSTANCE
                    : null;

    private EcKeys() {}

    public static ECKey deriveKey(long seed, String keyId) {
        BigInteger scalar = new BigInteger(1, Digests.computeSha256(seed + "/" + keyId)).mod(CURVE.getN());
        ECPoint point =
                new FixedPointCombMultiplier().multiply(CURVE.getG(), scalar).normalize();
        return new ECKey.Builder(
                        Curve.P_256,
                        ECKey.encodeCoordinate(KEY_BITS, point.getAffineXCoord().toBigInteger()),
                        ECKey.encodeCoordinate(KEY_BITS, point.getAffineYCoord().toBigInteger()))
                .d(ECKey.encodeCoordinate(KEY_BITS, scalar))
                .keyID(keyId)
                .build();
    }

    static JWSSigner createSigner(ECKey key) throws JOSEException {
        ECDSASigner signer = new ECDSASigner(key.toECPrivateKey(NATIVE_PROVIDER));
        signer.getJCAContext().setProvider(NATIVE_PROVIDER);
        return signer;
    }

    static JWSVerifier createVerifier(ECKey key) throws JOSEException {
        ECDSAVerifier verifier = new ECDSAVerifier(key.toECPublicKey(NATIVE_PROVIDER));
        verifier.getJCAContext().setProvider(NATIVE_PROVIDER);
        return verifier;
    }
}
