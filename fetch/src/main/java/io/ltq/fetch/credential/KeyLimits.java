package io.ltq.fetch.credential;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import java.text.ParseException;
import java.util.LinkedHashMap;

/** Bounds the size of the keys that users and issuers supply, and the cost of a signature with one. */
public final class KeyLimits {
    public static final int MAX_RSA_BITS = 8192;

    /** Keys in use have the exponent 65537. The time to verify a signature is proportional to its length. */
    public static final int MAX_RSA_EXPONENT_BITS = 64;

    /** A coordinate of P-521 has 66 bytes. */
    private static final int MAX_COORDINATE_BYTES = 66;

    private KeyLimits() {}

    /** Returns whether {@code key} is an EC or RSA key within the limits. A number may have a leading zero byte. */
    public static boolean isSupported(JWK key) {
        if (key instanceof RSAKey rsaKey) {
            return rsaKey.getModulus().decode().length <= MAX_RSA_BITS / Byte.SIZE + 1
                    && rsaKey.getPublicExponent().decode().length <= MAX_RSA_EXPONENT_BITS / Byte.SIZE + 1;
        }
        return key instanceof ECKey ecKey
                && ecKey.getX().decode().length <= MAX_COORDINATE_BYTES + 1
                && ecKey.getY().decode().length <= MAX_COORDINATE_BYTES + 1;
    }

    /** Returns the public key without its optional members, such as {@code kid} and certificates. */
    public static JWK removeOptionalMembers(JWK key) throws ParseException {
        return JWK.parse(new LinkedHashMap<String, Object>(key.getRequiredParams()));
    }
}
