package io.ltq.server.sparql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.core.JsonGenerator;
import io.ltq.api.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.rdf.model.impl.Util;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RIOT;
import org.apache.jena.riot.system.StreamRDF;
import org.apache.jena.riot.system.StreamRDFWriter;
import org.apache.jena.riot.writer.WriterStreamRDFBlocks;

/** Serializes the triples of a CONSTRUCT or DESCRIBE, except as RDF/XML, in linear time and with every term from a pod escaped. */
final class GraphWriter {
    private GraphWriter() {}

    static void writeGraph(Stream<Triple> triples, Lang language, OutputStream output) {
        if (language.equals(Lang.JSONLD)) {
            writeJsonLd(triples, output);
        } else {
            StreamRDF writer = language.equals(Lang.TURTLE) || language.equals(Lang.TRIG)
                    ? new TurtleWriter(output)
                    : StreamRDFWriter.getWriterStream(output, language);
            writer.start();
            triples.forEach(writer::triple);
            writer.finish();
        }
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

    private static final class TurtleWriter extends WriterStreamRDFBlocks {
        TurtleWriter(OutputStream output) {
            super(output, RIOT.getContext());
            fmt = new TurtleTermFormatter();
        }
    }
}
