package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** An RDF term as in SPARQL JSON results; {@code type} is {@code uri}, {@code literal} or {@code bnode}. */
public record RdfTerm(
        String type,
        String value,
        @Nullable String datatype,
        @JsonProperty("xml:lang") @Nullable String language) {
    public static final String IRI = "uri";
    public static final String LITERAL = "literal";
    public static final String BLANK_NODE = "bnode";

    public static RdfTerm ofIri(String iri) {
        return new RdfTerm(IRI, iri, null, null);
    }

    public static RdfTerm ofBlankNode(String label) {
        return new RdfTerm(BLANK_NODE, label, null, null);
    }

    public static RdfTerm ofLiteral(String lexicalForm, @Nullable String datatype, @Nullable String language) {
        return new RdfTerm(LITERAL, lexicalForm, datatype, language);
    }
}
