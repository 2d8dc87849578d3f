package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.spi.UrlPaths;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
    private static final int MAX_PORT = 65_535;

    private static final String LABEL_CHARACTERS = "abcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final long HTTPS_PREFIX = ByteWords.readWord("https://".getBytes(US_ASCII), 0);
    private static final long HTTP_PREFIX = ByteWords.readWord("http://\0".getBytes(US_ASCII), 0);

    // The bits of a byte's class. Shifting SLASH right gives DOT.
    private static final int NOT_IN_PATH = 1;
    private static final int DOT = 2;
    private static final int SLASH = 4;
    private static final int LABEL = 16;

    private static final int[] CLASSES =
            IntStream.range(0, 256).map(UrlNormalizer::classifyByte).toArray();

    private UrlNormalizer() {}

    /** Returns the index of the path if {@code iri} is certainly in normal form, else -1. */
    static int findPathStartIfNormal(byte[] iri) {
        long prefix = iri.length < Long.BYTES ? 0 : ByteWords.readWord(iri, 0);
        if (prefix != HTTPS_PREFIX && (prefix & (-1L >>> Byte.SIZE)) != HTTP_PREFIX) {
            return -1;
        }
        int hostStart = prefix == HTTPS_PREFIX ? "https://".length() : "http://".length();
        int pathStart = ByteSearch.findEither(iri, hostStart, iri.length, '/', '/');
        return pathStart < iri.length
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
        String path = parts.group(4) == null ? "/" : UrlPaths.normalizePath(parts.group(4));
        String query = parts.group(5) == null ? "" : UrlPaths.normalizeEscapes(parts.group(5));
        return scheme + "://" + host + (port == defaultPort ? "" : ":" + port) + path + query;
    }

    private static boolean isNormalAuthority(byte[] iri, int start, int end) {
        int labelLength = 0;
        for (int index = start; index < end; index++) {
            byte character = iri[index];
            if (isLabelByte(character)) {
                boolean hasLeadingZero = labelLength == 0 && character == '0' && isLabelByte(iri[index + 1]);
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

    private static boolean isNormalPort(byte[] iri, int start, int end) {
        int port = 0;
        for (int index = start; index < end; index++) {
            int digit = iri[index] - '0';
            port = port * 10 + digit;
            if (digit < 0 || digit > 9 || port == 0 || port > MAX_PORT) {
                return false;
            }
        }
        return port != 0 && port != Origin.HTTP_PORT && port != Origin.HTTPS_PORT;
    }

    /** The loop has no branch that depends on the bytes. */
    private static boolean isNormalPath(byte[] iri, int start) {
        int violations = 0;
        int previousClass = 0;
        for (int index = start; index < iri.length; index++) {
            int byteClass = CLASSES[iri[index] & 0xff];
            violations |= byteClass & (NOT_IN_PATH | previousClass >> 1);
            previousClass = byteClass;
        }
        return violations == 0;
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

    private static boolean isLabelByte(byte character) {
        return (CLASSES[character & 0xff] & LABEL) != 0;
    }

    private static int classifyByte(int character) {
        return (UrlPaths.isAllowed(character) ? 0 : NOT_IN_PATH)
                | (character == '.' ? DOT : 0)
                | (character == '/' ? SLASH : 0)
                | (LABEL_CHARACTERS.indexOf(character) >= 0 ? LABEL : 0);
    }
}
