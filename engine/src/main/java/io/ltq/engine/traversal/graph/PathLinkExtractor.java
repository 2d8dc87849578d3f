package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.PathAutomaton;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks a {@link PathAutomaton} through the documents read. A term found in a state is expanded twice: in the document
 * that supplied it, and, as a {@link Visit}, in its own document once that is read, which may have been long before.
 * A visit also leads to one in each document of the term's extended profile.
 *
 * <p>Most terms are in a state without transitions and have no extended profile. The first such term of a document is
 * therefore stored in the document, and becomes a visit only if the document has profile links or redirects.
 *
 * <p>Invariant: each (document, term, state) is expanded at most once, so the total work is linear in the number of
 * edges times the number of transitions.
 */
final class PathLinkExtractor implements LinkExtractor {
    private static final int STATE_BITS = Integer.numberOfTrailingZeros(PathAutomaton.MAX_STATES);
    /** The state of a visit or an expansion that only follows the links to an extended profile. */
    private static final int PROFILE_STATE = -1;

    private static final int VISIT_BYTES = 32;
    private static final int EXPANSION_BYTES = 32;
    private static final int EXPANSION_KEY_BYTES = 16;

    /** A cursor over the edges from one term in {@code document}, as part of the walk of {@code visit}. */
    private static final class Expansion {
        final Visit visit;
        final Document document;
        final int state;
        int position;

        Expansion(Visit visit, Document document, int state, int position) {
            this.visit = visit;
            this.document = document;
            this.state = state;
            this.position = position;
        }
    }

    private final PathAutomaton automaton;
    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final @Nullable LinkGate gate;
    private final EdgeIndex edgeIndex;
    private final BitSet[] visitedTermsByState;
    private final LongOpenHashSet expansionKeys = new LongOpenHashSet();
    private final Queue<Expansion> expansions = new ArrayDeque<>();
    private long visitBytes;

    PathLinkExtractor(
            PathAutomaton automaton, TermDictionary dictionary, DocumentTable documents, @Nullable LinkGate gate) {
        this.automaton = automaton;
        this.dictionary = dictionary;
        this.documents = documents;
        this.gate = gate;
        edgeIndex = new EdgeIndex(automaton, dictionary);
        visitedTermsByState = new BitSet[automaton.getStateCount()];
        Arrays.setAll(visitedTermsByState, state -> new BitSet());
        if (gate != null) {
            gate.setLinkFollower(link -> followLink(link.edge, link.state, link.visit, link.supplier));
        }
        for (PathAutomaton.Start start : automaton.getStarts()) {
            Document document = documents.addSeed(start.seed());
            documents.getLosses().recordState(document, start.state());
            addVisit(dictionary.internIri(start.seed()), start.state(), document, null);
        }
    }

    /** Only seeds are in a state that no transition enters, so a first step selects no other subject's links. */
    @Override
    public List<TripleSelector> getSelectors() {
        Set<TripleSelector> selectors = new LinkedHashSet<>();
        for (PathAutomaton.Start start : automaton.getStarts()) {
            addSelectors(dictionary.internIri(start.seed()), start.state(), selectors);
        }
        BitSet targetStates = new BitSet();
        for (int state = 0; state < automaton.getStateCount(); state++) {
            automaton.getTransitions(state).forEach(transition -> targetStates.set(transition.targetState()));
        }
        targetStates.stream().forEach(state -> addSelectors(NONE, state, selectors));
        edgeIndex.getProfileSymbols().stream().forEach(symbol -> selectors.add(edgeIndex.toSelector(NONE, symbol)));
        return List.copyOf(selectors);
    }

    @Override
    public void onDocumentSettled(Document document) {
        document.hasProfileLinks = edgeIndex.hasProfileLinks(document);
        if (document.profileSubject != NONE && mayHaveProfileLinks(document)) {
            startVisit(new Visit(document.profileSubject, PROFILE_STATE, document, document.discoveringVisit));
        }
        Visit visit = document.firstWaitingVisit;
        document.firstWaitingVisit = null;
        while (visit != null) {
            Visit nextVisit = visit.nextWaitingVisit;
            visit.nextWaitingVisit = null;
            startVisit(visit);
            visit = nextVisit;
        }
    }

    @Override
    public @Nullable OutgoingLinks findCertainLinks(Document document) {
        Visit visit = document.firstWaitingVisit;
        if (visit == null || visit.state == PROFILE_STATE || !isOwnDocument(visit, document)) {
            return null;
        }
        IntList predicates = new IntArrayList();
        for (PathAutomaton.Transition transition : automaton.getTransitions(visit.state)) {
            BitSet symbols = transition.symbols();
            for (int symbol = symbols.nextSetBit(0); symbol >= 0; symbol = symbols.nextSetBit(symbol + 1)) {
                if (!PathAutomaton.isInverse(symbol) && edgeIndex.getPredicate(symbol) != NONE) {
                    predicates.add(edgeIndex.getPredicate(symbol));
                }
            }
        }
        return predicates.isEmpty() ? null : new OutgoingLinks(visit.term, predicates);
    }

    @Override
    public boolean hasWork() {
        return !expansions.isEmpty();
    }

    @Override
    public int runSteps(int stepBudget) {
        int stepCount = 0;
        while (stepCount < stepBudget && hasWork()) {
            Expansion expansion = expansions.element();
            long[] edges = edgeIndex.getEdges(expansion.document);
            long edge = edges[expansion.position++];
            if (expansion.position == edges.length
                    || EdgeIndex.getSource(edges[expansion.position]) != EdgeIndex.getSource(edge)) {
                expansions.remove();
            }
            if (expansion.state == PROFILE_STATE) {
                followProfileEdge(edge, expansion);
                stepCount++;
                continue;
            }
            List<PathAutomaton.Transition> transitions = automaton.getTransitions(expansion.state);
            for (int index = 0; index < transitions.size(); index++) {
                PathAutomaton.Transition transition = transitions.get(index);
                if (transition.symbols().get(EdgeIndex.getSymbol(edge))) {
                    followEdge(edge, transition.targetState(), expansion);
                }
            }
            stepCount += Math.max(1, transitions.size());
        }
        return stepCount;
    }

    @Override
    public long getRetainedBytes() {
        return edgeIndex.getRetainedBytes()
                + visitBytes
                + (long) EXPANSION_KEY_BYTES * expansionKeys.size()
                + (long) EXPANSION_BYTES * expansions.size();
    }

    /** Returns false for a redirect's target and for an extended profile. */
    private static boolean isOwnDocument(Visit visit, Document document) {
        return visit.document == document && !visit.isInProfile;
    }

    private void addSelectors(int source, int state, Set<TripleSelector> selectors) {
        for (PathAutomaton.Transition transition : automaton.getTransitions(state)) {
            transition.symbols().stream().forEach(symbol -> selectors.add(edgeIndex.toSelector(source, symbol)));
        }
    }

    private void followEdge(long edge, int state, Expansion origin) {
        followLink(edge, state, origin.visit, origin.document);
        if (!automaton.getTransitions(state).isEmpty()) {
            addExpansion(origin.visit, origin.document, EdgeIndex.getTarget(edge), state);
        }
    }

    /** Continues the walk of {@code visit} in the own document of the target of {@code edge}. */
    private void followLink(long edge, int state, Visit visit, Document supplier) {
        if (gate != null && gate.holdLink(edge, state, visit, supplier)) {
            return;
        }
        Document ownDocument = addLink(edge, visit, supplier);
        if (ownDocument == null) {
            return;
        }
        documents.getLosses().recordState(ownDocument, state);
        int term = EdgeIndex.getTarget(edge);
        if (ownDocument != supplier && !automaton.getTransitions(state).isEmpty()) {
            addVisit(term, state, ownDocument, visit);
        } else if (automaton.usesExtendedProfile(state)) {
            if (!ownDocument.isSettled()
                    && ownDocument.profileSubject == NONE
                    && ownDocument.discoveringVisit == visit) {
                ownDocument.profileSubject = term;
            } else if (mayHaveProfileLinks(ownDocument)) {
                addVisit(term, state, ownDocument, visit);
            }
        }
    }

    private void followProfileEdge(long edge, Expansion origin) {
        Document profile = edgeIndex.getProfileSymbols().get(EdgeIndex.getSymbol(edge))
                ? addLink(edge, origin.visit, origin.document)
                : null;
        if (profile != null) {
            if (gate != null) {
                gate.addProfileLink(origin.document, profile);
            }
            Visit visit = new Visit(origin.visit.term, origin.visit.state, profile, origin.visit);
            visit.isInProfile = true;
            int state = visit.state == PROFILE_STATE ? origin.visit.document.firstState : visit.state;
            documents.getLosses().recordState(profile, state);
            visitBytes += VISIT_BYTES;
            startVisit(visit);
        }
    }

    private @Nullable Document addLink(long edge, Visit visit, Document supplier) {
        int predicate = edgeIndex.getPredicate(EdgeIndex.getSymbol(edge));
        return documents.addLink(EdgeIndex.getSource(edge), predicate, EdgeIndex.getTarget(edge), supplier, visit);
    }

    private static boolean mayHaveProfileLinks(Document document) {
        return document.hasProfileLinks || document.redirectTarget != null || !document.isSettled();
    }

    private void addVisit(int term, int state, Document ownDocument, @Nullable Visit parent) {
        BitSet visitedTerms = visitedTermsByState[state];
        if (!visitedTerms.get(term)) {
            int previousBitCount = visitedTerms.size();
            visitedTerms.set(term);
            visitBytes += VISIT_BYTES + (visitedTerms.size() - previousBitCount) / Byte.SIZE;
            startVisit(new Visit(term, state, ownDocument, parent));
        }
    }

    private void startVisit(Visit visit) {
        Document document = visit.document.followRedirects();
        if (!document.isSettled()) {
            visit.nextWaitingVisit = document.firstWaitingVisit;
            document.firstWaitingVisit = visit;
        } else if (document.hasTriples()) {
            if (visit.state != PROFILE_STATE
                    && !automaton.getTransitions(visit.state).isEmpty()) {
                addExpansion(visit, document, visit.term, visit.state);
            }
            if (document.hasProfileLinks && !visit.isInProfile) {
                addProfileExpansion(visit, document);
            }
        }
    }

    private void addProfileExpansion(Visit visit, Document document) {
        int position = EdgeIndex.findFirstEdge(edgeIndex.getEdges(document), visit.term);
        if (position >= 0 && (visit.state == PROFILE_STATE || automaton.usesExtendedProfile(visit.state))) {
            expansions.add(new Expansion(visit, document, PROFILE_STATE, position));
        }
    }

    private void addExpansion(Visit visit, Document document, int term, int state) {
        int position = EdgeIndex.findFirstEdge(edgeIndex.getEdges(document), term);
        long key = ((((long) document.getIndex() << EdgeIndex.TERM_BITS) | term) << STATE_BITS) | state;
        if (position >= 0 && expansionKeys.add(key)) {
            expansions.add(new Expansion(visit, document, state, position));
        }
    }
}
