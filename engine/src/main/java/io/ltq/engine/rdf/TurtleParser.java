package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.rdf.Vocabulary.RDF_FIRST;
import static io.ltq.engine.rdf.Vocabulary.RDF_NIL;
import static io.ltq.engine.rdf.Vocabulary.RDF_REST;
import static io.ltq.engine.rdf.Vocabulary.RDF_TYPE;

/**
 * Parses <a href="https://www.w3.org/TR/turtle/#sec-grammar-grammar">RDF 1.1 Turtle</a> and TriG
 * from bytes to term ids. Graph names are validated and dropped.
 *
 * <p>The scanners push each term onto a byte stack in {@link TermEncoding}. A subject stays there while its predicates
 * and objects are pushed and popped above it, and is interned only if one of its triples passes the predicate filter.
 * So no triple allocates anything, and an irrelevant one costs little more than scanning it.
 */
sealed class TurtleParser permits Notation3Parser {
    private static final int BYTES_PER_PREFIX = 64;

    /** What a statement starts with: a name may also name a graph, and a property list may stand alone. */
    enum Subject {
        NAME,
        COLLECTION,
        PROPERTY_LIST
    }

    final TurtleInput input = new TurtleInput();
    final TermBuffer terms = new TermBuffer();
    final PrefixTable prefixes = new PrefixTable();
    private final ObjectSkipper skipper = new ObjectSkipper(prefixes);
    final TurtleNameScanner names;
    private final TurtleLiteralScanner literals;
    private final PrologueCache prologues = new PrologueCache();
    final TripleCollector collector;
    private final PredicateCache predicates;

    private RdfSyntax syntax = RdfSyntax.TURTLE;
    private int anonymousNodeCount;
    private int nestingDepth;

    TurtleParser(TripleCollector collector) {
        this.collector = collector;
        names = new TurtleNameScanner(input, terms, prefixes, collector);
        literals = new TurtleLiteralScanner(input, terms, names);
        predicates = new PredicateCache(input, collector);
    }

    void clearPredicateCache() {
        predicates.clearEntries();
    }

    /** Parses {@code bytes[start, end)}. The other bytes of the array do not affect the result. */
    void parseBody(byte[] bytes, int start, int end, RdfSyntax bodySyntax) {
        syntax = bodySyntax;
        input.resetTo(bytes, start, end);
        names.startDocument(new BaseIri(collector.getEncodedUrl()));
        terms.truncateTo(0);
        anonymousNodeCount = 0;
        nestingDepth = 0;
        int previousEnd = prologues.startDocument(bytes, start, end);
        if (previousEnd == start) {
            prefixes.clearDeclarations();
            declareDefaultPrefixes();
            predicates.clearEntries();
        } else {
            input.setPosition(previousEnd);
        }
        for (; input.peekToken() != TurtleInput.END; previousEnd = input.getPosition()) {
            parseStatement(previousEnd);
            popTerm(0);
        }
        prologues.finishDocument(bytes, start);
    }

    /** Turtle has none. */
    void declareDefaultPrefixes() {}

    private void parseStatement(int previousEnd) {
        if (input.peekByte() == '<') {
            parseTriplesOrGraph();
        } else if (input.acceptByte('@')) {
            // Unlike PREFIX, @prefix may touch the colon of the empty prefix name.
            if (input.acceptText("prefix")) {
                parsePrefixDirective(previousEnd, true);
            } else if (input.acceptText("base")) {
                names.readBaseDirective();
                input.expectToken('.');
            } else {
                throw input.createError("unknown directive");
            }
        } else if (names.acceptKeyword("prefix", true)) {
            parsePrefixDirective(previousEnd, false);
        } else if (names.acceptKeyword("base", true)) {
            names.readBaseDirective();
        } else if (allowsGraphs() && input.peekByte() == '{') {
            parseGraphBlock();
        } else if (allowsGraphs() && names.acceptKeyword("graph", true)) {
            input.peekToken();
            if (pushSubject() != Subject.NAME) {
                throw input.createError("expected an IRI or a blank node as the graph's name");
            }
            parseGraphBlock();
        } else {
            parseTriplesOrGraph();
        }
    }

    private void parseTriplesOrGraph() {
        Subject subject = pushSubject();
        if (input.peekToken() == '{' && subject == Subject.NAME && allowsGraphs()) {
            parseGraphBlock();
            return;
        }
        parseProperties(subject);
        expectStatementEnd();
    }

    private void parseGraphBlock() {
        input.expectToken('{');
        while (!input.acceptToken('}')) {
            popTerm(0);
            parseProperties(pushSubject());
            if (input.peekToken() != '}') {
                expectStatementEnd();
            }
        }
    }

    private boolean allowsGraphs() {
        return syntax == RdfSyntax.TURTLE || syntax == RdfSyntax.TRIG;
    }

    private void expectStatementEnd() {
        if (!input.acceptToken('.')) {
            throw input.createError("expected ',', ';' or '.'");
        }
    }

    private void parsePrefixDirective(int previousEnd, boolean endsWithDot) {
        prologues.invalidatePrologue();
        predicates.clearEntries();
        boolean isAbsolute = names.readPrefixDirective();
        collector.reserveMemory(BYTES_PER_PREFIX + 2L * terms.getSize());
        if (endsWithDot) {
            input.expectToken('.');
        }
        prologues.addDirective(previousEnd, input.getPosition(), isAbsolute);
    }

    Subject pushSubject() {
        int first = input.peekByte();
        if (first == '[') {
            return pushBracketedNode() ? Subject.PROPERTY_LIST : Subject.NAME;
        }
        pushResource();
        return first == '(' ? Subject.COLLECTION : Subject.NAME;
    }

    private void parseProperties(Subject subject) {
        if (subject != Subject.PROPERTY_LIST || (input.peekToken() != '.' && input.peekByte() != '}')) {
            parsePredicateObjectList(0);
        }
    }

    /** Parses the properties of the subject that is on top of the stack, from {@code subjectStart}. */
    void parsePredicateObjectList(int subjectStart) {
        int subjectEnd = terms.getSize();
        int subject = NONE;
        int separator;
        do {
            int predicate = parsePredicate();
            do {
                if (predicate != NONE || !trySkipObject()) {
                    pushObject();
                    if (predicate != NONE) {
                        subject = subject == NONE ? internTerm(subjectStart, subjectEnd) : subject;
                        collector.addTriple(subject, predicate, internTerm(subjectEnd, terms.getSize()));
                    }
                    popTerm(subjectEnd);
                }
                separator = input.peekToken();
                input.skipBytes(separator == ',' ? 1 : 0);
            } while (separator == ',');
        } while (separator == ';' && skipToNextPredicate());
    }

    private boolean trySkipObject() {
        if (input.peekByte() <= ' ') {
            input.peekToken();
        }
        int start = input.getPosition();
        int separatorIndex = skipper.findSeparator(input.getArray(), start);
        if (separatorIndex < 0 || separatorIndex >= input.getEnd()) {
            return false;
        }
        input.setPosition(separatorIndex);
        collector.chargeWork(separatorIndex - start);
        return true;
    }

    /** Consumes the semicolons that are next, and returns whether a predicate follows them. */
    boolean skipToNextPredicate() {
        int next;
        do {
            input.skipBytes(1);
            next = input.peekToken();
        } while (next == ';');
        return next != '.' && next != ']' && next != '}';
    }

    int parsePredicate() {
        input.peekToken();
        int predicate = predicates.acceptPredicate();
        return predicate != PredicateCache.MISS ? predicate : parseUncachedPredicate();
    }

    private int parseUncachedPredicate() {
        int start = terms.getSize();
        if (names.acceptKeyword("a", false)) {
            terms.appendBytes(RDF_TYPE);
        } else {
            names.readIri();
        }
        int predicate = collector.findPredicate(terms.getArray(), start, terms.getSize() - start);
        predicates.addPredicate(predicate, terms.getSize() - start);
        popTerm(start);
        return predicate;
    }

    void pushObject() {
        int first = input.peekToken();
        if (first == '<') {
            names.readIri();
        } else if (first == '"' || first == '\'') {
            literals.readQuotedLiteral();
        } else if (TurtleCharacters.isDigit(first) || first == '+' || first == '-' || first == '.') {
            literals.readNumber();
        } else if (first == '[') {
            pushBracketedNode();
        } else if (!literals.acceptBoolean()) {
            pushResource();
        }
    }

    private void pushResource() {
        switch (input.peekByte()) {
            case '_' -> names.readLabelledNode(collector.getBlankNodeScope());
            case '(' -> pushCollection();
            default -> names.readIri();
        }
    }

    /** Parses {@code [ ... ]}, pushes its blank node and returns whether it had properties. */
    private boolean pushBracketedNode() {
        enterNesting();
        int start = terms.getSize();
        pushAnonymousNode();
        boolean hasProperties = input.peekToken() != ']';
        if (hasProperties) {
            parsePredicateObjectList(start);
        }
        leaveNesting(']');
        return hasProperties;
    }

    /** Parses {@code ( ... )} and pushes its first cell, or rdf:nil. */
    private void pushCollection() {
        enterNesting();
        int firstPredicate = collector.findPredicate(RDF_FIRST, 0, RDF_FIRST.length);
        int restPredicate = collector.findPredicate(RDF_REST, 0, RDF_REST.length);
        int cell = pushCell();
        int headEnd = terms.getSize();
        while (input.peekToken() != ')') {
            pushObject();
            if (firstPredicate != NONE) {
                collector.addTriple(cell, firstPredicate, internTerm(headEnd, terms.getSize()));
            }
            int nextCell = pushCell();
            if (restPredicate != NONE) {
                collector.addTriple(cell, restPredicate, nextCell);
            }
            cell = nextCell;
            popTerm(headEnd);
        }
        leaveNesting(')');
    }

    private int pushCell() {
        int start = terms.getSize();
        if (input.peekToken() == ')') {
            terms.appendBytes(RDF_NIL);
        } else {
            pushAnonymousNode();
        }
        return internTerm(start, terms.getSize());
    }

    void pushAnonymousNode() {
        terms.appendAnonymousNode(collector.getBlankNodeScope(), anonymousNodeCount++);
    }

    private void enterNesting() {
        input.skipBytes(1);
        TripleCollector.checkNestingDepth(++nestingDepth);
    }

    private void leaveNesting(char closingToken) {
        input.expectToken(closingToken);
        nestingDepth--;
    }

    int internTerm(int start, int end) {
        return collector.internTerm(terms.getArray(), start, end - start);
    }

    void popTerm(int start) {
        collector.chargeWork(terms.getSize() - start);
        terms.truncateTo(start);
    }
}
