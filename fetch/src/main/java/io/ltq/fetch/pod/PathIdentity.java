package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Equates the paths that some server or proxy treats as one, although RFC 3986 distinguishes them. Counting two pods as one
 * never exceeds the limit, so every known leniency is applied: repeated decoding (a proxy, then its server), backslashes, repeated
 * slashes, path parameters (servlet containers), trailing dots and spaces (Windows), and Unicode composition (macOS).
 *
 * <p>A dot segment that appears only after those steps is the exception. {@code /bob/..%2Falice/} is in Alice's pod for nginx and
 * in Bob's for Community Solid Server, so no identity is safe and the URL is refused. See journal/pod-identity.md.
 */
final class PathIdentity {
    private static final Pattern SEPARATOR = Pattern.compile("[/\\\\]");
    /** What follows these characters in a segment is a parameter, or is cut off by a server that gets the decoded path. */
    private static final Pattern SEGMENT_END = Pattern.compile("[;?#\\x00]");

    private static final Pattern DOT_SEGMENT = Pattern.compile("\\.\\.? *+");

    private PathIdentity() {}

    /** Returns whether the first {@code segmentCount} segments of {@code url}, which is in normal form, are their own identity. */
    static boolean isPlain(DocumentUrl url, int segmentCount) {
        byte[] bytes = url.bytes();
        byte previous = 0;
        int slashCount = 0;
        for (int index = url.pathStart(); index < bytes.length && slashCount <= segmentCount; index++) {
            byte character = bytes[index];
            if (character == '%'
                    || character == ';'
                    || character == '?'
                    || (character == '/' && (previous == '/' || previous == '.'))) {
                return false;
            }
            slashCount += character == '/' ? 1 : 0;
            previous = character;
        }
        return previous != '.';
    }

    static boolean hasHiddenDotSegment(String url, int pathStart) {
        return splitSegments(
                        new DocumentUrl(url, pathStart).getTextWithoutQuery().substring(pathStart))
                .stream()
                .anyMatch(DOT_SEGMENT.asMatchPredicate());
    }

    static String toIdentityPath(String path) {
        StringBuilder identity = new StringBuilder("/");
        for (String segment : splitSegments(path)) {
            if (identity.charAt(identity.length() - 1) != '/') {
                identity.append('/');
            }
            int end = segment.length();
            while (end > 0 && (segment.charAt(end - 1) == '.' || segment.charAt(end - 1) == ' ')) {
                end--;
            }
            identity.append(segment, 0, end);
        }
        return identity.toString();
    }

    private static List<String> splitSegments(String path) {
        return Arrays.stream(SEPARATOR.split(Normalizer.normalize(decodeRepeatedly(path), Normalizer.Form.NFC), -1))
                .map(segment -> SEGMENT_END.split(segment, 2)[0])
                .toList();
    }

    /** Decodes until no escape remains, in one pass: an escape is reduced as soon as its last digit is appended. */
    private static String decodeRepeatedly(String path) {
        byte[] bytes = new byte[path.length()];
        int length = 0;
        for (int index = 0; index < path.length(); index++) {
            bytes[length++] = (byte) path.charAt(index);
            while (length >= 3
                    && bytes[length - 3] == '%'
                    && HexFormat.isHexDigit(bytes[length - 2])
                    && HexFormat.isHexDigit(bytes[length - 1])) {
                bytes[length - 3] = (byte)
                        (HexFormat.fromHexDigit(bytes[length - 2]) * 16 + HexFormat.fromHexDigit(bytes[length - 1]));
                length -= 2;
            }
        }
        return new String(bytes, 0, length, UTF_8);
    }
}
