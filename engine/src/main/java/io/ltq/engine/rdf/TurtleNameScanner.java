package io.ltq.engine.rdf;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the IRIs, prefixed names, keywords and blank node labels of Turtle, and holds the base and prefixes. */
final class TurtleNameScanner {
    private static final String ESCAPABLE_IN_LOCAL_NAME = "_~.-!$&'()*+,;=/?#@%";

    private final TurtleInput input;
    private final TermBuffer terms;
    private final PrefixTable prefixes;
    private final TripleCollector collector;
    /** Null in a syntax without relative IRIs. */
    private @Nullable BaseIri base;

    TurtleNameScanner(TurtleInput input, TermBuffer terms, PrefixTable prefixes, TripleCollector collector) {
        this.collector = collector;
        this.prefixes = prefixes;
        this.input = input;
        this.terms = terms;
    }

    void startDocument(BaseIri documentBase) {
        base = documentBase;
    }

    /** Reads what follows the keyword of a base directive, and leaves its IRI as the only term. */
    void readBaseDirective() {
        readIriReference();
        base = new BaseIri(Arrays.copyOf(terms.getArray(), terms.getSize()));
    }

    /**
     * Reads what follows the keyword of a prefix directive, and leaves its IRI as the only term. Returns true only if
     * that IRI does not depend on the base.
     */
    boolean readPrefixDirective() {
        input.peekToken();
        int nameStart = input.getPosition();
        int nameEnd = skipPrefix();
        input.peekToken();
        int referenceStart = input.getPosition() + 1;
        readIriReference();
        prefixes.declarePrefix(input.getArray(), nameStart, nameEnd, terms);
        return BaseIri.isAbsolute(input.getArray(), referenceStart, input.getPosition());
    }

    /** Consumes the lower-case {@code keyword} if it is next and is not the start of a prefixed name. */
    boolean acceptKeyword(String keyword, boolean ignoreCase) {
        for (int index = 0; index < keyword.length(); index++) {
            if ((input.peekByte(index) | (ignoreCase ? 0x20 : 0)) != keyword.charAt(index)) {
                return false;
            }
        }
        int start = input.getPosition();
        skipName();
        boolean isKeyword = input.getPosition() == start + keyword.length() && input.peekByte() != ':';
        if (!isKeyword) {
            input.setPosition(start);
        }
        return isKeyword;
    }

    /** Appends the IRI that the next token gives in either form. */
    void readIri() {
        if (input.peekToken() == '<') {
            readIriReference();
            return;
        }
        int nameStart = input.getPosition();
        if (!prefixes.appendNamespace(input.getArray(), nameStart, skipPrefix(), terms)) {
            throw input.createError("undeclared prefix");
        }
        readLocalName();
    }

    /** Appends the blank node whose label is the next token. */
    void readLabelledNode(byte[] scope) {
        if (!input.acceptByte('_') || !input.acceptByte(':') || !TurtleCharacters.isLabelStart(input.peekCodePoint())) {
            throw input.createError("invalid blank node label");
        }
        int start = input.getPosition();
        skipName();
        terms.appendLabelledNode(scope, input.getArray(), start, input.getPosition());
    }

    private void readIriReference() {
        input.expectToken('<');
        collector.chargeWork(base == null ? 0 : base.getExtraWork());
        byte[] bytes = input.getArray();
        int start = input.getPosition();
        int index = Math.min(input.getEnd(), ByteSearch.findIriEnd(bytes, start));
        input.setPosition(index);
        if (input.acceptByte('>')) {
            appendIri(
                    bytes,
                    start,
                    index,
                    bytes[start] == '.' || ByteSearch.mayContainPair(bytes, start, index, '/', '.'));
        } else {
            input.setPosition(start);
            byte[] reference = decodeIriReference();
            appendIri(reference, 0, reference.length, true);
        }
    }

    private void appendIri(byte[] reference, int start, int end, boolean mayHaveDotSegment) {
        if (base != null) {
            base.resolveReference(reference, start, end, mayHaveDotSegment, terms);
        } else if (BaseIri.isAbsolute(reference, start, end)) {
            terms.appendRange(reference, start, end);
        } else {
            throw input.createError("expected an absolute IRI");
        }
    }

    /** The general form of a reference, with escapes and characters beyond ASCII. */
    private byte[] decodeIriReference() {
        int termStart = terms.getSize();
        while (!input.acceptByte('>')) {
            int characterStart = terms.getSize();
            if (input.acceptByte('\\')) {
                terms.appendCodePoint(input.readUnicodeEscape());
            } else if (input.peekByte() == TurtleInput.END) {
                throw input.createError("unterminated IRI");
            } else {
                int start = input.getPosition();
                input.skipCodePoint();
                terms.appendRange(input.getArray(), start, input.getPosition());
            }
            byte first = terms.getArray()[characterStart];
            if (first >= 0 && !TurtleCharacters.isAsciiIriByte(first)) {
                throw input.createError("invalid character in an IRI");
            }
        }
        return terms.removeFrom(termStart);
    }

    /** Consumes a possibly empty prefix name and its colon, and returns the index of the colon. */
    private int skipPrefix() {
        if (TurtleCharacters.isPrefixStart(input.peekCodePoint())) {
            skipName();
        }
        if (!input.acceptByte(':')) {
            throw input.createError("expected an IRI or a prefixed name");
        }
        return input.getPosition() - 1;
    }

    /** Consumes name characters and the dots between them. */
    private void skipName() {
        int nameEnd = input.getPosition();
        while (skipNameCharacters()) {
            nameEnd = input.getPosition();
            if (!skipDots()) {
                return;
            }
        }
        input.setPosition(nameEnd);
    }

    private void readLocalName() {
        int first = input.peekCodePoint();
        if (!TurtleCharacters.isLabelStart(first) && first != ':' && first != '%' && first != '\\') {
            return;
        }
        // The input from copyStart to nameEnd belongs to the name and has not been appended yet.
        int copyStart = input.getPosition();
        int nameEnd = copyStart;
        while (true) {
            if (skipNameCharacters()) {
                nameEnd = input.getPosition();
            }
            if (input.acceptByte('%')) {
                input.readHexDigits(2);
            } else if (input.acceptByte('\\')) {
                if (ESCAPABLE_IN_LOCAL_NAME.indexOf(input.peekByte()) < 0) {
                    throw input.createError("invalid escape sequence in a local name");
                }
                terms.appendRange(input.getArray(), copyStart, input.getPosition() - 1);
                copyStart = input.getPosition();
                input.skipBytes(1);
            } else if (skipDots()) {
                continue;
            } else if (!input.acceptByte(':')) {
                break;
            }
            nameEnd = input.getPosition();
        }
        terms.appendRange(input.getArray(), copyStart, nameEnd);
        input.setPosition(nameEnd);
    }

    private boolean skipNameCharacters() {
        byte[] bytes = input.getArray();
        int start = input.getPosition();
        while (true) {
            int index = Math.min(input.getEnd(), ByteSearch.findNameEnd(bytes, input.getPosition()));
            input.setPosition(index);
            if (input.peekByte() < 0x80 || !TurtleCharacters.isNameCharacter(input.peekCodePoint())) {
                return index > start;
            }
            input.skipCodePoint();
        }
    }

    private boolean skipDots() {
        int start = input.getPosition();
        while (input.peekByte() == '.') {
            input.skipBytes(1);
        }
        return input.getPosition() > start;
    }
}
