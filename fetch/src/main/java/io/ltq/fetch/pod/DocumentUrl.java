package io.ltq.fetch.pod;

import org.jspecify.annotations.Nullable;

/**
 * An http(s) URL in the normal form of RFC 3986, section 6.2. It consists of visible ASCII characters, so it is safe
 * in a request line, and has a path but neither user information nor a fragment.
 *
 * @param pathStart the index in {@code text} of the path's first slash
 */
public record DocumentUrl(String text, int pathStart) {
    /** RFC 9110, section 4.1, recommends that servers accept 8,000 octets; few accept many more. */
    public static final int MAX_LENGTH = 8192;

    /** Returns the normal form of {@code iri}, or null if it is not an http(s) IRI within {@link #MAX_LENGTH}. */
    public static @Nullable DocumentUrl parse(String iri) {
        String text = iri;
        int pathStart = UrlNormalizer.findPathStartIfNormal(iri);
        if (pathStart < 0) {
            text = UrlNormalizer.normalizeUrl(iri);
            if (text == null) {
                return null;
            }
            pathStart = UrlNormalizer.findPathStart(text);
            if (text.lastIndexOf('*', pathStart) >= 0) {
                return null;
            }
        }
        return text.length() > MAX_LENGTH ? null : new DocumentUrl(text, pathStart);
    }

    /** Returns scheme, host and, unless it is the default, port. */
    public String getOrigin() {
        return text.substring(0, pathStart);
    }

    public String getTextWithoutQuery() {
        int queryStart = text.indexOf('?', pathStart);
        return queryStart < 0 ? text : text.substring(0, queryStart);
    }
}
