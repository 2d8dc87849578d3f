package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.Representation;
import java.util.List;
import java.util.stream.Stream;

/**
 * A request header field. Instances are compared by identity: the HPACK encoder refers to an earlier field only if it
 * is the same object, so the size of one user's request reveals nothing about another's token. Immutable.
 */
public final class HeaderField {
    /** The names that the client sends, with their indexes in the static table of RFC 7541; 0 if absent from it. */
    public enum Name {
        AUTHORITY("host", 1),
        ACCEPT("accept", 19),
        ACCEPT_ENCODING("accept-encoding", 16),
        AUTHORIZATION("authorization", 23),
        CACHE_CONTROL("cache-control", 24),
        CONTENT_LENGTH("content-length", 28),
        CONTENT_TYPE("content-type", 31),
        DPOP("dpop", 0),
        IF_NONE_MATCH("if-none-match", 41),
        USER_AGENT("user-agent", 58);

        final String text;
        final int staticIndex;

        Name(String text, int staticIndex) {
            this.text = text;
            this.staticIndex = staticIndex;
        }
    }

    public static final HeaderField NO_CACHE = new HeaderField(Name.CACHE_CONTROL, "no-cache");

    static final HeaderField USER_AGENT = new HeaderField(Name.USER_AGENT, "ltq");
    static final List<HeaderField> COMMON_FIELDS = List.of(new HeaderField(Name.ACCEPT_ENCODING, "gzip"), USER_AGENT);

    private static final List<HeaderField> ACCEPT_FIELDS = Stream.of(Representation.values())
            .map(representation -> new HeaderField(Name.ACCEPT, representation.getAcceptHeader()))
            .toList();

    final Name name;
    final byte[] value;

    /** {@code value} must not contain control characters. */
    public HeaderField(Name name, String value) {
        this.name = name;
        this.value = value.getBytes(ISO_8859_1);
    }

    static HeaderField getAcceptField(Representation representation) {
        return ACCEPT_FIELDS.get(representation.ordinal());
    }

    static boolean hasCredential(List<HeaderField> fields) {
        return fields.stream().anyMatch(field -> field.name == Name.AUTHORIZATION);
    }

    public void prefetchValue(Prefetcher prefetcher) {
        prefetcher.prefetchRange(value, 0, value.length);
    }

    public Name getName() {
        return name;
    }

    public String getValue() {
        return new String(value, ISO_8859_1);
    }
}
