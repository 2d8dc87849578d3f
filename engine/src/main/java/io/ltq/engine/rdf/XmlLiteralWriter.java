package io.ltq.engine.rdf;

import static java.util.Comparator.comparing;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.xml.sax.Attributes;

/** Writes the content of an {@code rdf:parseType="Literal"} element as exclusive canonical XML with comments. */
final class XmlLiteralWriter {
    private static final Map<Character, String> TEXT_ESCAPES =
            Map.of('&', "&amp;", '<', "&lt;", '>', "&gt;", '\r', "&#xD;");
    private static final Map<Character, String> ATTRIBUTE_ESCAPES =
            Map.of('&', "&amp;", '<', "&lt;", '"', "&quot;", '\t', "&#x9;", '\n', "&#xA;", '\r', "&#xD;");

    private final StringBuilder output;
    /** For each open element, innermost first, the namespaces that it declares by their prefixes. */
    private final ArrayDeque<Map<String, String>> declarations = new ArrayDeque<>();

    XmlLiteralWriter(StringBuilder output) {
        this.output = output;
    }

    int getDepth() {
        return declarations.size();
    }

    void writeStartTag(String namespace, String qualifiedName, Attributes attributes) {
        Map<String, String> declared = new TreeMap<>();
        declarations.push(declared);
        declareIfNeeded(qualifiedName, namespace);
        for (int index = 0; index < attributes.getLength(); index++) {
            if (!attributes.getURI(index).isEmpty()) {
                declareIfNeeded(attributes.getQName(index), attributes.getURI(index));
            }
        }
        output.append('<').append(qualifiedName);
        declared.forEach((prefix, iri) -> writeAttribute(prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, iri));
        IntStream.range(0, attributes.getLength())
                .boxed()
                .sorted(comparing(attributes::getURI).thenComparing(attributes::getLocalName))
                .forEachOrdered(index -> writeAttribute(attributes.getQName(index), attributes.getValue(index)));
        output.append('>');
    }

    void writeEndTag(String qualifiedName) {
        declarations.pop();
        output.append("</").append(qualifiedName).append('>');
    }

    void writeText(CharSequence text) {
        writeEscaped(text, TEXT_ESCAPES);
    }

    void writeComment(CharSequence text) {
        output.append("<!--").append(text).append("-->");
    }

    void writeInstruction(String target, String data) {
        output.append("<?")
                .append(target)
                .append(data.isEmpty() ? "" : " ")
                .append(data)
                .append("?>");
    }

    private void declareIfNeeded(String qualifiedName, String namespace) {
        String prefix = qualifiedName.substring(0, Math.max(0, qualifiedName.indexOf(':')));
        String current = declarations.stream()
                .filter(declared -> declared.containsKey(prefix))
                .map(declared -> declared.get(prefix))
                .findFirst()
                .orElse("");
        if (!prefix.equals("xml") && !current.equals(namespace)) {
            declarations.element().put(prefix, namespace);
        }
    }

    private void writeAttribute(String name, String value) {
        output.append(' ').append(name).append("=\"");
        writeEscaped(value, ATTRIBUTE_ESCAPES);
        output.append('"');
    }

    private void writeEscaped(CharSequence text, Map<Character, String> escapes) {
        for (int index = 0; index < text.length(); index++) {
            String escape = escapes.get(text.charAt(index));
            if (escape == null) {
                output.append(text.charAt(index));
            } else {
                output.append(escape);
            }
        }
    }
}
