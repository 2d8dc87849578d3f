package io.ltq.engine.rdf;

import org.jspecify.annotations.Nullable;

/** The document formats that the engine reads. */
public enum RdfSyntax {
    TURTLE("text/turtle"),
    N_TRIPLES("application/n-triples"),
    N_QUADS("application/n-quads"),
    TRIG("application/trig"),
    JSON_LD("application/ld+json"),
    RDF_XML("application/rdf+xml");

    /** The Accept header toward pods. Without the wildcard, Community Solid Server answers 501 for an image. */
    public static final String ACCEPT_HEADER = "text/turtle,application/n-triples;q=0.9,application/n-quads;q=0.8,"
            + "application/trig;q=0.8,application/ld+json;q=0.7,application/rdf+xml;q=0.6,*/*;q=0.1";

    private static final RdfSyntax[] VALUES = values();

    private final String mediaType;

    RdfSyntax(String mediaType) {
        this.mediaType = mediaType;
    }

    public String getMediaType() {
        return mediaType;
    }

    /** Returns the syntax that a Content-Type value names, in any letter case and with any parameters, or null. */
    public static @Nullable RdfSyntax findByContentType(String contentType) {
        if (contentType.equals(TURTLE.mediaType)) {
            return TURTLE;
        }
        int parametersStart = contentType.indexOf(';');
        String mediaType = (parametersStart < 0 ? contentType : contentType.substring(0, parametersStart)).strip();
        for (RdfSyntax syntax : VALUES) {
            if (syntax.mediaType.equalsIgnoreCase(mediaType)) {
                return syntax;
            }
        }
        return null;
    }
}
