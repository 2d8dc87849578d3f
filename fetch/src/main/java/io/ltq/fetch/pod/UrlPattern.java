package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteSearch;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A URL prefix in which each {@code *} matches the rest of one host label or path segment. It ends at a segment
 * boundary and ignores letter case. Immutable.
 */
final class UrlPattern {
    private static final Pattern IPV4_ORIGIN = Pattern.compile("https?://\\d+(\\.(\\d+|\\*)){3}(:\\d+)?");
    private static final Pattern NUMERIC_ORIGIN = Pattern.compile("https?://\\d[\\d.*]*(:\\d+)?");
    private static final Pattern INNER_HOST_WILDCARD = Pattern.compile("\\*[^.:]");
    private static final Pattern INNER_PATH_WILDCARD = Pattern.compile("\\*[^/]");

    private final String origin;
    /** In lower case, without a trailing slash. */
    private final String path;

    private final byte[] pathBytes;
    private final int depth;
    private final boolean hostWildcard;
    /** Whether the host's wildcards match numbers only, so that 127.*.*.* does not match 127.a.example.org. */
    private final boolean ipv4;

    private UrlPattern(String origin, String path) {
        this.origin = origin;
        this.path = path;
        pathBytes = path.getBytes(UTF_8);
        this.depth = path.split("/", -1).length - 1;
        this.hostWildcard = origin.contains("*");
        this.ipv4 = IPV4_ORIGIN.matcher(origin).matches();
    }

    /** Parses {@code text}; an {@link IllegalArgumentException} names it and {@code optionName}. */
    static UrlPattern parse(String text, String optionName) {
        String url = UrlNormalizer.normalizeUrl(text.strip());
        if (url == null || text.contains("?") || text.contains("#")) {
            throw createError(text, optionName, "expected an http:// or https:// URL without query or fragment");
        }
        DocumentUrl parsed = new DocumentUrl(url, UrlNormalizer.findPathStart(url));
        String origin = parsed.getOrigin();
        String path =
                PodLocator.toIdentityForm(parsed).substring(origin.length()).toLowerCase(Locale.ROOT);
        if (INNER_HOST_WILDCARD.matcher(origin).find()
                || INNER_PATH_WILDCARD.matcher(path).find()) {
            throw createError(text, optionName, "* must end a host label or a path segment");
        }
        if (NUMERIC_ORIGIN.matcher(origin).matches()
                && !IPV4_ORIGIN.matcher(origin).matches()) {
            throw createError(text, optionName, "an IPv4 host needs four parts, as in 127.*.*.*");
        }
        return new UrlPattern(origin, path.endsWith("/") ? path.substring(0, path.length() - 1) : path);
    }

    static IllegalArgumentException createError(String text, String optionName, String cause) {
        return new IllegalArgumentException("Invalid " + optionName + " '" + text + "': " + cause);
    }

    String getOrigin() {
        return origin;
    }

    String getPath() {
        return path;
    }

    /** Returns the number of path segments. */
    int getDepth() {
        return depth;
    }

    boolean hasHostWildcard() {
        return hostWildcard;
    }

    boolean matchesOrigin(String candidate) {
        int index = 0;
        for (int patternIndex = 0; patternIndex < origin.length(); patternIndex++) {
            char expected = origin.charAt(patternIndex);
            int start = index;
            if (expected == '*') {
                while (index < candidate.length() && isWildcardCharacter(candidate.charAt(index))) {
                    index++;
                }
            } else if (index < candidate.length() && candidate.charAt(index) == expected) {
                index++;
            }
            if (index == start) {
                return false;
            }
        }
        return index == candidate.length();
    }

    /**
     * Returns the end index of the match in {@code url}, or -1 if the path does not match. It is in UTF-8, has no query within the
     * pattern's depth, and only its ASCII letters may be in upper case.
     */
    int matchPath(byte[] url, int pathStart) {
        int index = pathStart;
        for (byte expected : pathBytes) {
            int start = index;
            if (expected == '*') {
                index = ByteSearch.findEither(url, index, url.length, '/', '/');
            } else if (index < url.length && (byte) AsciiString.toLowerCase((char) url[index]) == expected) {
                index++;
            }
            if (index == start) {
                return -1;
            }
        }
        return index == url.length || url[index] == '/' ? index : -1;
    }

    private boolean isWildcardCharacter(char character) {
        return ipv4 ? character >= '0' && character <= '9' : isLabelCharacter(character);
    }

    static boolean isLabelCharacter(char character) {
        return character != '.' && character != ':';
    }
}
