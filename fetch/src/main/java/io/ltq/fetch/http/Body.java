package io.ltq.fetch.http;

/** A whole response body after content decoding, and its hash. */
public record Body(byte[] bytes, byte[] sha256) {
    public static Body of(byte[] bytes) {
        return new Body(bytes, Sha256.computeHash(bytes));
    }
}
