package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Parses <a href="https://www.w3.org/TR/turtle/#sec-grammar-grammar">RDF 1.1 Turtle</a> from bytes to term ids.
 *
 * <p>The scanners push each term onto a byte stack in {@link TermEncoding}. A subject stays there while its predicates
 * and objects are pushed and popped above it, and is interned only if one of its triples passes the predicate filter.
 * So no triple allocates anything, and an irrelevant one costs little more than scanning it.
 */
final class TurtleParser {
    static final int MAX_NESTING_DEPTH = 256;

    private static final byte[] RDF_TYPE = encodeRdfIri("type");
    private static final byte[] RDF_FIRST = encodeRdfIri("first");
    private static final byte[] RDF_REST = encodeRdfIri("rest");
    private static final byte[] RDF_NIL = encodeRdfIri("nil");

    private final TurtleInput input = new TurtleInput();
    private final TermBuffer terms = new TermBuffer();
    private final TurtleNameScanner names = new TurtleNameScanner(input, terms);
    private final TurtleLiteralScanner literals = new TurtleLiteralScanner(input, terms, names);
    private final PrologueCache prologues = new PrologueCache();
    private final TripleCollector collector;
    private final PredicateCache predicates;

    private int anonymousNodeCount;
    private int nestingDepth;

    TurtleParser(TripleCollector collector) {
        this.collector = collector;
        predicates = new PredicateCache(input, collector);
    }

    void clearPredicateCache() {
        predicates.clearEntries();
    }

    void parseBody(String url, byte[] body) {
        input.resetTo(body);
        names.startDocument(url);
        terms.truncateTo(0);
        anonymousNodeCount = 0;
        nestingDepth = 0;
        int previousEnd = prologues.startDocument(body);
        if (previousEnd == 0) {
            names.clearPrefixes();
            predicates.clearEntries();
        } else {
            input.setPosition(previousEnd);
        }
        for (; input.peekToken() != TurtleInput.END; previousEnd = input.getPosition()) {
            parseStatement(previousEnd);
            popTerm(0);
        }
        prologues.finishDocument(body);
    }

    private void parseStatement(int previousEnd) {
        if (input.acceptByte('@')) {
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
        } else {
            parseTriples();
            input.expectToken('.');
        }
    }

    private void parsePrefixDirective(int previousEnd, boolean endsWithDot) {
        prologues.invalidatePrologue();
        predicates.clearEntries();
        boolean isAbsolute = names.readPrefixDirective();
        if (endsWithDot) {
            input.expectToken('.');
        }
        prologues.addDirective(previousEnd, input.getPosition(), isAbsolute);
    }

    private void parseTriples() {
        if (input.peekByte() != '[') {
            pushResource();
        } else if (pushBracketedNode() && input.peekToken() == '.') {
            return;
        }
        parsePredicateObjectList(0);
    }

    /** Parses the properties of the subject that is on top of the stack, from {@code subjectStart}. */
    private void parsePredicateObjectList(int subjectStart) {
        int subjectEnd = terms.getSize();
        int subject = NONE;
        do {
            int predicate = parsePredicate();
            do {
                pushObject();
                if (predicate != NONE) {
                    subject = subject == NONE ? internTerm(subjectStart, subjectEnd) : subject;
                    collector.addTriple(subject, predicate, internTerm(subjectEnd, terms.getSize()));
                }
                popTerm(subjectEnd);
            } while (input.acceptToken(','));
        } while (skipToNextPredicate());
    }

    private boolean skipToNextPredicate() {
        boolean hasSeparator = false;
        while (input.acceptToken(';')) {
            hasSeparator = true;
        }
        return hasSeparator && input.peekByte() != '.' && input.peekByte() != ']';
    }

    private int parsePredicate() {
        if (input.peekToken() == 'a' && names.acceptKeyword("a", false)) {
            return collector.findPredicate(RDF_TYPE, 0, RDF_TYPE.length);
        }
        int cachedPredicate = predicates.acceptPredicate();
        if (cachedPredicate != PredicateCache.MISS) {
            return cachedPredicate;
        }
        int start = terms.getSize();
        names.readIri();
        int predicate = collector.findPredicate(terms.getArray(), start, terms.getSize() - start);
        predicates.addPredicate(predicate, terms.getSize() - start);
        popTerm(start);
        return predicate;
    }

    private void pushObject() {
        int first = input.peekToken();
        if (first == '"' || first == '\'') {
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

    private void pushAnonymousNode() {
        terms.appendAnonymousNode(collector.getBlankNodeScope(), anonymousNodeCount++);
    }

    private void enterNesting() {
        input.skipBytes(1);
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw ParseAbortedException.ofLimit("the nesting depth", MAX_NESTING_DEPTH);
        }
    }

    private void leaveNesting(char closingToken) {
        input.expectToken(closingToken);
        nestingDepth--;
    }

    private int internTerm(int start, int end) {
        return collector.internTerm(terms.getArray(), start, end - start);
    }

    private void popTerm(int start) {
        collector.countExpandedBytes(terms.getSize() - start);
        terms.truncateTo(start);
    }

    private static byte[] encodeRdfIri(String localName) {
        return ("http://www.w3.org/1999/02/22-rdf-syntax-ns#" + localName).getBytes(UTF_8);
    }
}
