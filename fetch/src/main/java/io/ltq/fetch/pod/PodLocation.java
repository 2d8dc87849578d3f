package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The pod of a URL, as far as the fetch policy determines it. It refers to the URL instead of copying the pod's key. Immutable. */
public final class PodLocation {
    private final byte[] text;
    private final int keyLength;
    private final long keyHash;
    private final int shard;
    private final OriginRules rules;
    private final boolean matchedPattern;
    private final int originIndex;

    /** The key is the first {@code keyLength} bytes of {@code text}, in UTF-8, of which only ASCII letters may be in upper case. */
    PodLocation(
            byte[] text,
            int keyLength,
            long keyHash,
            int shard,
            OriginRules rules,
            boolean matchedPattern,
            int originIndex) {
        this.text = text;
        this.keyLength = keyLength;
        this.shard = shard;
        this.rules = rules;
        this.matchedPattern = matchedPattern;
        this.originIndex = originIndex;
        this.keyHash = keyHash;
    }

    /** Returns the {@link #keyHash} of a location whose key is {@code podKey}. */
    public static long hashKey(String podKey) {
        int originLength = OriginEquivalence.findOriginEnd(podKey);
        byte[] bytes = podKey.getBytes(UTF_8);
        return hashKey(KeyedHash.hashOrigin(bytes, originLength), bytes, originLength, bytes.length);
    }

    /** The hash of a named origin is computed once, so that a URL costs only its path. */
    static long hashKey(long originHash, byte[] text, int pathStart, int keyLength) {
        return KeyedHash.extendHash(originHash, text, pathStart, keyLength, true);
    }

    /** Returns a keyed hash of {@code url}, which has this location. Equal URLs of one pod have equal hashes. */
    public long hashUrl(DocumentUrl url) {

        return KeyedHash.extendHash(keyHash, url.bytes(), url.pathStart(), url.bytes().length, false)
                + url.representation().ordinal();
    }

    /** Returns the pod's root in lower case and without a trailing slash; the origin if no pattern matched. */
    public String podKey() {
        return new String(text, 0, keyLength, UTF_8).toLowerCase(Locale.ROOT);
    }

    public long keyHash() {
        return keyHash;
    }

    public int shard() {
        return shard;
    }

    public OriginRules rules() {
        return rules;
    }

    /** Returns false if the origin's pods are told apart by storage discovery. */
    public boolean matchedPattern() {
        return matchedPattern;
    }

    /** Returns the index of the origin or of its provider, below {@link PodLocator#getNamedOriginCount}, or -1. */
    public int originIndex() {
        return originIndex;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PodLocation location
                && podKey().equals(location.podKey())
                && shard == location.shard
                && rules.equals(location.rules)
                && matchedPattern == location.matchedPattern
                && originIndex == location.originIndex;
    }

    @Override
    public int hashCode() {
        return shard;
    }

    @Override
    public String toString() {
        return podKey();
    }
}
