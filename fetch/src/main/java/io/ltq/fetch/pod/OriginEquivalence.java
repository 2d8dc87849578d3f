package io.ltq.fetch.pod;

import it.unimi.dsi.fastutil.Hash;
import org.jspecify.annotations.Nullable;

/** Equates an origin and all its URLs in normal form, so that a lookup by URL needs no substring. */
final class OriginEquivalence implements Hash.Strategy<String> {
    @Override
    public int hashCode(String url) {
        int hash = 0;
        for (int index = 0, end = findOriginEnd(url); index < end; index++) {
            hash = 31 * hash + url.charAt(index);
        }
        return hash;
    }

    @Override
    public boolean equals(String url, @Nullable String otherUrl) {
        if (otherUrl == null) {
            return false;
        }
        int end = findOriginEnd(url);
        return end == findOriginEnd(otherUrl) && url.regionMatches(0, otherUrl, 0, end);
    }

    static int findOriginEnd(String url) {
        int pathStart = UrlNormalizer.findPathStart(url);
        return pathStart < 0 ? url.length() : pathStart;
    }
}
