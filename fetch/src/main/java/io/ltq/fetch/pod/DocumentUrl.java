package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.spi.Representation;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An http(s) URL in the normal form of RFC 3986, section 6.2. It consists of visible ASCII characters, so it is safe
 * in a request line, and has a path but neither user information nor a fragment. It keeps the array in which it was
 * requested, which also goes into the request. Immutable.
 */
public final class DocumentUrl implements Comparable<DocumentUrl> {
    /** RFC 9110, section 4.1, recommends that servers accept 8,000 octets; few accept many more. */
    public static final int MAX_LENGTH = 8192;

    private final byte[] bytes;
    private final int pathStart;
    private final Representation representation;
    private final int hashCode;

    /** {@code pathStart} is the index in {@code text} of the path's first slash. */
    public DocumentUrl(String text, int pathStart) {
        this(text.getBytes(ISO_8859_1), pathStart, Representation.RDF);
    }

    private DocumentUrl(byte[] bytes, int pathStart, Representation representation) {
        this.bytes = bytes;
        this.pathStart = pathStart;
        this.representation = representation;
        // An enum's own hash code varies by process, and so would the collisions in the cache's tables.
        hashCode = ByteWords.hashPrefix(bytes, bytes.length) + representation.ordinal();
    }

    /** Returns the normal form of {@code iri}, or null for the cause that {@link #describeRejection} gives. */
    public static @Nullable DocumentUrl parse(String iri) {
        DocumentUrl url = parseIfNormal(iri.getBytes(UTF_8));
        return url != null ? url : normalizeIri(iri);
    }

    /** As {@link #parse(String)} for an IRI in UTF-8. The array must not be modified afterwards. */
    public static @Nullable DocumentUrl parse(byte[] iri) {
        DocumentUrl url = parseIfNormal(iri);
        return url != null ? url : normalizeIri(new String(iri, UTF_8));
    }

    private static @Nullable DocumentUrl parseIfNormal(byte[] iri) {
        int pathStart = iri.length > MAX_LENGTH ? -1 : UrlNormalizer.findPathStartIfNormal(iri);
        return pathStart < 0 ? null : new DocumentUrl(iri, pathStart, Representation.RDF);
    }

    private static @Nullable DocumentUrl normalizeIri(String iri) {
        String text = UrlNormalizer.normalizeUrl(iri);
        if (text == null || text.length() > MAX_LENGTH) {
            return null;
        }
        int pathStart = UrlNormalizer.findPathStart(text);
        return text.lastIndexOf('*', pathStart) >= 0 || PathIdentity.hasHiddenDotSegment(text, pathStart)
                ? null
                : new DocumentUrl(text.getBytes(ISO_8859_1), pathStart, Representation.ofUrl(iri));
    }

    /** Returns the URL as a new string. */
    public String text() {
        return new String(bytes, ISO_8859_1);
    }

    /** Returns the URL in an array that must not be modified. */
    public byte[] bytes() {
        return bytes;
    }

    public int pathStart() {
        return pathStart;
    }

    public Representation representation() {
        return representation;
    }

    /** Returns the index of the query's question mark, or the URL's length. */
    public int findPathEnd() {
        return ByteSearch.findEither(bytes, pathStart, bytes.length, '?', '?');
    }

    /** Writes the path and the query. */
    public void writeTarget(ByteBuf output) {
        output.writeBytes(bytes, pathStart, bytes.length - pathStart);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DocumentUrl url
                && hashCode == url.hashCode
                && representation == url.representation
                && Arrays.equals(bytes, url.bytes);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    /** Keeps a {@code HashMap} fast if the author of links chooses URLs with equal hash codes. */
    @Override
    public int compareTo(DocumentUrl other) {
        int order = Arrays.compare(bytes, other.bytes);
        return order != 0 ? order : representation.compareTo(other.representation);
    }

    @Override
    public String toString() {
        return text();
    }

    public DocumentUrl withRepresentation(Representation newRepresentation) {
        return new DocumentUrl(bytes, pathStart, newRepresentation);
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
        return new String(bytes, 0, pathStart, ISO_8859_1);
    }

    public String getTextWithoutQuery() {
        return new String(bytes, 0, findPathEnd(), ISO_8859_1);
    }
}
