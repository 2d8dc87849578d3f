package io.ltq.engine.traversal.graph;

import org.jspecify.annotations.Nullable;

/**
 * A term in an automaton state, to be walked in one of the term's own documents. The walk goes on through that document for as
 * long as it has steps, and is the {@code parent} of the visits that it finds. The chain of parents is thus a
 * derivation from a seed that uses only the documents of the visits in the chain.
 */
final class Visit {
    final int term;
    final short state;
    /** The term's document before redirects. */
    final Document document;

    final @Nullable Visit parent;

    /** Whether {@link #document} is in the term's extended profile, whose own profile links are not followed. */
    boolean isInProfile;

    @Nullable
    Visit nextWaitingVisit;

    boolean isPinned;

    Visit(int term, int state, Document document, @Nullable Visit parent) {
        this.term = term;
        this.state = (short) state;
        this.document = document;
        this.parent = parent;
    }
}
