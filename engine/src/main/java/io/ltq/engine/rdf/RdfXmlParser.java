package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.Vocabulary.RDF_FIRST;
import static io.ltq.engine.rdf.Vocabulary.RDF_NAMESPACE;
import static io.ltq.engine.rdf.Vocabulary.RDF_NIL;
import static io.ltq.engine.rdf.Vocabulary.RDF_REST;
import static io.ltq.engine.rdf.Vocabulary.RDF_TYPE;
import static io.ltq.engine.rdf.Vocabulary.encodeRdfIri;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static javax.xml.XMLConstants.XML_NS_URI;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.ext.DefaultHandler2;
import org.xml.sax.helpers.LocatorImpl;

/**
 * Parses one body by the <a href="https://www.w3.org/TR/rdf-syntax-grammar/#section-Infoset-Grammar">grammar of RDF 1.1 XML</a>.
 * Confined to one thread.
 */
final class RdfXmlParser extends DefaultHandler2 {
    /** A string builder that has doubled, its string, and the encoded term. */
    private static final int BYTES_PER_CHARACTER = 4;

    /** What may follow inside an element. */
    private enum Content {
        NODES,
        PROPERTIES,
        TEXT_OR_NODE,
        COLLECTION,
        XML_LITERAL,
        NOTHING
    }

    /** The triple of a property element without its object, and the IRI that reifies it. */
    private record Statement(byte[] subject, byte[] predicate, byte @Nullable [] reifier) {}

    private static final class Element {
        final BaseIri base;
        final String language;
        Content content = Content.NODES;
        /** The length of its start tag and of those that enclose it. */
        long retainedLength;

        /** The subject of its property elements, or the last cell of its collection. */
        byte @Nullable [] node;

        @Nullable
        Statement statement;

        byte @Nullable [] datatype;
        int memberCount;

        Element(BaseIri base, String language) {
            this.base = base;
            this.language = language;
        }
    }

    private final TripleCollector collector;
    private final RdfXmlTerms terms;
    private final boolean requiresRdfRoot;
    private final ArrayDeque<Element> openElements = new ArrayDeque<>();
    private final StringBuilder text = new StringBuilder();
    private final XmlLiteralWriter xmlLiteral = new XmlLiteralWriter(text);
    private Locator locator = new LocatorImpl();
    private boolean hasRoot;
    private boolean hasOtherRoot;
    private boolean stopsAtRoot;
    private long maxRetainedLength;

    /** {@code syntax} is that of RDF/XML or of any XML. */
    RdfXmlParser(TripleCollector collector, RdfSyntax syntax) {
        this.collector = collector;
        requiresRdfRoot = syntax == RdfSyntax.XML;
        terms = new RdfXmlTerms(collector, this::createError);
        openElements.push(new Element(new BaseIri(collector.getEncodedUrl()), ""));
    }

    /** Returns false if the body may be any XML and is not RDF. If {@code isUtf8}, its declaration has no effect. */
    boolean parseBody(byte[] body, boolean isUtf8) {
        InputSource source = new InputSource(new ByteArrayInputStream(body));
        source.setEncoding(isUtf8 ? UTF_8.name() : null);
        try {
            XmlReaders.createReader(this, body.length).parse(source);
            return true;
        } catch (SAXException | IOException e) {
            // An error before the root, such as a blank line before the XML declaration, must fail the document.
            if (hasOtherRoot || (requiresRdfRoot && !hasRoot && !new String(body, ISO_8859_1).contains("<rdf:RDF"))) {
                return false;
            }
            throw new ParseAbortedException(XmlReaders.describeError(e));
        }
    }

    /** Reads {@code body} as ISO-8859-1 up to its root element, and returns whether it has one other than rdf:RDF. */
    boolean hasOtherRoot(byte[] body) {
        InputSource source = new InputSource(new InputStreamReader(new ByteArrayInputStream(body), ISO_8859_1));
        stopsAtRoot = true;
        try {
            XmlReaders.createReader(this, body.length).parse(source);
        } catch (SAXException | IOException stop) {
            // Without a root, parseBody decides.
        }
        return hasOtherRoot;
    }

    @Override
    public void setDocumentLocator(Locator documentLocator) {
        locator = documentLocator;
    }

    @Override
    public void startElement(String namespace, String localName, String qualifiedName, Attributes attributes)
            throws SAXException {
        Element parent = openElements.element();
        boolean isRdfRoot = !hasRoot && namespace.equals(RDF_NAMESPACE) && localName.equals("RDF");
        hasOtherRoot = !hasRoot && !isRdfRoot && requiresRdfRoot;
        hasRoot = true;
        if (hasOtherRoot || stopsAtRoot) {
            throw new SAXException("parsing stops at the root element");
        }
        TripleCollector.checkNestingDepth(openElements.size() + xmlLiteral.getDepth());
        long tagLength = namespace.length() + 2L * qualifiedName.length();
        for (int index = 0; index < attributes.getLength(); index++) {
            tagLength += (long) attributes.getURI(index).length()
                    + attributes.getValue(index).length();
        }
        chargeText(tagLength);
        if (isInXmlLiteral()) {
            xmlLiteral.writeStartTag(namespace, qualifiedName, attributes);
            return;
        }
        String baseReference = attributes.getValue(XML_NS_URI, "base");
        Element element = new Element(
                baseReference == null ? parent.base : new BaseIri(terms.resolveIri(parent.base, baseReference)),
                requireNonNullElse(attributes.getValue(XML_NS_URI, "lang"), parent.language));
        element.retainedLength = parent.retainedLength + tagLength + element.base.getExtraWork();
        openElements.push(element);
        if (!isRdfRoot) {
            startChild(parent, element, namespace, localName, new RdfXmlAttributes(attributes));
        }
    }

    @Override
    public void endElement(String namespace, String localName, String qualifiedName) {
        if (xmlLiteral.getDepth() > 0) {
            xmlLiteral.writeEndTag(qualifiedName);
            return;
        }
        Element element = openElements.pop();
        switch (element.content) {
            case TEXT_OR_NODE ->
                addObject(
                        element,
                        element.datatype == null
                                ? terms.encodePlainLiteral(text.toString(), element.language)
                                : terms.encodeTypedLiteral(text.toString(), element.datatype));
            case XML_LITERAL ->
                addObject(element, terms.encodeTypedLiteral(text.toString(), encodeRdfIri("XMLLiteral")));
            case COLLECTION -> appendCell(element, RDF_NIL);
            default -> {}
        }
        text.setLength(0);
    }

    @Override
    public void characters(char[] characters, int start, int length) {
        chargeText(length);
        if (isInXmlLiteral()) {
            xmlLiteral.writeText(CharBuffer.wrap(characters, start, length));
        } else if (openElements.element().content == Content.TEXT_OR_NODE) {
            text.append(characters, start, length);
        } else {
            requireWhiteSpace(CharBuffer.wrap(characters, start, length));
        }
    }

    @Override
    public void comment(char[] characters, int start, int length) {
        chargeText(length);
        if (isInXmlLiteral()) {
            xmlLiteral.writeComment(CharBuffer.wrap(characters, start, length));
        }
    }

    @Override
    public void processingInstruction(String target, String data) {
        chargeText((long) target.length() + data.length());
        if (isInXmlLiteral()) {
            xmlLiteral.writeInstruction(target, data);
        }
    }

    @Override
    public void skippedEntity(String name) {
        if (hasRoot) {
            throw createError("the entity " + name + " is not defined in the document itself");
        }
    }

    private void startChild(
            Element parent, Element element, String namespace, String localName, RdfXmlAttributes attributes) {
        requireWhiteSpace(text);
        text.setLength(0);
        if (parent.content == Content.NOTHING || parent.datatype != null) {
            throw createError("the rest of the enclosing property element must be empty or text");
        }
        if (parent.content == Content.PROPERTIES) {
            byte[] predicate = namespace.equals(RDF_NAMESPACE) && localName.equals("li")
                    ? encodeRdfIri("_" + ++parent.memberCount)
                    : expandName(element, namespace, localName);
            startProperty(element, requireNonNull(parent.node), predicate, attributes);
        } else {
            byte[] node = startNode(element, namespace, localName, attributes);
            if (parent.content == Content.TEXT_OR_NODE) {
                addObject(parent, node);
                parent.content = Content.NOTHING;
            } else if (parent.content == Content.COLLECTION) {
                byte[] cell = terms.createAnonymousNode();
                appendCell(parent, cell);
                terms.addTriple(cell, RDF_FIRST, node);
            }
        }
        String unusedName = attributes.findUnusedName();
        if (unusedName != null) {
            throw createError("the attribute rdf:" + unusedName + " is not allowed here, or not beside the others");
        }
    }

    private byte[] startNode(Element element, String namespace, String localName, RdfXmlAttributes attributes) {
        byte[] node = takeNamedNode(element, "about", attributes);
        if (node == null) {
            String id = attributes.takeValue("ID");
            node = id == null ? terms.createAnonymousNode() : terms.resolveId(element.base, id);
        }
        if (!namespace.equals(RDF_NAMESPACE) || !localName.equals("Description")) {
            terms.addTriple(node, RDF_TYPE, expandName(element, namespace, localName));
        }
        addPropertyAttributes(element, node, attributes);
        element.content = Content.PROPERTIES;
        element.node = node;
        return node;
    }

    private void startProperty(Element element, byte[] subject, byte[] predicate, RdfXmlAttributes attributes) {
        String id = attributes.takeValue("ID");
        element.statement = new Statement(subject, predicate, id == null ? null : terms.resolveId(element.base, id));
        byte[] object = takeNamedNode(element, "resource", attributes);
        if (object != null || !attributes.properties.isEmpty()) {
            if (object == null) {
                // The grammar allows a datatype here, and gives it no effect.
                attributes.takeValue("datatype");
                object = terms.createAnonymousNode();
            }
            addObject(element, object);
            addPropertyAttributes(element, object, attributes);
            element.content = Content.NOTHING;
            return;
        }
        String parseType = attributes.takeValue("parseType");
        if (parseType == null) {
            String datatype = attributes.takeValue("datatype");
            element.datatype = datatype == null ? null : terms.resolveIri(element.base, datatype);
            element.content = Content.TEXT_OR_NODE;
        } else if (parseType.equals("Resource")) {
            element.node = terms.createAnonymousNode();
            addObject(element, element.node);
            element.content = Content.PROPERTIES;
        } else {
            element.content = parseType.equals("Collection") ? Content.COLLECTION : Content.XML_LITERAL;
        }
    }

    /** Returns the node that the attribute {@code iriName} or else {@code rdf:nodeID} names, or null. */
    private byte @Nullable [] takeNamedNode(Element element, String iriName, RdfXmlAttributes attributes) {
        String reference = attributes.takeValue(iriName);
        if (reference != null) {
            return terms.resolveIri(element.base, reference);
        }
        String label = attributes.takeValue("nodeID");
        return label == null ? null : terms.encodeLabelledNode(label);
    }

    private void addPropertyAttributes(Element element, byte[] subject, RdfXmlAttributes attributes) {
        for (RdfXmlAttributes.Property property : attributes.properties) {
            boolean isType = property.namespace().equals(RDF_NAMESPACE)
                    && property.localName().equals("type");
            terms.addTriple(
                    subject,
                    expandName(element, property.namespace(), property.localName()),
                    isType
                            ? terms.resolveIri(element.base, property.value())
                            : terms.encodePlainLiteral(property.value(), element.language));
        }
    }

    private void appendCell(Element collection, byte[] cell) {
        if (collection.node == null) {
            addObject(collection, cell);
        } else {
            terms.addTriple(collection.node, RDF_REST, cell);
        }
        collection.node = cell;
    }

    private void addObject(Element property, byte[] object) {
        Statement statement = requireNonNull(property.statement);
        terms.addTriple(statement.subject(), statement.predicate(), object);
        byte[] reifier = statement.reifier();
        if (reifier != null) {
            terms.addTriple(reifier, RDF_TYPE, encodeRdfIri("Statement"));
            terms.addTriple(reifier, encodeRdfIri("subject"), statement.subject());
            terms.addTriple(reifier, encodeRdfIri("predicate"), statement.predicate());
            terms.addTriple(reifier, encodeRdfIri("object"), object);
        }
    }

    private byte[] expandName(Element element, String namespace, String localName) {
        if (namespace.isEmpty()) {
            throw createError("the name " + localName + " has no namespace");
        }
        if (namespace.equals(RDF_NAMESPACE) && Vocabulary.RDF_XML_SYNTAX_NAMES.contains(localName)) {
            throw createError("the element rdf:" + localName + " is not allowed here");
        }
        return terms.resolveIri(element.base, namespace + localName);
    }

    private boolean isInXmlLiteral() {
        return openElements.element().content == Content.XML_LITERAL;
    }

    private void requireWhiteSpace(CharSequence characters) {
        if (!characters.chars().allMatch(Character::isWhitespace)) {
            throw createError("text beside an element, or in an element that takes none");
        }
    }

    /** Entities and namespaces let the open elements and their text outgrow the body. */
    private void chargeText(long addedLength) {
        collector.chargeWork(addedLength);
        long retainedLength = openElements.element().retainedLength + text.length() + addedLength;
        if (retainedLength > maxRetainedLength) {
            collector.reserveMemory(BYTES_PER_CHARACTER * (retainedLength - maxRetainedLength));
            maxRetainedLength = retainedLength;
        }
    }

    private ParseAbortedException createError(String problem) {
        return ParseAbortedException.ofSyntaxError(
                XmlReaders.describeProblem(locator.getLineNumber(), locator.getColumnNumber(), problem));
    }
}
