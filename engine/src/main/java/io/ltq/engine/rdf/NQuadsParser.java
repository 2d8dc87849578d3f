package io.ltq.engine.rdf;

/** Parses N-Quads and N-Triples with the scanners of Turtle. Graph names are validated and dropped. Confined to one thread. */
final class NQuadsParser {
    private final TurtleInput input = new TurtleInput();
    private final TermBuffer terms = new TermBuffer();
    private final TripleCollector collector;
    private final TurtleNameScanner names;
    private final TurtleLiteralScanner literals;

    NQuadsParser(TripleCollector collector) {
        this.collector = collector;
        names = new TurtleNameScanner(input, terms, new PrefixTable(), collector);
        literals = new TurtleLiteralScanner(input, terms, names);
    }

    /** Parses {@code bytes[start, end)}. */
    void parseBody(byte[] bytes, int start, int end, RdfSyntax syntax) {
        input.resetTo(bytes, start, end);
        while (input.peekToken() != TurtleInput.END) {
            terms.truncateTo(0);
            parseTriple();
            if (syntax == RdfSyntax.N_QUADS && input.peekToken() != '.') {
                pushResource();
            }
            input.expectToken('.');
        }
    }

    private void parseTriple() {
        pushResource();
        int subjectEnd = terms.getSize();
        pushIri();
        int predicateEnd = terms.getSize();
        if (input.peekToken() == '"' && (input.peekByte(1) != '"' || input.peekByte(2) != '"')) {
            literals.readQuotedLiteral();
        } else {
            pushResource();
        }
        collector.chargeWork(terms.getSize());
        byte[] triple = terms.getArray();
        int predicate = collector.findPredicate(triple, subjectEnd, predicateEnd - subjectEnd);
        if (predicate != TermDictionary.NONE) {
            collector.addTriple(
                    collector.internTerm(triple, 0, subjectEnd),
                    predicate,
                    collector.internTerm(triple, predicateEnd, terms.getSize() - predicateEnd));
        }
    }

    private void pushResource() {
        if (input.peekToken() == '_') {
            names.readLabelledNode(collector.getBlankNodeScope());
        } else {
            pushIri();
        }
    }

    private void pushIri() {
        if (input.peekToken() != '<') {
            throw input.createError("expected a term in the form of N-Triples");
        }
        names.readIri();
    }
}
