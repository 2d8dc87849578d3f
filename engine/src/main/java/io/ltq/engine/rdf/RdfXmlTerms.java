package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.jena.langtagx.LangTagX;

/**
 * Validates and encodes the terms of one RDF/XML document by the rules of Turtle, so that both syntaxes accept the same terms.
 * Confined to one thread.
 */
final class RdfXmlTerms {
    private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(?:-[a-zA-Z0-9]++)*+");
    private static final int BYTES_PER_ID = 128;

    private final TripleCollector collector;
    private final Function<String, ParseAbortedException> errorFactory;
    private final TermBuffer buffer = new TermBuffer();
    private final Set<ByteBuffer> usedIds = new HashSet<>();
    private int anonymousNodeCount;

    RdfXmlTerms(TripleCollector collector, Function<String, ParseAbortedException> errorFactory) {
        this.collector = collector;
        this.errorFactory = errorFactory;
    }

    byte[] resolveIri(BaseIri base, String reference) {
        collector.chargeWork((long) reference.length() + base.getExtraWork());
        byte[] bytes = reference.getBytes(UTF_8);
        base.resolveReference(bytes, 0, bytes.length, true, buffer);
        if (!BaseIri.isValidIri(buffer.getArray(), 0, buffer.getSize())) {
            throw errorFactory.apply("invalid character in an IRI");
        }
        return finishTerm();
    }

    /** Returns the IRI of an {@code rdf:ID}, which a document may define once. */
    byte[] resolveId(BaseIri base, String id) {
        byte[] iri = resolveIri(base, "#" + requireName(id));
        collector.reserveMemory((long) BYTES_PER_ID + iri.length);
        if (!usedIds.add(ByteBuffer.wrap(iri))) {
            throw errorFactory.apply("the rdf:ID " + id + " is used twice");
        }
        return iri;
    }

    byte[] encodeLabelledNode(String label) {
        byte[] bytes = requireName(label).getBytes(UTF_8);
        buffer.appendLabelledNode(collector.getBlankNodeScope(), bytes, 0, bytes.length);
        return finishTerm();
    }

    byte[] createAnonymousNode() {
        buffer.appendAnonymousNode(collector.getBlankNodeScope(), anonymousNodeCount++);
        return finishTerm();
    }

    /** {@code language} is empty if there is none. */
    byte[] encodePlainLiteral(String lexicalForm, String language) {
        appendLexicalForm(lexicalForm);
        if (!language.isEmpty()) {
            if (!LANGUAGE_TAG.matcher(language).matches()) {
                throw errorFactory.apply("invalid language tag");
            }
            buffer.appendByte(TermEncoding.LANGUAGE);
            buffer.appendBytes(LangTagX.formatLanguageTag(language).getBytes(UTF_8));
        }
        return finishTerm();
    }

    byte[] encodeTypedLiteral(String lexicalForm, byte[] datatype) {
        appendLexicalForm(lexicalForm);
        if (!Arrays.equals(datatype, Vocabulary.XSD_STRING)) {
            buffer.appendByte(TermEncoding.DATATYPE);
            buffer.appendBytes(datatype);
        }
        return finishTerm();
    }

    void addTriple(byte[] subject, byte[] predicateIri, byte[] object) {
        collector.chargeWork((long) subject.length + predicateIri.length + object.length);
        int predicate = collector.findPredicate(predicateIri, 0, predicateIri.length);
        if (predicate != TermDictionary.NONE) {
            collector.addTriple(
                    collector.internTerm(subject, 0, subject.length),
                    predicate,
                    collector.internTerm(object, 0, object.length));
        }
    }

    /** Turtle's names have the characters of XML's NCName, except for the dot. */
    private String requireName(String name) {
        boolean isValid = !name.isEmpty()
                && (name.charAt(0) == '_' || TurtleCharacters.isPrefixStart(name.codePointAt(0)))
                && name.codePoints()
                        .allMatch(character -> character == '.' || TurtleCharacters.isNameCharacter(character));
        if (!isValid) {
            throw errorFactory.apply("'" + name + "' is not an XML name without a colon");
        }
        return name;
    }

    private void appendLexicalForm(String lexicalForm) {
        buffer.appendByte(TermEncoding.LITERAL);
        buffer.appendBytes(lexicalForm.getBytes(UTF_8));
    }

    private byte[] finishTerm() {
        collector.chargeWork(buffer.getSize());
        return buffer.removeFrom(0);
    }
}
