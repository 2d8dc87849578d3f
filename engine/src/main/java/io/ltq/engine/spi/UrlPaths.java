package io.ltq.engine.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;

/**
 * The normal form of a URL's path and query, by RFC 3986, section 6.2.2. A fetcher requests that form, and {@code
 * reachability.within} applies to it.
 */
public final class UrlPaths {
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private UrlPaths() {}

    /** Returns whether a path or a query may have {@code character} without an escape. */
    public static boolean isAllowed(int character) {
        return isUnreserved(character) || "!$&'()*+,;=:@/?".indexOf(character) >= 0;
    }

    /** Requires that {@code path} starts with a slash. */
    public static String normalizePath(String path) {
        return removeDotSegments(normalizeEscapes(path));
    }

    /** Decodes escaped unreserved characters, and escapes in upper case what a URL cannot contain. */
    public static String normalizeEscapes(String component) {
        byte[] bytes = component.getBytes(UTF_8);
        StringBuilder result = new StringBuilder(bytes.length);
        int index = 0;
        while (index < bytes.length) {
            int octet = bytes[index++] & 0xff;
            boolean escaped = octet == '%'
                    && index + 1 < bytes.length
                    && HexFormat.isHexDigit(bytes[index])
                    && HexFormat.isHexDigit(bytes[index + 1]);
            if (escaped) {
                octet = HexFormat.fromHexDigit(bytes[index]) * 16 + HexFormat.fromHexDigit(bytes[index + 1]);
                index += 2;
            }
            if (escaped ? isUnreserved(octet) : isAllowed(octet)) {
                result.append((char) octet);
            } else {
                result.append('%').append(HEX.toHexDigits((byte) octet));
            }
        }
        return result.toString();
    }

    private static boolean isUnreserved(int character) {
        return character < 0x80 && (Character.isLetterOrDigit(character) || "-._~".indexOf(character) >= 0);
    }

    private static String removeDotSegments(String path) {
        Deque<String> segments = new ArrayDeque<>();
        for (String segment : path.substring(1).split("/", -1)) {
            if (segment.equals("..")) {
                segments.pollLast();
            } else if (!segment.equals(".")) {
                segments.add(segment);
            }
        }
        if (path.endsWith("/.") || path.endsWith("/..")) {
            segments.add("");
        }
        return "/" + String.join("/", segments);
    }
}
