package io.ltq.server.sparql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import com.google.common.xml.XmlEscapers;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.RdfTerm;
import io.ltq.engine.rdf.Vocabulary;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import javax.xml.XMLConstants;
import org.apache.jena.util.SplitIRI;
import org.apache.jena.vocabulary.RDF;

/**
 * Streams the triples of a CONSTRUCT or DESCRIBE as RDF/XML. Jena's writer needs them all in a graph. Each property
 * element declares its own namespace, so the writer keeps no table of them.
 */
final class RdfXmlWriter {
    private static final Escaper ATTRIBUTE_ESCAPER = XmlEscapers.xmlAttributeEscaper();

    /** A parser would turn a literal carriage return into a line feed. */
    private static final Escaper TEXT_ESCAPER = Escapers.builder()
            .addEscape('&', "&amp;")
            .addEscape('<', "&lt;")
            .addEscape('>', "&gt;")
            .addEscape('\r', "&#xD;")
            .build();

    private static final int BUFFER_CHARACTERS = 8192;

    private record ElementName(String namespace, String localName) {}

    private RdfXmlWriter() {}

    /** Throws {@code not_acceptable} if RDF/XML cannot represent the triple of {@code row}. */
    static void requireRepresentable(Map<String, RdfTerm> row) {
        XmlCharacters.requireRepresentable(row);
        splitPredicate(row);
    }

    /** Requires that every row has passed {@link #requireRepresentable}. */
    static void writeGraph(Iterator<Map<String, RdfTerm>> rows, OutputStream output) {
        StringBuilder xml = new StringBuilder("<rdf:RDF xmlns:rdf=\"" + RDF.uri + "\">\n");
        RdfTerm openSubject = null;
        try {
            while (rows.hasNext()) {
                Map<String, RdfTerm> row = rows.next();
                RdfTerm subject = requireNonNull(row.get("subject"));
                if (!subject.equals(openSubject)) {
                    xml.append(openSubject == null ? "" : "  </rdf:Description>\n")
                            .append("  <rdf:Description");
                    appendResource("rdf:about", subject, xml);
                    xml.append(">\n");
                    openSubject = subject;
                }
                appendProperty(splitPredicate(row), requireNonNull(row.get("object")), xml);
                if (xml.length() >= BUFFER_CHARACTERS) {
                    output.write(xml.toString().getBytes(UTF_8));
                    xml.setLength(0);
                }
            }
            xml.append(openSubject == null ? "" : "  </rdf:Description>\n").append("</rdf:RDF>\n");
            output.write(xml.toString().getBytes(UTF_8));
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void appendProperty(ElementName name, RdfTerm object, StringBuilder xml) {
        xml.append("    <").append(name.localName());
        appendAttribute("xmlns", name.namespace(), xml);
        if (!object.type().equals(RdfTerm.LITERAL)) {
            appendResource("rdf:resource", object, xml);
            xml.append("/>\n");
            return;
        }
        if (object.language() != null) {
            // RDF 1.1 XML has no base direction.
            appendAttribute("xml:lang", object.language().split("--", 2)[0], xml);
        } else if (object.datatype() != null) {
            appendAttribute("rdf:datatype", object.datatype(), xml);
        }
        xml.append('>').append(TEXT_ESCAPER.escape(object.value()));
        xml.append("</").append(name.localName()).append(">\n");
    }

    /** Encodes the label of a blank node, which need not be an XML name. */
    private static void appendResource(String iriAttribute, RdfTerm resource, StringBuilder xml) {
        if (resource.type().equals(RdfTerm.BLANK_NODE)) {
            appendAttribute(
                    "rdf:nodeID",
                    "b" + HexFormat.of().formatHex(resource.value().getBytes(UTF_8)),
                    xml);
        } else {
            appendAttribute(iriAttribute, resource.value(), xml);
        }
    }

    private static void appendAttribute(String name, String value, StringBuilder xml) {
        xml.append(' ')
                .append(name)
                .append("=\"")
                .append(ATTRIBUTE_ESCAPER.escape(value))
                .append('"');
    }

    private static ElementName splitPredicate(Map<String, RdfTerm> row) {
        String iri = requireNonNull(row.get("predicate")).value();
        int splitIndex = SplitIRI.splitXML10(iri);
        String namespace = iri.substring(0, splitIndex);
        String localName = iri.substring(splitIndex);
        boolean isReservedRdfName = namespace.equals(RDF.uri) && Vocabulary.RDF_XML_SYNTAX_NAMES.contains(localName);
        if (isReservedRdfName || localName.isEmpty() || namespace.equals(XMLConstants.XMLNS_ATTRIBUTE_NS_URI)) {
            throw new LtqException(
                    ErrorCode.NOT_ACCEPTABLE,
                    "RDF/XML cannot represent the predicate " + (isReservedRdfName ? "rdf:" + localName : iri)
                            + "; request another format");
        }
        return new ElementName(namespace, localName);
    }
}
