package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.RdfTerm;
import java.util.Arrays;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.vocabulary.XSD;

/**
 * The byte form of an RDF term. Two terms are the same exactly when their encodings are. Query logs store this form.
 *
 * <pre>
 * IRI              its UTF-8 bytes
 * blank node       0xF8, label
 * xsd:string       0xF9, lexical form
 * tagged literal   0xF9, lexical form, 0xFA, language tag in the letter case that BCP 47 recommends
 * other literal    0xF9, lexical form, 0xFB, datatype IRI
 * </pre>
 *
 * The marker bytes never occur in UTF-8.
 */
public final class TermEncoding {
    /** Parsing a number takes quadratic time, so a longer typed literal is a term without a value. */
    public static final int MAX_VALUE_LENGTH = 1_000;

    public static final byte BLANK_NODE = (byte) 0xF8;
    public static final byte LITERAL = (byte) 0xF9;
    public static final byte LANGUAGE = (byte) 0xFA;
    public static final byte DATATYPE = (byte) 0xFB;

    private TermEncoding() {}

    /** Encodes an IRI, a blank node or a literal. */
    public static byte[] encodeNode(Node node) {
        if (node.isURI()) {
            return node.getURI().getBytes(UTF_8);
        }
        if (node.isBlank()) {
            return appendPart(new byte[0], BLANK_NODE, node.getBlankNodeLabel());
        }
        if (!node.isLiteral()) {
            throw new IllegalArgumentException("node must be an IRI, a blank node or a literal, got " + node);
        }
        byte[] lexicalPart = appendPart(new byte[0], LITERAL, node.getLiteralLexicalForm());
        if (!node.getLiteralLanguage().isEmpty()) {
            String direction = node.getLiteralBaseDirection() == null
                    ? ""
                    : "--" + node.getLiteralBaseDirection().direction();
            return appendPart(lexicalPart, LANGUAGE, node.getLiteralLanguage() + direction);
        }
        String datatype = node.getLiteralDatatypeURI();
        return datatype.equals(XSDDatatype.XSDstring.getURI())
                ? lexicalPart
                : appendPart(lexicalPart, DATATYPE, datatype);
    }

    public static RdfTerm decodeTerm(byte[] bytes, int offset, int length) {
        byte marker = length == 0 ? 0 : bytes[offset];
        if (marker == BLANK_NODE) {
            return RdfTerm.ofBlankNode(new String(bytes, offset + 1, length - 1, UTF_8));
        }
        if (marker != LITERAL) {
            return RdfTerm.ofIri(new String(bytes, offset, length, UTF_8));
        }
        int end = offset + length;
        int lexicalEnd = findLexicalEnd(bytes, offset, length);
        String lexicalForm = new String(bytes, offset + 1, lexicalEnd - offset - 1, UTF_8);
        if (lexicalEnd == end) {
            return RdfTerm.ofLiteral(lexicalForm, null, null);
        }
        String suffix = new String(bytes, lexicalEnd + 1, end - lexicalEnd - 1, UTF_8);
        return bytes[lexicalEnd] == LANGUAGE
                ? RdfTerm.ofLiteral(lexicalForm, null, suffix)
                : RdfTerm.ofLiteral(lexicalForm, suffix, null);
    }

    /** Returns the index in {@code bytes} at which the lexical form of an encoded literal ends. */
    public static int findLexicalEnd(byte[] bytes, int offset, int length) {
        int index = offset + 1;
        while (index < offset + length && bytes[index] != LANGUAGE && bytes[index] != DATATYPE) {
            index++;
        }
        return index;
    }

    public static Node toNode(RdfTerm term) {
        if (term.type().equals(RdfTerm.IRI)) {
            return NodeFactory.createURI(term.value());
        }
        if (term.type().equals(RdfTerm.BLANK_NODE)) {
            return NodeFactory.createBlankNode(term.value());
        }
        if (term.language() != null) {
            return NodeFactory.createLiteralLang(term.value(), term.language());
        }
        return term.datatype() == null
                ? NodeFactory.createLiteralString(term.value())
                : createTypedLiteral(term.value(), term.datatype());
    }

    /**
     * Creates a literal from untrusted text. An unknown datatype is not added to Jena's global registry, which never
     * shrinks. Only XSD datatypes are given a value; any other literal's datatype is a plain {@link BaseDatatype}.
     */
    public static Node createTypedLiteral(String lexicalForm, String datatypeIri) {
        if (datatypeIri.equals(XSDDatatype.XSDstring.getURI())) {
            return NodeFactory.createLiteralString(lexicalForm);
        }
        RDFDatatype datatype = datatypeIri.startsWith(XSD.NS) && lexicalForm.length() <= MAX_VALUE_LENGTH
                ? TypeMapper.getInstance().getTypeByName(datatypeIri)
                : null;
        try {
            return NodeFactory.createLiteralDT(
                    lexicalForm, datatype == null ? new BaseDatatype(datatypeIri) : datatype);
        } catch (IllegalArgumentException e) {
            // A field of a date or duration overflows Jena's representation.
            return NodeFactory.createLiteralDT(lexicalForm, new BaseDatatype(datatypeIri));
        }
    }

    private static byte[] appendPart(byte[] head, byte marker, String text) {
        byte[] tail = text.getBytes(UTF_8);
        byte[] joined = Arrays.copyOf(head, head.length + 1 + tail.length);
        joined[head.length] = marker;
        System.arraycopy(tail, 0, joined, head.length + 1, tail.length);
        return joined;
    }
}
