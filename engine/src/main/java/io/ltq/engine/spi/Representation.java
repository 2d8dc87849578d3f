package io.ltq.engine.spi;

import java.util.List;

/**
 * Describes a request beyond its URL: its method, its Accept field and whether it goes to an issuer. A query names {@link #ANY}
 * and {@link #JSON_LD_CONTEXT} in the URL's fragment, which is never sent, so routing, replay and the executor's caches tell
 * them apart without knowing of them. Only a session's {@link FetchContext} can name an issuer's response.
 */
public enum Representation {
    /**
     * RDF if the server has or can derive it. Without the wildcard, Solid servers answer 406 or 501 for an image. Node
     * Solid Server converts N3 and RDFa to Turtle only if the stored type is not acceptable, hence the weights of 0.
     * ActivityPub servers answer with HTML unless one of their two types is named.
     */
    RDF(
            "",
            "text/turtle,application/n-triples;q=0.9,application/n-quads;q=0.8,application/trig;q=0.8,"
                    + "application/ld+json;q=0.7,application/activity+json;q=0.7,"
                    + "application/ld+json;profile=\"https://www.w3.org/ns/activitystreams\";q=0.7,"
                    + "application/rdf+xml;q=0.6,*/*;q=0.1,"
                    + "text/html;q=0,application/xhtml+xml;q=0,text/n3;q=0,application/n3;q=0"),

    /** Whatever the server has, after it could not provide {@link #RDF}. */
    ANY("#any", "*/*"),

    /** A remote JSON-LD context. Its body is returned whatever its media type, unless it links to a JSON-LD alternate. */
    JSON_LD_CONTEXT("#context", "application/ld+json,application/json;q=0.9,*/*;q=0.1"),

    /** An issuer's discovery document or key set. Its body is returned whatever its media type. */
    ISSUER_METADATA("", "application/json,*/*;q=0.1"),

    /**
     * The response of a token endpoint to a POST of client credentials (RFC 6749, section 4.4). The session's credential is
     * of the type {@code dpop}: its token is the value for Basic authentication, and the issued token is bound to its key.
     */
    TOKEN_GRANT("", "application/json"),

    /** As {@link #ISSUER_METADATA}, for an issuer that the operator has listed. No user chooses its URL. */
    LISTED_ISSUER_METADATA("", "application/json,*/*;q=0.1");

    private static final List<Representation> QUALIFIED = List.of(JSON_LD_CONTEXT, ANY);

    private final String fragment;
    private final String acceptHeader;

    Representation(String fragment, String acceptHeader) {
        this.fragment = fragment;
        this.acceptHeader = acceptHeader;
    }

    /** Returns the representation that {@code requestedUrl} names. */
    public static Representation ofUrl(String requestedUrl) {
        for (Representation representation : QUALIFIED) {
            if (requestedUrl.endsWith(representation.fragment)) {
                return representation;
            }
        }
        return RDF;
    }

    public boolean isIssuerResponse() {
        return this == ISSUER_METADATA || this == TOKEN_GRANT || this == LISTED_ISSUER_METADATA;
    }

    /** Returns the URL that requests this representation of {@code url}, which has no fragment. */
    public String qualifyUrl(String url) {
        if (isIssuerResponse()) {
            throw new IllegalArgumentException("a URL cannot name " + this + "; use FetchContext.withRepresentation");
        }
        return this == RDF ? url : url + fragment;
    }

    public String getAcceptHeader() {
        return acceptHeader;
    }
}
