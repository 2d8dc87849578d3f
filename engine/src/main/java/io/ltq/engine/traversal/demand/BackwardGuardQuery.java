package io.ltq.engine.traversal.demand;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.LinkGate;
import io.ltq.engine.traversal.graph.TripleQueue;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Evaluates the guards whose link is the subject of one of their own patterns, but only once they can add a link. Such a
 * triple is normally in its subject's document, which was read because another guard had demanded it. Confined to the
 * query's thread.
 *
 * <p>Invariant: until the evaluation starts, the subject of every checked triple with one of the link predicates is
 * demanded already, and therefore so is every link of these guards.
 */
final class BackwardGuardQuery {
    private final AuxiliaryQuery query;
    private final IntSet linkPredicates;
    private final LinkGate gate;
    private final TripleQueue uncheckedTriples = new TripleQueue(this::checkTriple);
    private int checkedSubject = NONE;
    private boolean isStarted;

    BackwardGuardQuery(AuxiliaryQuery query, IntSet linkPredicates, LinkGate gate) {
        this.query = query;
        this.linkPredicates = linkPredicates;
        this.gate = gate;
    }

    AuxiliaryQuery getQuery() {
        return query;
    }

    /** Queues a document that was read. */
    void addDocument(Document document) {
        query.addDocument(document);
        if (!isStarted) {
            uncheckedTriples.addDocument(document);
        }
    }

    boolean hasWork() {
        return isStarted ? query.hasWork() : !uncheckedTriples.isEmpty();
    }

    /** Does about {@code stepBudget} steps, and returns at least 1. Requires {@link #hasWork}. */
    int runSteps(int stepBudget) {
        return isStarted ? query.runSteps(stepBudget) : uncheckedTriples.drainTriples(stepBudget);
    }

    private void checkTriple(int[] triples, int offset, int documentIndex) {
        if (!isStarted && triples[offset] != checkedSubject && linkPredicates.contains(triples[offset + 1])) {
            checkedSubject = triples[offset];
            int urlTerm = gate.findUrlTerm(checkedSubject);
            isStarted = urlTerm != NONE && !gate.isDemanded(urlTerm);
        }
    }
}
