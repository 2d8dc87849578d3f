package io.ltq.engine.traversal.graph;

import io.ltq.engine.storage.IntRecords;

/**
 * The visits of one walk, numbered from 1. Confined to the query's thread.
 *
 * <p>A <em>visit</em> is a term in an automaton state, to be walked in one of the term's own documents. The walk goes on
 * through that document for as long as it has steps, and is the <em>parent</em> of the visits that it finds. The chain of
 * parents is thus a derivation from a seed that uses only the documents of the visits in the chain.
 */
final class VisitTable {
    static final int NO_VISIT = 0;

    private static final int TERM = 0;
    private static final int STATE = 1;
    private static final int DOCUMENT_INDEX = 2;
    private static final int PARENT = 3;
    private static final int NEXT_WAITING_VISIT = 4;
    private static final int IS_IN_PROFILE = 5;
    private static final int IS_PINNED = 6;
    private static final int FIELD_COUNT = 7;

    private final IntRecords records = new IntRecords(FIELD_COUNT);

    VisitTable() {
        // Reserves the index NO_VISIT.
        records.addRecord();
    }

    int addVisit(int term, int state, Document document, int parent) {
        int visit = records.addRecord();
        records.setField(visit, TERM, term);
        records.setField(visit, STATE, state);
        records.setField(visit, DOCUMENT_INDEX, document.getIndex());
        records.setField(visit, PARENT, parent);
        return visit;
    }

    /** Adds a visit that continues {@code parent} in {@code profile}, a document of its term's extended profile. */
    int addProfileVisit(int parent, Document profile) {
        int visit = addVisit(getTerm(parent), getState(parent), profile, parent);
        records.setField(visit, IS_IN_PROFILE, 1);
        return visit;
    }

    /** Adds a visit that continues {@code parent} in the next page of its document. */
    int addPageVisit(int parent, Document nextPage) {
        int visit = addVisit(getTerm(parent), getState(parent), nextPage, parent);
        records.setField(visit, IS_IN_PROFILE, records.getField(parent, IS_IN_PROFILE));
        return visit;
    }

    int getTerm(int visit) {
        return records.getField(visit, TERM);
    }

    int getState(int visit) {
        return records.getField(visit, STATE);
    }

    /** Returns the index of the term's document before redirects. */
    int getDocumentIndex(int visit) {
        return records.getField(visit, DOCUMENT_INDEX);
    }

    int getParent(int visit) {
        return records.getField(visit, PARENT);
    }

    /** Returns whether the document is in the term's extended profile. */
    boolean isInProfile(int visit) {
        return records.getField(visit, IS_IN_PROFILE) != 0;
    }

    int getNextWaitingVisit(int visit) {
        return records.getField(visit, NEXT_WAITING_VISIT);
    }

    /** Prepends {@code visit} to the list of those that wait for the outcome of {@code document}. */
    void addWaitingVisit(int visit, Document document) {
        records.setField(visit, NEXT_WAITING_VISIT, document.getFirstWaitingVisit());
        document.setFirstWaitingVisit(visit);
    }

    boolean isPinned(int visit) {
        return records.getField(visit, IS_PINNED) != 0;
    }

    void markPinned(int visit) {
        records.setField(visit, IS_PINNED, 1);
    }

    long getRetainedBytes() {
        return records.getRetainedBytes();
    }
}
