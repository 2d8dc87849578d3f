package io.ltq.engine.reachability;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteSearch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps IRIs, given in UTF-8, to document URLs, and tests those against {@code reachability.within}. Immutable. */
public final class DocumentScope {
    // The first eight bytes of an IRI as a little-endian word, and the bits that make its scheme lower case.
    private static final long HTTP = ByteSearch.readLong("http://\0".getBytes(UTF_8), 0);
    private static final long HTTPS = ByteSearch.readLong("https://".getBytes(UTF_8), 0);
    private static final long HTTP_CASE_BITS = 0x20202020L;
    private static final long HTTPS_CASE_BITS = 0x2020202020L;
    private static final int HTTP_LENGTH = "http://".length();

    /** Contains every URL. */
    public static final DocumentScope UNRESTRICTED = new DocumentScope(null);

    private final byte[][] prefixes;

    DocumentScope(@Nullable List<String> within) {
        prefixes = Objects.requireNonNullElse(within, List.of("")).stream()
                .map(prefix -> prefix.getBytes(UTF_8))
                .toArray(byte[][]::new);
    }

    /** Returns {@code iri} without its fragment, or null if it is not an http(s) IRI. */
    public static @Nullable String findDocumentUrl(String iri) {
        byte[] bytes = iri.getBytes(UTF_8);
        int urlLength = findUrlLength(bytes, 0, bytes.length);
        return urlLength == 0 ? null : new String(bytes, 0, urlLength, UTF_8);
    }

    /** Returns the length of an encoded term without its fragment, or 0 if it is not an http(s) IRI. */
    public static int findUrlLength(byte[] bytes, int offset, int length) {
        if (!hasHttpScheme(bytes, offset, length)) {
            return 0;
        }
        return ByteSearch.findEither(bytes, offset + HTTP_LENGTH, offset + length, '#', '#') - offset;
    }

    public boolean isUnrestricted() {
        return prefixes.length == 1 && prefixes[0].length == 0;
    }

    public boolean containsUrl(byte[] bytes, int offset, int length) {
        for (byte[] prefix : prefixes) {
            if (prefix.length <= length
                    && Arrays.equals(bytes, offset, offset + prefix.length, prefix, 0, prefix.length)) {
                return true;
            }
        }
        return false;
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
