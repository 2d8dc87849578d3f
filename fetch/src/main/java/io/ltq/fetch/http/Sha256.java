package io.ltq.fetch.http;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 with one reused digest per thread. */
public final class Sha256 {
    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::createDigest);

    private Sha256() {}

    public static byte[] computeHash(byte[] bytes) {
        return computeHash(bytes, 0, bytes.length);
    }

    static byte[] computeHash(byte[] bytes, int start, int end) {
        MessageDigest digest = DIGEST.get();
        digest.update(bytes, start, end - start);
        return digest.digest();
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every Java platform must provide SHA-256", e);
        }
    }
}
