package io.ltq.engine.rdf;

import java.util.Map;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.DefaultHandler2;

/** Creates XML readers that fetch nothing, and whose limits are the same on every JDK. */
final class XmlReaders {
    private static final String LIMIT_ERROR_CODE_PREFIX = "JAXP0001";
    private static final int MAX_ATTRIBUTE_COUNT = 10_000;

    // The limits on entities grow with the body, so that only nested entities reach them.
    private static final int MIN_EXPANSION_LIMIT = 64_000;
    private static final int MIN_REFERENCE_BYTES = "&a;".length();
    private static final long MIN_ENTITY_CHARACTER_LIMIT = 1_000_000;
    private static final long MAX_ENTITY_CHARACTER_LIMIT = 50_000_000;
    private static final long MAX_ENTITY_CHARACTERS_PER_BYTE = 10;

    private XmlReaders() {}

    static XMLReader createReader(DefaultHandler2 handler, int bodyLength) {
        long maxEntityCharacters = Math.min(
                MAX_ENTITY_CHARACTER_LIMIT, MIN_ENTITY_CHARACTER_LIMIT + MAX_ENTITY_CHARACTERS_PER_BYTE * bodyLength);
        // 0 turns off a limit that the others or the TripleCollector imply.
        Map<String, Number> limits = Map.of(
                "entityExpansionLimit",
                MIN_EXPANSION_LIMIT + bodyLength / MIN_REFERENCE_BYTES,
                "totalEntitySizeLimit",
                maxEntityCharacters,
                "elementAttributeLimit",
                MAX_ATTRIBUTE_COUNT,
                "maxXMLNameLimit",
                Integer.MAX_VALUE,
                "maxGeneralEntitySizeLimit",
                0,
                "maxParameterEntitySizeLimit",
                0,
                "entityReplacementLimit",
                0,
                "maxElementDepth",
                0);
        try {
            XMLReader reader =
                    SAXParserFactory.newDefaultNSInstance().newSAXParser().getXMLReader();
            reader.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
            reader.setFeature("http://xml.org/sax/features/external-general-entities", false);
            reader.setFeature("http://xml.org/sax/features/external-parameter-entities", false);
            for (Map.Entry<String, Number> limit : limits.entrySet()) {
                reader.setProperty("jdk.xml." + limit.getKey(), limit.getValue().toString());
            }
            reader.setContentHandler(handler);
            reader.setErrorHandler(handler);
            reader.setProperty("http://xml.org/sax/properties/lexical-handler", handler);
            return reader;
        } catch (ParserConfigurationException | SAXException e) {
            throw new IllegalStateException("cannot create an XML parser", e);
        }
    }

    /** Returns the result of a document on which a reader has failed with {@code error}. */
    static ParseResult describeError(Exception error) {
        String message = String.valueOf(error.getMessage());
        if (message.startsWith(LIMIT_ERROR_CODE_PREFIX)) {
            return new ParseResult.TooLarge(message);
        }
        return new ParseResult.Malformed(
                error instanceof SAXParseException located
                        ? describeProblem(located.getLineNumber(), located.getColumnNumber(), message)
                        : "cannot decode the XML: " + message);
    }

    static String describeProblem(int line, int column, String problem) {
        return "line " + line + ", column " + column + ": " + problem;
    }
}
