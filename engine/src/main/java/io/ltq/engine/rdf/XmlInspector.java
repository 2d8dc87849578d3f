package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import javax.xml.parsers.ParserConfigurationException;
import org.apache.jena.util.JenaXMLInput;
import org.apache.jena.vocabulary.RDF;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.XMLReader;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Reads an XML body before Jena does, to charge the memory that Jena will need for its open elements and its longest
 * literal. Jena offers no hook for that, and entities and namespaces let both outgrow the body. Confined to one thread.
 */
final class XmlInspector extends DefaultHandler {
    /** A string builder that has doubled, its string, and the encoded term. */
    private static final int BYTES_PER_CHARACTER = 4;

    private final TripleCollector collector;
    private final boolean requiresRdfRoot;
    private boolean isRdf;
    private boolean hasRoot;
    private int depth;
    private int maxDepth;
    /** The depth of the element whose content is an XML literal, or 0. */
    private int literalDepth;

    private long literalLength;
    private long maxLiteralLength;
    private long maxStartTagLength;

    XmlInspector(TripleCollector collector, boolean requiresRdfRoot) {
        this.collector = collector;
        this.requiresRdfRoot = requiresRdfRoot;
        isRdf = !requiresRdfRoot;
    }

    /** Returns false if the root element must be {@code rdf:RDF} and is not. */
    boolean inspectBody(byte[] body) {
        try {
            XMLReader reader = JenaXMLInput.createXMLReader();
            reader.setFeature("http://xml.org/sax/features/namespaces", true);
            reader.setContentHandler(this);
            reader.setErrorHandler(this);
            reader.parse(new InputSource(new ByteArrayInputStream(body)));
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException("cannot create an XML parser", e);
        } catch (SAXException | IOException e) {
            // Jena reports the same error, after the part that has been measured.
        }
        collector.reserveMemory(BYTES_PER_CHARACTER * (maxLiteralLength + maxDepth * maxStartTagLength));
        // An error before the root, such as a blank line before the XML declaration, must fail the document.
        return isRdf || (!hasRoot && new String(body, ISO_8859_1).contains("<rdf:RDF"));
    }

    @Override
    public void startElement(String namespace, String localName, String qualifiedName, Attributes attributes)
            throws SAXException {
        hasRoot = true;
        if (depth == 0 && requiresRdfRoot) {
            isRdf = namespace.equals(RDF.uri) && localName.equals("RDF");
            if (!isRdf) {
                throw new SAXException("the root element is not rdf:RDF");
            }
        }
        TripleCollector.checkNestingDepth(++depth);
        maxDepth = Math.max(maxDepth, depth);
        long length = namespace.length() + 2L * qualifiedName.length();
        for (int index = 0; index < attributes.getLength(); index++) {
            length += attributes.getURI(index).length()
                    + attributes.getValue(index).length();
        }
        maxStartTagLength = Math.max(maxStartTagLength, length);
        if (literalDepth == 0) {
            literalLength = 0;
            String parseType = attributes.getValue(RDF.uri, "parseType");
            boolean isLiteral = parseType != null && !parseType.equals("Resource") && !parseType.equals("Collection");
            literalDepth = isLiteral ? depth : 0;
        }
        addLiteralText(length);
    }

    @Override
    public void endElement(String namespace, String localName, String qualifiedName) {
        literalDepth = literalDepth == depth ? 0 : literalDepth;
        depth--;
    }

    @Override
    public void characters(char[] text, int start, int length) {
        addLiteralText(length);
    }

    private void addLiteralText(long length) {
        collector.chargeWork(length);
        literalLength += length;
        maxLiteralLength = Math.max(maxLiteralLength, literalLength);
    }
}
