package io.ltq.engine.rdf.jsonld;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.Vocabulary;
import io.ltq.engine.rdf.jsonld.TermStack.ItemKind;
import io.ltq.engine.rdf.jsonld.TermStack.Term;

/** Links items into an {@code rdf:List}. It keeps the numbers of its blank nodes, so its size on the stack is constant. */
final class ListBuilder implements ItemSink {
    private static final int NO_CELL = -1;

    private final TermStack terms;
    private final ItemSink owner;
    private final int firstPredicate;
    private final int restPredicate;
    private int headNumber = NO_CELL;
    private int lastNumber = NO_CELL;

    /** {@code owner} receives the list. */
    ListBuilder(TermStack terms, ItemSink owner) {
        this.terms = terms;
        this.owner = owner;
        firstPredicate = owner.isAsserted() ? terms.findPredicate(Vocabulary.RDF_FIRST) : TermDictionary.NONE;
        restPredicate = owner.isAsserted() ? terms.findPredicate(Vocabulary.RDF_REST) : TermDictionary.NONE;
    }

    @Override
    public void acceptItem(Term item, int token) {
        int number = terms.allocateNodeNumber();
        Term cell = terms.pushNumberedNode(ItemKind.LIST, number);
        terms.addTriple(cell, firstPredicate, item);
        linkLastCell(cell);
        headNumber = headNumber == NO_CELL ? number : headNumber;
        lastNumber = number;
        terms.popTerm(cell);
    }

    @Override
    public boolean isAsserted() {
        return owner.isAsserted();
    }

    /** Ends the list that came from {@code token}, and passes it to its owner. */
    void finishList(int token) {
        Term nil = terms.pushEmptyList();
        linkLastCell(nil);
        owner.acceptItem(headNumber == NO_CELL ? nil : terms.pushNumberedNode(ItemKind.LIST, headNumber), token);
        terms.popTerm(nil);
    }

    private void linkLastCell(Term rest) {
        if (lastNumber != NO_CELL) {
            terms.addTriple(terms.pushNumberedNode(ItemKind.LIST, lastNumber), restPredicate, rest);
        }
    }
}
