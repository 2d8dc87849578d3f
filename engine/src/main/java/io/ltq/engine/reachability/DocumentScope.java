package io.ltq.engine.reachability;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteSearch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps IRIs, given in UTF-8, to document URLs, and tests those against {@code reachability.within}. Immutable. */
public final class DocumentScope {
    private static final byte[] HTTP = "http://".getBytes(UTF_8);
    private static final byte[] HTTPS = "https://".getBytes(UTF_8);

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
        if (!hasScheme(bytes, offset, length, HTTPS) && !hasScheme(bytes, offset, length, HTTP)) {
            return 0;
        }
        return ByteSearch.findEither(bytes, offset + HTTP.length, offset + length, '#', '#') - offset;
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

    private static boolean hasScheme(byte[] bytes, int offset, int length, byte[] scheme) {
        if (length <= scheme.length) {
            return false;
        }
        for (int index = 0; index < scheme.length; index++) {
            byte actual = bytes[offset + index];
            if (actual != scheme[index] && Character.toLowerCase(actual & 0xFF) != scheme[index]) {
                return false;
            }
        }
        return true;
    }
}
