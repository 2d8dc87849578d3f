package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps all spellings of an http(s) IRI to one URL. Nearly all links are normal already, which one scan without
 * allocation establishes; only the others are taken apart.
 */
final class UrlNormalizer {
    private static final Pattern URL_PARTS = Pattern.compile(
            "(https?)://(?:[^/?#]*@)?(\\[[^\\]/?#]*]|[^:/?#@]+)(?::0*(\\d{1,5})|:)?(/[^?#]*)?(\\?[^#]*)?(?:#.*)?",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    private static final int MAX_HOST_LENGTH = 253;
    private static final int MAX_LABEL_LENGTH = 63;
    private static final String LABEL_PATTERN = "[a-z0-9_*-]{1," + MAX_LABEL_LENGTH + "}+";
    private static final Pattern HOST_NAME = Pattern.compile(LABEL_PATTERN + "(?:\\." + LABEL_PATTERN + ")*+");
    private static final HexFormat HEX = HexFormat.of().withUpperCase();
    private static final int MAX_PORT = 65_535;

    private static final String LABEL_CHARACTERS = "abcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final String UNRESERVED_CHARACTERS = LABEL_CHARACTERS + "ABCDEFGHIJKLMNOPQRSTUVWXYZ.~";
    private static final boolean[] LABEL = createTable(LABEL_CHARACTERS);
    private static final boolean[] UNRESERVED = createTable(UNRESERVED_CHARACTERS);
    private static final boolean[] PATH_OR_QUERY = createTable(UNRESERVED_CHARACTERS + "!$&'()*+,;=:@/?");

    private UrlNormalizer() {}

    /** Returns the index of the path if {@code iri} is certainly in normal form, else -1. */
    static int findPathStartIfNormal(String iri) {
        boolean secure = iri.startsWith("https://");
        if (!secure && !iri.startsWith("http://")) {
            return -1;
        }
        int hostStart = secure ? "https://".length() : "http://".length();
        int pathStart = iri.indexOf('/', hostStart);
        return pathStart >= 0
                        && pathStart - hostStart <= MAX_HOST_LENGTH
                        && isNormalAuthority(iri, hostStart, pathStart)
                        && isNormalPath(iri, pathStart)
                ? pathStart
                : -1;
    }

    static int findPathStart(String normalUrl) {
        return normalUrl.indexOf('/', "https://".length());
    }

    /** Returns the normal form of {@code iri}, whose host may contain {@code *}, or null if it is malformed. */
    static @Nullable String normalizeUrl(String iri) {
        Matcher parts = URL_PARTS.matcher(iri);
        if (iri.length() > DocumentUrl.MAX_LENGTH || !parts.matches()) {
            return null;
        }
        String scheme = parts.group(1).toLowerCase(Locale.ROOT);
        String host = normalizeHost(parts.group(2));
        int defaultPort = scheme.equals("https") ? Origin.HTTPS_PORT : Origin.HTTP_PORT;
        int port = parts.group(3) == null ? defaultPort : Integer.parseInt(parts.group(3));
        if (host == null || port == 0 || port > MAX_PORT) {
            return null;
        }
        String path = parts.group(4) == null ? "/" : removeDotSegments(normalizeEscapes(parts.group(4)));
        String query = parts.group(5) == null ? "" : normalizeEscapes(parts.group(5));
        return scheme + "://" + host + (port == defaultPort ? "" : ":" + port) + path + query;
    }

    private static boolean isNormalAuthority(String iri, int start, int end) {
        int labelLength = 0;
        for (int index = start; index < end; index++) {
            char character = iri.charAt(index);
            if (contains(LABEL, character)) {
                boolean hasLeadingZero = labelLength == 0 && character == '0' && contains(LABEL, iri.charAt(index + 1));
                if (hasLeadingZero || ++labelLength > MAX_LABEL_LENGTH) {
                    return false;
                }
            } else if (character == '.' && labelLength > 0) {
                labelLength = 0;
            } else {
                return character == ':' && labelLength > 0 && isNormalPort(iri, index + 1, end);
            }
        }
        return labelLength > 0;
    }

    private static boolean isNormalPort(String iri, int start, int end) {
        int port = 0;
        for (int index = start; index < end; index++) {
            int digit = iri.charAt(index) - '0';
            port = port * 10 + digit;
            if (digit < 0 || digit > 9 || port == 0 || port > MAX_PORT) {
                return false;
            }
        }
        return port != 0 && port != Origin.HTTP_PORT && port != Origin.HTTPS_PORT;
    }

    private static boolean isNormalPath(String iri, int start) {
        char previous = 0;
        for (int index = start; index < iri.length(); index++) {
            char character = iri.charAt(index);
            if (!contains(PATH_OR_QUERY, character) || (character == '.' && previous == '/')) {
                return false;
            }
            previous = character;
        }
        return true;
    }

    private static @Nullable String normalizeHost(String spelling) {
        String host = spelling.chars().allMatch(character -> character < 0x80)
                ? spelling.toLowerCase(Locale.ROOT)
                : InternationalHosts.toAscii(spelling);
        if (host == null) {
            return null;
        }
        if (host.endsWith(".")) {
            host = host.substring(0, host.length() - 1);
        }
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        if (address != null) {
            String literal = NetUtil.toAddressString(address);
            return literal.contains(":") ? "[" + literal + "]" : literal;
        }
        return host.length() <= MAX_HOST_LENGTH && HOST_NAME.matcher(host).matches() ? host : null;
    }

    /** Decodes escaped unreserved characters, and escapes in upper case what a URL cannot contain. */
    private static String normalizeEscapes(String component) {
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
            if (contains(escaped ? UNRESERVED : PATH_OR_QUERY, octet)) {
                result.append((char) octet);
            } else {
                result.append('%').append(HEX.toHexDigits((byte) octet));
            }
        }
        return result.toString();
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

    private static boolean contains(boolean[] table, int character) {
        return character < table.length && table[character];
    }

    private static boolean[] createTable(String characters) {
        boolean[] table = new boolean[128];
        characters.chars().forEach(character -> table[character] = true);
        return table;
    }
}
