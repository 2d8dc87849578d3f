package io.ltq.fetch.pod;

/**
 * The parts of a normalized origin.
 *
 * @param host a host name or an IP address, without brackets
 * @param authority the value of the Host header
 */
public record Origin(boolean secure, String host, int port, String authority) {
    static final int HTTP_PORT = 80;
    static final int HTTPS_PORT = 443;

    /** Splits {@code origin}, a value of {@link DocumentUrl#getOrigin}. */
    public static Origin parse(String origin) {
        boolean secure = origin.startsWith("https:");
        String authority = origin.substring(origin.indexOf("//") + 2);
        int colonIndex = authority.lastIndexOf(':');
        boolean hasPort = colonIndex > authority.lastIndexOf(']');
        String host = hasPort ? authority.substring(0, colonIndex) : authority;
        int defaultPort = secure ? HTTPS_PORT : HTTP_PORT;
        return new Origin(
                secure,
                host.startsWith("[") ? host.substring(1, host.length() - 1) : host,
                hasPort ? Integer.parseInt(authority.substring(colonIndex + 1)) : defaultPort,
                authority);
    }
}
