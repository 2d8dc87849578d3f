package io.ltq.server.sparql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.core.JsonGenerator;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.rdf.model.impl.Util;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFFormat;
import org.apache.jena.riot.RDFWriter;
import org.apache.jena.riot.SysRIOT;
import org.apache.jena.riot.system.StreamRDF;
import org.apache.jena.riot.system.StreamRDFWriter;
import org.apache.jena.shared.InvalidPropertyURIException;
import org.apache.jena.sparql.graph.GraphFactory;

/** Serializes the triples of a CONSTRUCT or DESCRIBE in linear time, with every term from a pod escaped. */
final class GraphWriter {
    /** By default Jena copies an {@code rdf:XMLLiteral} unescaped, with which a pod could add triples. */
    private static final Map<String, Object> RDF_XML_PROPERTIES =
            Map.of("blockRules", "parseTypeLiteralPropertyElt", "allowBadURIs", "true", "relativeURIs", "");

    private GraphWriter() {}

    static void writeGraph(Stream<Triple> triples, Lang language, OutputStream output) {
        if (language.equals(Lang.JSONLD)) {
            writeJsonLd(triples, output);
        } else if (language.equals(Lang.RDFXML)) {
            writeRdfXml(triples, output);
        } else {
            StreamRDF writer = StreamRDFWriter.getWriterStream(output, language);
            writer.start();
            triples.forEach(writer::triple);
            writer.finish();
        }
    }

    private static void writeRdfXml(Stream<Triple> triples, OutputStream output) {
        Graph graph = GraphFactory.createDefaultGraph();
        Graph predicates = GraphFactory.createDefaultGraph();
        Node placeholder = NodeFactory.createBlankNode();
        triples.forEach(triple -> {
            graph.add(triple);
            predicates.add(placeholder, triple.getPredicate(), placeholder);
        });
        try {
            // Jena rejects a predicate only when it gets there, by which time a response would have begun.
            writePlainRdfXml(predicates, OutputStream.nullOutputStream());
        } catch (InvalidPropertyURIException e) {
            throw new LtqException(
                    ErrorCode.NOT_ACCEPTABLE,
                    "RDF/XML cannot represent the predicate " + e.getMessage() + "; request another format",
                    e);
        }
        writePlainRdfXml(graph, output);
    }

    /** Writes the plain form, because the abbreviated one nests linked resources until the stack overflows. */
    private static void writePlainRdfXml(Graph graph, OutputStream output) {
        RDFWriter.source(graph)
                .format(RDFFormat.RDFXML_PLAIN)
                .set(SysRIOT.sysRdfWriterProperties, RDF_XML_PROPERTIES)
                .output(output);
    }

    /** Writes one node object per subject. Jena's writer takes quadratic time in the number of a property's values. */
    private static void writeJsonLd(Stream<Triple> triples, OutputStream output) {
        Map<Node, Map<Node, List<Node>>> propertiesBySubject = triples.collect(groupingBy(
                Triple::getSubject,
                LinkedHashMap::new,
                groupingBy(Triple::getPredicate, LinkedHashMap::new, mapping(Triple::getObject, toList()))));
        try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
            json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET).useDefaultPrettyPrinter();
            json.writeStartObject();
            json.writeArrayFieldStart("@graph");
            for (Map.Entry<Node, Map<Node, List<Node>>> subject : propertiesBySubject.entrySet()) {
                writeNodeObject(subject.getKey(), subject.getValue(), json);
            }
            json.writeEndArray();
            json.writeEndObject();
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void writeNodeObject(Node subject, Map<Node, List<Node>> properties, JsonGenerator json)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("@id", formatId(subject));
        for (Map.Entry<Node, List<Node>> property : properties.entrySet()) {
            json.writeArrayFieldStart(property.getKey().getURI());
            for (Node value : property.getValue()) {
                writeValue(value, json);
            }
            json.writeEndArray();
        }
        json.writeEndObject();
    }

    private static void writeValue(Node value, JsonGenerator json) throws IOException {
        json.writeStartObject();
        if (!value.isLiteral()) {
            json.writeStringField("@id", formatId(value));
        } else {
            json.writeStringField("@value", value.getLiteralLexicalForm());
            if (!value.getLiteralLanguage().isEmpty()) {
                json.writeStringField("@language", value.getLiteralLanguage());
            } else if (!Util.isSimpleString(value)) {
                json.writeStringField("@type", value.getLiteralDatatypeURI());
            }
            if (value.getLiteralBaseDirection() != null) {
                json.writeStringField(
                        "@direction", value.getLiteralBaseDirection().direction());
            }
        }
        json.writeEndObject();
    }

    private static String formatId(Node resource) {
        return resource.isBlank() ? "_:" + resource.getBlankNodeLabel() : resource.getURI();
    }
}
