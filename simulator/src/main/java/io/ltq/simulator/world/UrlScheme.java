package io.ltq.simulator.world;

import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.URI;
import java.util.List;

/**
 * Converts between document keys and URLs such as {@code http://host:9001/u42/posts/3}. With an origin per pod, the
 * host 127.0.0.1 becomes a distinct loopback address, and a host name becomes the subdomain {@code u42.host}.
 */
final class UrlScheme {
    private static final String ALIAS_PREFIX = "old/";
    private static final String LOOPBACK_HOST = "127.0.0.1";
    private static final DocumentKind[] KINDS = DocumentKind.values();

    private final OriginLayout layout;
    private final List<URI> originUris;
    private final int podCount;
    private final boolean hasOriginPerPod;

    UrlScheme(WorldSettings settings, OriginLayout layout) {
        this.layout = layout;
        originUris = layout.origins().stream().map(URI::create).toList();
        podCount = settings.podCount();
        hasOriginPerPod = settings.hasVariant(Variant.ORIGIN_PER_POD);
        for (URI origin : originUris) {
            if (origin.getHost() == null) {
                throw new IllegalArgumentException("origin " + origin + " has no valid host name");
            }
            boolean isPlainLoopback = isLoopback(origin) && !layout.usesTls();
            if (hasOriginPerPod && !isPlainLoopback && NetUtil.isValidIpV4Address(origin.getHost())) {
                throw new IllegalArgumentException("origin-per-pod requires plain HTTP on " + LOOPBACK_HOST
                        + " or a host name with a wildcard DNS record, got " + origin);
            }
        }
    }

    List<String> getOriginPatterns() {
        if (!hasOriginPerPod) {
            return layout.origins();
        }
        return originUris.stream()
                .map(origin -> origin.getScheme() + "://" + (isLoopback(origin) ? "127.*.*.*" : "*." + origin.getHost())
                        + ":" + origin.getPort())
                .toList();
    }

    AsciiBuffer appendPodUrl(int pod, AsciiBuffer output) {
        int originIndex = layout.getOriginIndex(pod);
        if (hasOriginPerPod) {
            appendExclusiveOrigin(pod, originUris.get(originIndex), output);
        } else {
            output.append(layout.origins().get(originIndex));
        }
        return output.append("/u").append(pod).append("/");
    }

    AsciiBuffer appendUrl(long document, AsciiBuffer output) {
        return appendRelativePath(document, appendPodUrl(PodContent.getPod(document), output));
    }

    static AsciiBuffer appendRelativePath(long document, AsciiBuffer output) {
        DocumentKind kind = DocumentKind.of(document);
        output.append(DocumentKind.isAlias(document) ? ALIAS_PREFIX : "").append(kind.getPath());
        return kind.isIndexed() ? output.append(DocumentKind.getIndex(document)) : output;
    }

    long resolvePath(CharSequence path) {
        int podEnd = AsciiString.indexOf(path, '/', 1);
        int pod = hasTextAt(path, 0, "/u") ? parseNumber(path, 2, podEnd) : -1;
        if (pod < 0 || pod >= podCount) {
            return PodContent.NO_DOCUMENT;
        }
        boolean isAlias = hasTextAt(path, podEnd + 1, ALIAS_PREFIX);
        int kindStart = podEnd + 1 + (isAlias ? ALIAS_PREFIX.length() : 0);
        for (DocumentKind kind : KINDS) {
            int kindEnd = kindStart + kind.getPath().length();
            if (hasTextAt(path, kindStart, kind.getPath()) && (kind.isIndexed() || kindEnd == path.length())) {
                int index = kind.isIndexed() ? parseNumber(path, kindEnd, path.length()) : 0;
                if (index >= 0 && index <= DocumentKind.MAX_INDEX) {
                    return kind.createKey(pod, index) | (isAlias ? DocumentKind.ALIAS_FLAG : 0);
                }
            }
        }
        return DocumentKind.UNKNOWN.createKey(pod, 0);
    }

    /** A pod with a subdomain exists only under that name, as at a real provider. */
    boolean acceptsAuthority(int pod, CharSequence authority) {
        return !hasOriginPerPod
                || isLoopback(originUris.get(layout.getOriginIndex(pod)))
                || (hasTextAt(authority, 0, "u")
                        && parseNumber(authority, 1, AsciiString.indexOf(authority, '.', 1)) == pod);
    }

    private static void appendExclusiveOrigin(int pod, URI origin, AsciiBuffer output) {
        output.append(origin.getScheme()).append("://");
        if (isLoopback(origin)) {
            output.append("127.").append(1 + (pod >> 16)).append(".");
            output.append((pod >> 8) & 0xFF).append(".").append(pod & 0xFF);
        } else {
            output.append("u").append(pod).append(".").append(origin.getHost());
        }
        output.append(":").append(origin.getPort());
    }

    private static boolean isLoopback(URI origin) {
        return LOOPBACK_HOST.equals(origin.getHost());
    }

    private static boolean hasTextAt(CharSequence path, int offset, String text) {
        return AsciiString.regionMatchesAscii(path, false, offset, text, 0, text.length());
    }

    /** Returns the value of at most eight digits without a leading zero, or -1. */
    private static int parseNumber(CharSequence text, int start, int end) {
        if (end <= start || end - start > 8 || (text.charAt(start) == '0' && end - start > 1)) {
            return -1;
        }
        int value = 0;
        for (int index = start; index < end; index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return value;
    }
}
