package io.ltq.engine.reachability;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.spi.UrlPaths;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Maps IRIs, given in UTF-8, to document URLs, and tests those against {@code reachability.within}. Immutable. */
public final class DocumentScope {
    // The first eight bytes of an IRI as a little-endian word, and the bits that make its scheme lower case.
    private static final long HTTP = ByteSearch.readLong("http://\0".getBytes(UTF_8), 0);
    private static final long HTTPS = ByteSearch.readLong("https://".getBytes(UTF_8), 0);
    private static final long HTTP_CASE_BITS = 0x20202020L;
    private static final long HTTPS_CASE_BITS = 0x2020202020L;
    private static final int HTTP_LENGTH = "http://".length();

    private static final byte[] NIL = Vocabulary.NIL.getBytes(UTF_8);

    private static final Pattern URL_PARTS = Pattern.compile(
            "(?<scheme>https?://)(?:[^/?]*@)?(?<authority>[^/?]*)(?<path>/[^?]*)?(?<query>.*)",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    /** Contains every URL. */
    public static final DocumentScope UNRESTRICTED = new DocumentScope(null);

    private final List<String> prefixes;

    DocumentScope(@Nullable List<String> within) {
        prefixes = Objects.requireNonNullElse(within, List.of("")).stream()
                .map(DocumentScope::normalizePrefix)
                .toList();
    }

    /** Returns {@code iri} without its fragment, or null if it is {@code rdf:nil} or not an http(s) IRI. */
    public static @Nullable String findDocumentUrl(String iri) {
        byte[] bytes = iri.getBytes(UTF_8);
        int urlLength = findUrlLength(bytes, 0, bytes.length);
        return urlLength == 0 ? null : new String(bytes, 0, urlLength, UTF_8);
    }

    /** Returns the length of an encoded term without its fragment, or 0 if it is {@code rdf:nil} or not an http(s) IRI. */
    public static int findUrlLength(byte[] bytes, int offset, int length) {
        if (!hasHttpScheme(bytes, offset, length)
                || (length == NIL.length && Arrays.equals(bytes, offset, offset + length, NIL, 0, length))) {
            return 0;
        }
        return ByteSearch.findEither(bytes, offset + HTTP_LENGTH, offset + length, '#', '#') - offset;
    }

    public boolean isUnrestricted() {
        return prefixes.contains("");
    }

    /** Tests the URL that would be requested, which {@code /alice/%2e%2e/bob} shows to differ from the one written. */
    public boolean containsUrl(byte[] bytes, int offset, int length) {
        if (isUnrestricted()) {
            return true;
        }
        String url = normalizeUrl(new String(bytes, offset, length, UTF_8));
        return prefixes.stream().anyMatch(url::startsWith);
    }

    /** A prefix may end within a host or a segment, so it is normalized as if that went on. */
    private static String normalizePrefix(String prefix) {
        return StringUtils.chop(normalizeUrl(prefix + "x", ""));
    }

    /** Returns the form of {@code url} that a fetcher requests. */
    public static String normalizeUrl(String url) {
        return normalizeUrl(url, "/");
    }

    private static String normalizeUrl(String url, String emptyPath) {
        Matcher parts = URL_PARTS.matcher(url);
        if (!parts.matches()) {
            return url;
        }
        // String.toLowerCase is quadratic for some characters.
        String origin = (parts.group("scheme") + parts.group("authority"))
                .codePoints()
                .map(Character::toLowerCase)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
        String defaultPort = origin.startsWith("https") ? ":443" : ":80";
        return (origin.endsWith(defaultPort) ? origin.substring(0, origin.length() - defaultPort.length()) : origin)
                + (parts.group("path") == null ? emptyPath : UrlPaths.normalizePath(parts.group("path")))
                + UrlPaths.normalizeEscapes(parts.group("query"));
    }

    private static boolean hasHttpScheme(byte[] bytes, int offset, int length) {
        if (length <= HTTP_LENGTH) {
            return false;
        }
        long word = ByteSearch.readLong(bytes, offset);
        return ((word | HTTP_CASE_BITS) & (-1L >>> Byte.SIZE)) == HTTP
                || ((word | HTTPS_CASE_BITS) == HTTPS && length > Long.BYTES);
    }
}
