package io.ltq.cluster.log;

import com.google.common.hash.Hashing;
import io.ltq.cluster.log.ledger.LogLocation;
import io.ltq.cluster.log.metadata.LogFailures;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * The public id of a query, which locates its first log without a ZooKeeper node per query.
 *
 * <p>The text is the base64url form of the location, 128 random bits, and a MAC of both under the ledger's key. The MAC
 * lets a node reject an invented id from ledger metadata alone, before it would fence the ledger that the id names.
 */
record QueryId(String text, LogLocation location) {
    private static final int RANDOM_BYTES = 16;
    private static final int SIGNED_BYTES = Long.BYTES + Short.BYTES + RANDOM_BYTES;
    /** Makes the length a multiple of 3 bytes, so that an id has exactly one base64 form. */
    private static final int MAC_BYTES = 10;

    private static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9_-]{48}");
    private static final SecureRandom RANDOM = new SecureRandom();

    static QueryId generateId(LogLocation location, byte[] key) {
        byte[] bytes = new byte[SIGNED_BYTES + MAC_BYTES];
        RANDOM.nextBytes(bytes);
        ByteBuffer buffer = ByteBuffer.wrap(bytes).putLong(location.ledgerId()).putShort((short) location.slot());
        buffer.put(SIGNED_BYTES, computeMac(bytes, key));
        return new QueryId(Base64.getUrlEncoder().encodeToString(bytes), location);
    }

    static boolean isWellFormed(String text) {
        return SYNTAX.matcher(text).matches();
    }

    static QueryId parseId(String text) {
        if (!isWellFormed(text)) {
            throw LogFailures.createNotFound();
        }
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
        return new QueryId(text, new LogLocation(buffer.getLong(), Short.toUnsignedInt(buffer.getShort())));
    }

    boolean isSignedWith(byte[] key) {
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        return MessageDigest.isEqual(computeMac(bytes, key), Arrays.copyOfRange(bytes, SIGNED_BYTES, bytes.length));
    }

    private static byte[] computeMac(byte[] bytes, byte[] key) {
        return Arrays.copyOf(
                Hashing.hmacSha256(key).hashBytes(bytes, 0, SIGNED_BYTES).asBytes(), MAC_BYTES);
    }
}
