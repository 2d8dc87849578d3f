package io.ltq.fetch.http;

import java.util.Arrays;

/**
 * A whole response body after content decoding, which is {@code array[start, end)}, and its hash.
 *
 * @param isBorrowed whether {@code array} is the event loop's read buffer, which holds other users' responses too and is
 *     overwritten once {@link Exchange#onComplete} returns
 */
public record Body(byte[] array, int start, int end, boolean isBorrowed, byte[] sha256) {
    public static Body of(byte[] bytes) {
        return new Body(bytes, 0, bytes.length, false, Sha256.computeHash(bytes));
    }

    public static Body borrowRange(byte[] array, int start, int end) {
        return new Body(array, start, end, true, Sha256.computeHash(array, start, end));
    }

    /** Returns the body in an array that the caller may retain. */
    public byte[] toByteArray() {
        return isBorrowed ? Arrays.copyOfRange(array, start, end) : array;
    }
}
