package io.ltq.fetch.pod;

import it.unimi.dsi.fastutil.Hash;
import org.jspecify.annotations.Nullable;

/** Equates origins, and their URLs in normal form, that differ only in the first label of the host. */
final class DomainEquivalence implements Hash.Strategy<String> {
    @Override
    public int hashCode(String url) {
        int hash = 0;
        for (int index = findDomainStart(url); index < url.length() && url.charAt(index) != '/'; index++) {
            hash = 31 * hash + url.charAt(index);
        }
        return hash;
    }

    @Override
    public boolean equals(String url, @Nullable String otherUrl) {
        if (otherUrl == null || findHostStart(url) != findHostStart(otherUrl)) {
            return false;
        }
        int start = findDomainStart(url);
        int otherStart = findDomainStart(otherUrl);
        int length = OriginEquivalence.findOriginEnd(url) - start;
        return length == OriginEquivalence.findOriginEnd(otherUrl) - otherStart
                && url.regionMatches(start, otherUrl, otherStart, length);
    }

    /** Returns whether the first label of the host of {@code origin} is exactly {@code *}. */
    static boolean hasWildcardLabel(String origin) {
        return origin.startsWith("*.", findHostStart(origin));
    }

    /** Returns what follows the first label of the host of {@code origin}, such as {@code .pods.example:8443}. */
    static String getDomain(String origin) {
        return origin.substring(findDomainStart(origin));
    }

    private static int findHostStart(String url) {
        return url.indexOf(':') + "://".length();
    }

    private static int findDomainStart(String url) {
        int index = findHostStart(url);
        while (index < url.length() && url.charAt(index) != '/' && UrlPattern.isLabelCharacter(url.charAt(index))) {
            index++;
        }
        return index;
    }
}
