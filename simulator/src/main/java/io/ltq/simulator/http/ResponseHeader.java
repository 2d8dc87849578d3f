package io.ltq.simulator.http;

import java.nio.charset.StandardCharsets;

/** The header fields that pods send, with their index in the HPACK static table (RFC 7541, appendix A) or 0. */
enum ResponseHeader {
    CACHE_CONTROL("cache-control", 24),
    CONTENT_LENGTH("content-length", 28),
    CONTENT_TYPE("content-type", 31),
    ETAG("etag", 34),
    LINK("link", 45),
    LOCATION("location", 46),
    VARY("vary", 59),
    WWW_AUTHENTICATE("www-authenticate", 61),
    WAC_ALLOW("wac-allow", 0),
    DPOP_NONCE("dpop-nonce", 0);

    @SuppressWarnings("ImmutableEnumChecker") // Only ever copied to socket buffers.
    final byte[] nameBytes;

    final int staticTableIndex;

    ResponseHeader(String name, int staticTableIndex) {
        nameBytes = name.getBytes(StandardCharsets.US_ASCII);
        this.staticTableIndex = staticTableIndex;
    }
}
