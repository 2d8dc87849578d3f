package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;

/** The IRIs that parsers produce without reading them, in {@link TermEncoding}. They must not be modified. */
@SuppressWarnings("MutablePublicArray")
public final class Vocabulary {
    static final String RDF_NAMESPACE = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";

    public static final byte[] RDF_TYPE = encodeRdfIri("type");
    public static final byte[] RDF_FIRST = encodeRdfIri("first");
    public static final byte[] RDF_REST = encodeRdfIri("rest");
    public static final byte[] RDF_NIL = encodeRdfIri("nil");
    public static final byte[] RDF_JSON = encodeRdfIri("JSON");

    public static final byte[] XSD_STRING = encodeXsdIri("string");
    public static final byte[] XSD_BOOLEAN = encodeXsdIri("boolean");
    public static final byte[] XSD_INTEGER = encodeXsdIri("integer");
    public static final byte[] XSD_DECIMAL = encodeXsdIri("decimal");
    public static final byte[] XSD_DOUBLE = encodeXsdIri("double");

    /** The local names in the RDF namespace that RDF/XML cannot use for a type or a property. */
    public static final Set<String> RDF_XML_SYNTAX_NAMES = Set.of(
            "RDF",
            "ID",
            "about",
            "parseType",
            "resource",
            "nodeID",
            "datatype",
            "aboutEach",
            "aboutEachPrefix",
            "bagID",
            "Description",
            "li");

    private Vocabulary() {}

    static byte[] encodeRdfIri(String localName) {
        return (RDF_NAMESPACE + localName).getBytes(UTF_8);
    }

    private static byte[] encodeXsdIri(String localName) {
        return ("http://www.w3.org/2001/XMLSchema#" + localName).getBytes(UTF_8);
    }
}
