package io.ltq.fetch.pod;

import io.ltq.engine.spi.Representation;
import org.jspecify.annotations.Nullable;

/**
 * An http(s) URL in the normal form of RFC 3986, section 6.2. It consists of visible ASCII characters, so it is safe
 * in a request line, and has a path but neither user information nor a fragment.
 *
 * @param pathStart the index in {@code text} of the path's first slash
 */
public record DocumentUrl(String text, int pathStart, Representation representation) {
    /** RFC 9110, section 4.1, recommends that servers accept 8,000 octets; few accept many more. */
    public static final int MAX_LENGTH = 8192;

    public DocumentUrl(String text, int pathStart) {
        this(text, pathStart, Representation.RDF);
    }

    /** Returns the normal form of {@code iri}, or null for the cause that {@link #describeRejection} gives. */
    public static @Nullable DocumentUrl parse(String iri) {
        String text = iri;
        Representation representation = Representation.RDF;
        int pathStart = UrlNormalizer.findPathStartIfNormal(iri);
        if (pathStart < 0) {
            text = UrlNormalizer.normalizeUrl(iri);
            if (text == null) {
                return null;
            }
            representation = Representation.ofUrl(iri);
            pathStart = UrlNormalizer.findPathStart(text);
            if (text.lastIndexOf('*', pathStart) >= 0 || PathIdentity.hasHiddenDotSegment(text, pathStart)) {
                return null;
            }
        }
        return text.length() > MAX_LENGTH ? null : new DocumentUrl(text, pathStart, representation);
    }

    /** An enum's own hash code varies by process, and so would the collisions in the cache's tables. */
    @Override
    public int hashCode() {
        return 31 * text.hashCode() + representation.ordinal();
    }

    /** Returns the key under which responses are stored and requests are joined. */
    public String getCacheKey() {
        return representation.qualifyUrl(text);
    }

    /** Returns why {@link #parse} returns null for {@code iri}. */
    public static String describeRejection(String iri) {
        String text = iri.length() > MAX_LENGTH ? iri : UrlNormalizer.normalizeUrl(iri);
        if (text != null && text.length() > MAX_LENGTH) {
            return "The URL has " + text.length() + " characters; the limit is " + MAX_LENGTH;
        }
        return text != null && PathIdentity.hasHiddenDotSegment(text, UrlNormalizer.findPathStart(text))
                ? "The URL's path has an escaped dot segment, such as ..%2F, so its pod depends on the server"
                : "The URL is not a valid http or https URL";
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
