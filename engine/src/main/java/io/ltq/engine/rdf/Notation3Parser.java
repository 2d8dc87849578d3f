package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Adds to Turtle what Notation3 offers for RDF triples: paths, inverse properties, {@code =}, {@code has} and a default for the
 * empty prefix. Each instance parses one body.
 */
final class Notation3Parser extends TurtleParser {
    private static final byte[] OWL_SAME_AS = "http://www.w3.org/2002/07/owl#sameAs".getBytes(UTF_8);

    Notation3Parser(TripleCollector collector) {
        super(collector);
    }

    @Override
    void declareDefaultPrefixes() {
        new BaseIri(collector.getEncodedUrl()).resolveReference(new byte[] {'#'}, 0, 1, false, terms);
        prefixes.declarePrefix(new byte[0], 0, 0, terms);
        terms.truncateTo(0);
    }

    /** A literal may start a statement, as long as it does not become the subject of a triple. */
    @Override
    Subject pushSubject() {
        int start = terms.getSize();
        Subject subject = Subject.NAME;
        if (input.peekByte() == '[') {
            subject = super.pushSubject();
        } else {
            super.pushObject();
        }
        return followPath(start) ? Subject.PROPERTY_LIST : subject;
    }

    @Override
    void pushObject() {
        int start = terms.getSize();
        super.pushObject();
        followPath(start);
    }

    @Override
    void parsePredicateObjectList(int subjectStart) {
        int subjectEnd = terms.getSize();
        do {
            input.peekToken();
            boolean needsOf = names.acceptKeyword("is", false);
            boolean isInverse = needsOf || acceptInverseArrow();
            int predicate = isInverse ? parsePredicate() : parseForwardPredicate();
            input.peekToken();
            if (needsOf && !names.acceptKeyword("of", false)) {
                throw input.createError("expected 'of'");
            }
            do {
                pushObject();
                linkTerms(subjectStart, subjectEnd, predicate, isInverse);
                popTerm(subjectEnd);
            } while (input.acceptToken(','));
        } while (input.peekToken() == ';' && skipToNextPredicate());
    }

    private int parseForwardPredicate() {
        if (input.acceptByte('=')) {
            return collector.findPredicate(OWL_SAME_AS, 0, OWL_SAME_AS.length);
        }
        names.acceptKeyword("has", false);
        return parsePredicate();
    }

    /** An IRI may start with a hyphen too, but cannot continue as the arrow's property does. */
    private boolean acceptInverseArrow() {
        boolean isArrow = input.peekByte() == '<'
                && input.peekByte(1) == '-'
                && (input.peekByte(2) == '<' || Character.isWhitespace(input.peekByte(2)));
        input.skipBytes(isArrow ? 2 : 0);
        return isArrow;
    }

    /** Replaces the term from {@code start} with the end of the path that follows it, and returns whether there is one. */
    private boolean followPath(int start) {
        boolean hasPath = false;
        while (input.peekToken() == '!' || input.peekByte() == '^') {
            boolean isInverse = input.peekByte() == '^';
            input.skipBytes(1);
            int predicate = parsePredicate();
            int end = terms.getSize();
            pushAnonymousNode();
            linkTerms(start, end, predicate, isInverse);
            byte[] node = terms.removeFrom(end);
            popTerm(start);
            terms.appendBytes(node);
            hasPath = true;
        }
        return hasPath;
    }

    /** Adds a triple of the two terms on top of the stack, whose subject is the lower one unless {@code isInverse}. */
    private void linkTerms(int lowerStart, int upperStart, int predicate, boolean isInverse) {
        if (terms.getArray()[isInverse ? upperStart : lowerStart] == TermEncoding.LITERAL) {
            throw input.createError("a literal cannot be the subject of an RDF triple");
        }
        collector.chargeWork(upperStart - lowerStart);
        if (predicate != TermDictionary.NONE) {
            int lower = internTerm(lowerStart, upperStart);
            int upper = internTerm(upperStart, terms.getSize());
            collector.addTriple(isInverse ? upper : lower, predicate, isInverse ? lower : upper);
        }
    }
}
