package io.ltq.fetch.pod;

import it.unimi.dsi.fastutil.Hash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Equates all URLs of an origin, so that a lookup by URL needs no substring. */
final class OriginEquivalence implements Hash.Strategy<DocumentUrl> {
    @Override
    public int hashCode(DocumentUrl url) {
        return ByteWords.hashPrefix(url.bytes(), url.pathStart());
    }

    @Override
    public boolean equals(DocumentUrl url, @Nullable DocumentUrl other) {
        return other != null && Arrays.equals(url.bytes(), 0, url.pathStart(), other.bytes(), 0, other.pathStart());
    }

    /** Returns a key that stands for {@code origin}. */
    static DocumentUrl toKey(String origin) {
        return new DocumentUrl(origin + "/", origin.length());
    }

    static int findOriginEnd(String url) {
        int pathStart = UrlNormalizer.findPathStart(url);
        return pathStart < 0 ? url.length() : pathStart;
    }
}
