package io.ltq.engine.spi;

/**
 * Which representation of a URL a request asks for. The requested URL names it in its fragment, which is never sent, so
 * routing, replay and the executor's caches tell representations apart without knowing of them.
 */
public enum Representation {
    /**
     * RDF if the server has or can derive it. Without the wildcard, Solid servers answer 406 or 501 for an image. Node
     * Solid Server converts N3 and RDFa to Turtle only if the stored type is not acceptable, hence the weights of 0.
     */
    RDF(
            "",
            "text/turtle,application/n-triples;q=0.9,application/n-quads;q=0.8,application/trig;q=0.8,"
                    + "application/ld+json;q=0.7,application/rdf+xml;q=0.6,*/*;q=0.1,"
                    + "text/html;q=0,application/xhtml+xml;q=0,text/n3;q=0,application/n3;q=0"),

    /** Whatever the server has, after it could not provide {@link #RDF}. */
    ANY("#any", "*/*"),

    /** A remote JSON-LD context. Its body is returned whatever its media type, unless it links to a JSON-LD alternate. */
    JSON_LD_CONTEXT("#context", "application/ld+json,application/json;q=0.9,*/*;q=0.1");

    private final String fragment;
    private final String acceptHeader;

    Representation(String fragment, String acceptHeader) {
        this.fragment = fragment;
        this.acceptHeader = acceptHeader;
    }

    /** Returns the representation that {@code requestedUrl} names. */
    public static Representation ofUrl(String requestedUrl) {
        if (requestedUrl.endsWith(JSON_LD_CONTEXT.fragment)) {
            return JSON_LD_CONTEXT;
        }
        return requestedUrl.endsWith(ANY.fragment) ? ANY : RDF;
    }

    /** Returns the URL that requests this representation of {@code url}, which has no fragment. */
    public String qualifyUrl(String url) {
        return this == RDF ? url : url + fragment;
    }

    public String getAcceptHeader() {
        return acceptHeader;
    }
}
