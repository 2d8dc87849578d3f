package io.ltq.engine.rdf.jsonld;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.rdf.TermBuffer;
import io.ltq.engine.rdf.TermEncoding;
import io.ltq.engine.rdf.TripleCollector;
import io.ltq.engine.rdf.Vocabulary;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.jena.langtagx.LangTagX;
import org.jspecify.annotations.Nullable;

/**
 * Turns JSON tokens into RDF terms on a stack of bytes. A term is interned only when a kept triple needs it. An
 * ill-formed term is empty, and the triples that would contain it are dropped. Confined to one thread.
 */
final class TermStack {
    /** What the JSON form of a term was, where that restricts its use. */
    enum ItemKind {
        NODE,
        /** A node with {@code @graph} and at most {@code @id} and {@code @index} besides. */
        GRAPH,
        LITERAL,
        LIST
    }

    /** What a string that is not an absolute or compact IRI is relative to. The vocabulary includes the terms. */
    enum Relativity {
        BASE,
        VOCABULARY,
        VOCABULARY_OR_BASE
    }

    /** A term on the stack, valid until it or one below it is popped. */
    static final class Term {
        final ItemKind kind;
        private final int start;
        private final int end;
        private int id = NONE;

        private Term(ItemKind kind, int start, int end) {
            this.kind = kind;
            this.start = start;
            this.end = end;
        }

        boolean isWellFormed() {
            return end > start;
        }

        boolean isNode() {
            return kind == ItemKind.NODE || kind == ItemKind.GRAPH;
        }
    }

    /** What {@link #findPredicate} returns for a key whose value is ignored, nested nodes included. */
    static final int NO_PROPERTY = -1;

    /** What it returns for a blank or ill-formed predicate, whose lists have no triples either. */
    static final int ILL_FORMED_PREDICATE = -2;

    private static final int MAX_SUBTAG_LENGTH = 8;
    private static final int MAX_PLAIN_INTEGER_LENGTH = 21;
    private static final int WORK_PER_TERM = 8;
    private static final int WORK_PER_CONVERTED_DIGIT = 32;

    private final JsonTape tape;
    private final TripleCollector collector;
    private final TermBuffer bytes = new TermBuffer();
    private BaseIri documentBase = new BaseIri(new byte[0]);
    private int reservedCapacity;
    private int anonymousNodeCount;
    /** The number of enclosing graphs with an ill-formed name. */
    private int illFormedGraphDepth;

    TermStack(JsonTape tape, TripleCollector collector) {
        this.tape = tape;
        this.collector = collector;
    }

    void startDocument(BaseIri base) {
        documentBase = base;
        anonymousNodeCount = 0;
        illFormedGraphDepth = 0;
        bytes.truncateTo(0);
    }

    void enterGraph(Term name) {
        illFormedGraphDepth += name.isWellFormed() ? 0 : 1;
    }

    void leaveGraph(Term name) {
        illFormedGraphDepth -= name.isWellFormed() ? 0 : 1;
    }

    /** Pops {@code term} and all above it. */
    void popTerm(Term term) {
        bytes.truncateTo(term.start);
    }

    /** Adds the triple, unless the query drops {@code predicate} or a part is ill-formed. */
    void addTriple(Term subject, int predicate, Term object) {
        if (predicate > NONE && subject.isWellFormed() && object.isWellFormed() && illFormedGraphDepth == 0) {
            collector.addTriple(internTerm(subject), predicate, internTerm(object));
        }
    }

    int findPredicate(byte[] iri) {
        return collector.findPredicate(iri, 0, iri.length);
    }

    /** Returns the predicate of the key that {@code text} holds, or one of this class's constants. */
    int findPredicate(ActiveContext context, byte[] text, int textStart, int textEnd) {
        int start = bytes.getSize();
        context.appendIri(text, textStart, textEnd, true, null, bytes);
        collector.chargeWork(WORK_PER_TERM + textEnd - textStart + bytes.getSize() - start);
        int predicate;
        if (endsWithValidIri(start)) {
            predicate = collector.findPredicate(bytes.getArray(), start, bytes.getSize() - start);
        } else {
            int colon = ByteSearch.findEither(bytes.getArray(), start, bytes.getSize(), ':', ':');
            predicate = colon < bytes.getSize() ? ILL_FORMED_PREDICATE : NO_PROPERTY;
        }
        bytes.truncateTo(start);
        return predicate;
    }

    int allocateNodeNumber() {
        return anonymousNodeCount++;
    }

    Term pushAnonymousNode(ItemKind kind) {
        return pushNumberedNode(kind, allocateNodeNumber());
    }

    Term pushNumberedNode(ItemKind kind, int number) {
        int start = bytes.getSize();
        bytes.appendAnonymousNode(collector.getBlankNodeScope(), number);
        return finishTerm(kind, start);
    }

    Term pushEmptyList() {
        int start = bytes.getSize();
        bytes.appendBytes(Vocabulary.RDF_NIL);
        return finishTerm(ItemKind.LIST, start);
    }

    /** Pushes the IRI or blank node that the string {@code token} names. */
    Term pushResource(ItemKind kind, ActiveContext context, int token, Relativity relativity) {
        int start = bytes.getSize();
        appendIri(context, token, relativity);
        if (bytes.getSize() - start >= 2 && bytes.getArray()[start] == '_' && bytes.getArray()[start + 1] == ':') {
            appendLabelledNode(bytes.removeFrom(start));
        } else if (!endsWithValidIri(start)) {
            discardBytes(start);
        }
        return finishTerm(kind, start);
    }

    /** The Value Expansion algorithm, for the scalar {@code token} as a value of {@code property}. */
    Term pushScalar(ActiveContext context, TermDefinition property, int token) {
        if (tape.isString(token) && (property.typeKeyword == Keyword.ID || property.typeKeyword == Keyword.VOCAB)) {
            Relativity relativity =
                    property.typeKeyword == Keyword.ID ? Relativity.BASE : Relativity.VOCABULARY_OR_BASE;
            return pushResource(ItemKind.NODE, context, token, relativity);
        }
        return pushLiteral(token, property.datatype, property.hasLanguage ? property.language : context.language);
    }

    /** Pushes the scalar {@code token}. Only a string without a datatype takes {@code language}. */
    Term pushLiteral(int token, byte @Nullable [] datatype, byte @Nullable [] language) {
        int start = bytes.getSize();
        bytes.appendByte(TermEncoding.LITERAL);
        byte[] nativeDatatype = appendLexicalForm(token, datatype);
        boolean isWellFormed;
        if (datatype == null && language != null && tape.isString(token)) {
            isWellFormed = appendLanguage(language);
        } else {
            isWellFormed = appendDatatype(datatype == null ? nativeDatatype : datatype);
        }
        if (!isWellFormed) {
            discardBytes(start);
        }
        return finishTerm(ItemKind.LITERAL, start);
    }

    Term pushJsonLiteral(int token) {
        int start = bytes.getSize();
        bytes.appendByte(TermEncoding.LITERAL);
        bytes.appendBytes(CanonicalForms.formatJson(tape.readTree(token)).getBytes(UTF_8));
        appendDatatype(Vocabulary.RDF_JSON);
        return finishTerm(ItemKind.LITERAL, start);
    }

    /** Returns the expansion of the string {@code token} as a datatype. */
    byte[] expandDatatype(ActiveContext context, int token) {
        int start = bytes.getSize();
        appendIri(context, token, Relativity.VOCABULARY_OR_BASE);
        collector.chargeWork(bytes.getSize() - start);
        return bytes.removeFrom(start);
    }

    private void appendIri(ActiveContext context, int token, Relativity relativity) {
        BaseIri base = relativity == Relativity.VOCABULARY ? null : context.getBase(documentBase);
        collector.chargeWork(tape.getEnd(token) - tape.getStart(token) + (base == null ? 0L : base.getExtraWork()));
        context.appendIri(
                tape.getArray(token),
                tape.getStart(token),
                tape.getEnd(token),
                relativity != Relativity.BASE,
                base,
                bytes);
        // A long prefix or base is copied once for each enclosing node.
        if (bytes.getArray().length > reservedCapacity) {
            collector.reserveMemory(bytes.getArray().length - reservedCapacity);
            reservedCapacity = bytes.getArray().length;
        }
    }

    private boolean endsWithValidIri(int start) {
        return BaseIri.isValidIri(bytes.getArray(), start, bytes.getSize());
    }

    private void discardBytes(int start) {
        collector.chargeWork(bytes.getSize() - start);
        bytes.truncateTo(start);
    }

    /** Any string is an identifier in JSON-LD, so all but letters and digits are escaped to make a valid label. */
    private void appendLabelledNode(byte[] identifier) {
        bytes.appendBytes(collector.getBlankNodeScope());
        bytes.appendByte('_');
        for (int index = 2; index < identifier.length; index++) {
            if (isLetter(identifier[index]) || isDigit(identifier[index])) {
                bytes.appendByte(identifier[index]);
            } else {
                bytes.appendByte('_');
                bytes.appendByte(HexFormat.of().toHighHexDigit(identifier[index]));
                bytes.appendByte(HexFormat.of().toLowHexDigit(identifier[index]));
            }
        }
    }

    /** Appends the lexical form of a scalar, and returns the datatype that it has unless one is given. */
    private byte[] appendLexicalForm(int token, byte @Nullable [] datatype) {
        byte[] text = tape.getArray(token);
        int start = tape.getStart(token);
        int end = tape.getEnd(token);
        if (tape.isString(token) || tape.isBoolean(token)) {
            bytes.appendRange(text, start, end);
            return tape.isString(token) ? Vocabulary.XSD_STRING : Vocabulary.XSD_BOOLEAN;
        }
        boolean mustBeDouble = Arrays.equals(datatype, Vocabulary.XSD_DOUBLE);
        if (!mustBeDouble && isPlainInteger(text, start, end)) {
            bytes.appendRange(text, start, end);
            return Vocabulary.XSD_INTEGER;
        }
        collector.chargeWork((long) WORK_PER_CONVERTED_DIGIT * (end - start));
        BigDecimal number = new BigDecimal(new String(text, start, end - start, UTF_8));
        boolean isInteger = !mustBeDouble && CanonicalForms.isInteger(number);
        String lexicalForm = isInteger ? number.toBigInteger().toString() : CanonicalForms.formatDouble(number);
        bytes.appendBytes(lexicalForm.getBytes(UTF_8));
        return isInteger ? Vocabulary.XSD_INTEGER : Vocabulary.XSD_DOUBLE;
    }

    private boolean appendDatatype(byte[] datatype) {
        if (Arrays.equals(datatype, Vocabulary.XSD_STRING)) {
            return true;
        }
        bytes.appendByte(TermEncoding.DATATYPE);
        int start = bytes.getSize();
        bytes.appendBytes(datatype);
        return endsWithValidIri(start);
    }

    private boolean appendLanguage(byte[] tag) {
        collector.chargeWork(tag.length);
        boolean isFirstSubtag = true;
        boolean needsCaseConversion = false;
        int subtagLength = 0;
        for (byte character : tag) {
            if (character == '-' && subtagLength > 0) {
                isFirstSubtag = false;
                subtagLength = 0;
            } else if (!(isLetter(character) || (isDigit(character) && !isFirstSubtag))
                    || ++subtagLength > MAX_SUBTAG_LENGTH) {
                return false;
            }
            needsCaseConversion |= character < 'a';
        }
        if (subtagLength == 0) {
            return false;
        }
        bytes.appendByte(TermEncoding.LANGUAGE);
        bytes.appendBytes(
                needsCaseConversion
                        ? LangTagX.formatLanguageTag(new String(tag, UTF_8)).getBytes(UTF_8)
                        : tag);
        return true;
    }

    private Term finishTerm(ItemKind kind, int start) {
        collector.chargeWork(WORK_PER_TERM + bytes.getSize() - start);
        return new Term(kind, start, bytes.getSize());
    }

    private int internTerm(Term term) {
        if (term.id == NONE) {
            term.id = collector.internTerm(bytes.getArray(), term.start, term.end - term.start);
        }
        return term.id;
    }

    private static boolean isPlainInteger(byte[] text, int start, int end) {
        boolean isPlain = end - start <= MAX_PLAIN_INTEGER_LENGTH && isDigit(text[start]);
        for (int index = start + 1; isPlain && index < end; index++) {
            isPlain = isDigit(text[index]);
        }
        return isPlain;
    }

    private static boolean isLetter(int character) {
        return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }
}
