package io.ltq.bench.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares URLs with the prefixes of {@code within}, after the syntax-based normalization of RFC 3986. */
final class UrlPrefixes {
    private static final Pattern ORIGIN = Pattern.compile("(?i)^(https?://)(?:[^/?]*@)?([^/?]*)");
    private static final Pattern ESCAPE_OR_OTHER = Pattern.compile("%(\\p{XDigit}{2})|[^\\w.~!$&'()*+,;=:@/?-]");

    /** The first dot segment of a path, with the segment that it removes. */
    private static final Pattern DOT_SEGMENT =
            Pattern.compile("^([^?]*?)(?:(?:/(?!\\.\\.?/)[^/?]*+)?/\\.\\.|/\\.)(?:/|(?=\\?|$))");

    private UrlPrefixes() {}

    static boolean hasPrefix(String url, String prefix) {
        // The appended letter keeps the last part of the prefix from being taken for a whole port or segment.
        String normalPrefix = normalizeUrl(prefix + "x");
        return normalizeUrl(url.replaceFirst("^([^/]*//[^/?]*+)/?", "$1/"))
                .startsWith(normalPrefix.substring(0, normalPrefix.length() - 1));
    }

    private static String normalizeUrl(String url) {
        Matcher origin = ORIGIN.matcher(url);
        if (!origin.find()) {
            return url;
        }
        String rest = ESCAPE_OR_OTHER.matcher(url.substring(origin.end())).replaceAll(match -> {
            byte[] octets = match.group(1) == null
                    ? match.group().getBytes(UTF_8)
                    : HexFormat.of().parseHex(match.group(1));
            String text = new String(octets, UTF_8);
            return text.matches("[\\w.~-]")
                    ? text
                    : HexFormat.of().withPrefix("%").withUpperCase().formatHex(octets);
        });
        while (DOT_SEGMENT.matcher(rest).find()) {
            rest = DOT_SEGMENT.matcher(rest).replaceFirst("$1/");
        }
        return (origin.group(1) + origin.group(2))
                        .toLowerCase(Locale.ROOT)
                        .replaceFirst("^(?:(http:.*):80|(https:.*):443)$", "$1$2")
                + rest;
    }
}
