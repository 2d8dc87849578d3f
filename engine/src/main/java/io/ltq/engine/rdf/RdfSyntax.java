package io.ltq.engine.rdf;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The document formats that the engine reads, each with its registered media type and the others in use. */
public enum RdfSyntax {
    /** Graph blocks are accepted, because Community Solid Server labels TriG as Turtle. */
    TURTLE("text/turtle", "application/x-turtle", "application/turtle"),
    N_TRIPLES("application/n-triples"),
    N_QUADS("application/n-quads", "application/nquads", "text/x-nquads"),
    TRIG("application/trig", "application/x-trig"),
    /** Notation3 as far as it states RDF triples. The triples of a formula are not asserted, so it is a syntax error. */
    N3("text/n3", "application/n3", "text/rdf+n3"),
    JSON_LD("application/ld+json"),
    /** JSON-LD to which the context of Activity Streams 2.0 applies, even if it does not name that. */
    ACTIVITY_STREAMS("application/activity+json"),
    /**
     * Also any other {@code +json} type. JSON-LD if it has a {@link ResponseLinks#CONTEXT}, {@code "@context"} or {@code "@id"}, and
     * otherwise not RDF.
     */
    JSON("application/json"),
    RDF_XML("application/rdf+xml"),
    /** RDF/XML if its root element is {@code rdf:RDF}, and otherwise not RDF. */
    XML("application/xml", "text/xml");

    private static final Map<String, RdfSyntax> BY_MEDIA_TYPE = Stream.of(values())
            .flatMap(syntax -> syntax.mediaTypes.stream().map(mediaType -> Map.entry(mediaType, syntax)))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> mediaTypes;

    RdfSyntax(String... mediaTypes) {
        this.mediaTypes = List.of(mediaTypes);
    }

    public String getMediaType() {
        return mediaTypes.get(0);
    }

    /** Returns the syntax that a Content-Type value names, in any letter case and with any parameters, or null. */
    public static @Nullable RdfSyntax findByContentType(String contentType) {
        String mediaType =
                ResponseLinks.removeLinks(contentType).split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
        RdfSyntax syntax = BY_MEDIA_TYPE.get(mediaType);
        return syntax == null && mediaType.endsWith("+json") ? JSON : syntax;
    }

    /** Returns whether {@code contentType} names one of the JSON syntaxes. */
    public static boolean isJson(String contentType) {
        RdfSyntax syntax = findByContentType(contentType);
        return syntax == JSON_LD || syntax == ACTIVITY_STREAMS || syntax == JSON;
    }
}
