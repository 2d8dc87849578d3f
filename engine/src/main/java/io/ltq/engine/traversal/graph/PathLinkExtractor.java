package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.PathAutomaton;
import io.ltq.engine.reachability.Vocabulary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.apache.jena.graph.Triple;
import org.jspecify.annotations.Nullable;

/**
 * Walks a {@link PathAutomaton} through the documents read. A term found in a state is expanded twice: in the document
 * that supplied it, and, as a {@linkplain VisitTable visit}, in its own document once that is read, which may have been long before.
 * A visit also leads to one in each document of the term's extended profile, and to one in its document's next page.
 *
 * <p>Most terms are in a state without transitions and have no extended profile. The first such term of a document is
 * therefore stored in the document, and becomes a visit only if the document has profile links, redirects or has a next page.
 *
 * <p>Invariant: each (document, term, state) is expanded at most once, so the total work is linear in the number of
 * edges times the number of transitions.
 */
final class PathLinkExtractor implements LinkExtractor {
    private static final int STATE_BITS = Integer.numberOfTrailingZeros(PathAutomaton.MAX_STATES);
    /** The state of a visit or an expansion that only follows the links to an extended profile. */
    private static final int PROFILE_STATE = -1;

    private static final int EXPANSION_BYTES = 56;
    private static final int EXPANSION_KEY_BYTES = 16;
    private static final int PAGE_VISIT_BYTES = 80;

    /** A cursor over the edges from one term in {@code document}, as part of the walk of {@code visit}. */
    private static final class Expansion {
        final int visit;
        final Document document;
        final int state;
        int position;

        Expansion(int visit, Document document, int state, int position) {
            this.visit = visit;
            this.document = document;
            this.state = state;
            this.position = position;
        }
    }

    /** Identifies a visit in a later page, since pages can form a cycle. */
    private record PageVisit(int documentIndex, int term, int state, boolean isInProfile) {}

    /** Why the walk reads a document, in ascending order of precedence. */
    enum Role {
        /** A preferences file, or a profile that the term's own document does not link. */
        AUXILIARY,
        EXTENDED_PROFILE,
        PATH_TERM
    }

    /** Receives the document of each link that the walk follows, also if it is known already. */
    interface LinkListener {
        void onLinkFollowed(Document document, Role role);
    }

    private final PathAutomaton automaton;
    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final @Nullable LinkGate gate;
    private final VisitTable visits;
    private final EdgeIndex edgeIndex;
    private final BitSet[] visitedTermsByState;
    private final LongOpenHashSet expansionKeys = new LongOpenHashSet();
    private final Queue<Expansion> expansions = new ArrayDeque<>();
    private final LongOpenHashSet profileExpansionKeys = new LongOpenHashSet();
    private final Set<PageVisit> pageVisits = new HashSet<>();
    private final IntArrayList unstartedPageVisits = new IntArrayList();
    private @Nullable LinkListener linkListener;
    private long visitedTermBytes;

    PathLinkExtractor(
            PathAutomaton automaton, TermDictionary dictionary, DocumentTable documents, @Nullable LinkGate gate) {
        this.automaton = automaton;
        this.dictionary = dictionary;
        this.documents = documents;
        this.gate = gate;
        visits = documents.getVisits();
        edgeIndex = new EdgeIndex(automaton, dictionary);
        visitedTermsByState = new BitSet[automaton.getStateCount()];
        Arrays.setAll(visitedTermsByState, state -> new BitSet());
        if (gate != null) {
            gate.setLinkFollower((edge, state, visit, supplierIndex) ->
                    followLink(edge, state, visit, documents.getDocument(supplierIndex)));
        }
        for (PathAutomaton.Start start : automaton.getStarts()) {
            Document document = documents.addSeed(start.seed());
            documents.getLosses().recordState(document, start.state());
            addVisit(dictionary.internIri(start.seed()), start.state(), document, NO_VISIT);
        }
    }

    void setLinkListener(LinkListener listener) {
        linkListener = listener;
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
        if (edgeIndex.hasProfileLinks(document)) {
            document.markProfileLinks();
        }
        int profileSubject = document.getProfileSubject();
        if (profileSubject != NONE && mayHaveProfileLinks(document)) {
            startVisit(visits.addVisit(profileSubject, PROFILE_STATE, document, document.getDiscoveringVisit()));
        }
        int visit = document.getFirstWaitingVisit();
        document.setFirstWaitingVisit(NO_VISIT);
        while (visit != NO_VISIT) {
            int nextVisit = visits.getNextWaitingVisit(visit);
            startVisit(visit);
            visit = nextVisit;
        }
    }

    @Override
    public @Nullable OutgoingLinks findCertainLinks(Document document) {
        int visit = document.getFirstWaitingVisit();
        if (visit == NO_VISIT || visits.getState(visit) == PROFILE_STATE || !isOwnDocument(visit, document)) {
            return null;
        }
        IntList predicates = new IntArrayList();
        for (PathAutomaton.Transition transition : automaton.getTransitions(visits.getState(visit))) {
            BitSet symbols = transition.symbols();
            for (int symbol = symbols.nextSetBit(0); symbol >= 0; symbol = symbols.nextSetBit(symbol + 1)) {
                if (!PathAutomaton.isInverse(symbol) && edgeIndex.getPredicate(symbol) != NONE) {
                    predicates.add(edgeIndex.getPredicate(symbol));
                }
            }
        }
        return predicates.isEmpty() ? null : new OutgoingLinks(visits.getTerm(visit), predicates, IntList.of());
    }

    @Override
    public Optional<UnfollowedLink> findUnfollowedLink() {
        BitSet unexpandedSymbols = new BitSet();
        BitSet visitedTerms = new BitSet();
        Arrays.stream(visitedTermsByState).forEach(visitedTerms::or);
        for (int index = 0; index < documents.getSize() && !hasWork(); index++) {
            Document document = documents.getDocument(index);
            if (document.isDeferred() || !document.hasTriples()) {
                continue;
            }
            int urlTerm = document.getUrlTerm();
            int[] triples = document.getContent();
            int subject = NONE;
            int end = document.getTriplesEnd();
            for (int offset = document.getTriplesStart(); offset < end; offset += 3) {
                if (triples[offset] != subject) {
                    subject = triples[offset];
                    unexpandedSymbols.clear();
                    if (visitedTerms.get(subject)) {
                        collectUnexpandedSymbols(index, subject, unexpandedSymbols);
                    }
                }
                if (!unexpandedSymbols.isEmpty()
                        && unexpandedSymbols.get(edgeIndex.toForwardSymbol(triples[offset + 1]))
                        && documents.isUnreached(triples[offset + 2])) {
                    return Optional.of(new UnfollowedLink(
                            Triple.create(
                                    dictionary.decodeNode(triples[offset]),
                                    dictionary.decodeNode(triples[offset + 1]),
                                    dictionary.decodeNode(triples[offset + 2])),
                            dictionary.decodeNode(urlTerm).getURI()));
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean hasWork() {
        return !expansions.isEmpty() || !unstartedPageVisits.isEmpty();
    }

    @Override
    public int runSteps(int stepBudget) {
        int stepCount = 0;
        while (stepCount < stepBudget && hasWork()) {
            if (expansions.isEmpty()) {
                startVisit(unstartedPageVisits.popInt());
                stepCount++;
                continue;
            }
            Expansion expansion = expansions.element();
            long[] edges = edgeIndex.getEdges(expansion.document);
            long edge = edges[expansion.position++];
            if (expansion.position == expansion.document.getEdgesEnd()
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
                + visitedTermBytes
                + (long) EXPANSION_KEY_BYTES * (expansionKeys.size() + profileExpansionKeys.size())
                + (long) PAGE_VISIT_BYTES * pageVisits.size()
                + (long) EXPANSION_BYTES * expansions.size();
    }

    /** Adds the symbols that the walk takes from {@code subject}, but has not looked for in the document. */
    private void collectUnexpandedSymbols(int documentIndex, int subject, BitSet symbols) {
        for (int state = 0; state < visitedTermsByState.length; state++) {
            if (visitedTermsByState[state].get(subject)
                    && !expansionKeys.contains(toExpansionKey(documentIndex, subject, state))) {
                automaton.getTransitions(state).forEach(transition -> symbols.or(transition.symbols()));
            }
        }
    }

    /** Returns false for a redirect's target, an extended profile and a later page. */
    private boolean isOwnDocument(int visit, Document document) {
        return !visits.isInProfile(visit) && dictionary.removeFragment(visits.getTerm(visit)) == document.getUrlTerm();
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
    private void followLink(long edge, int state, int visit, Document supplier) {
        if (gate != null && gate.holdLink(edge, state, visit, supplier)) {
            return;
        }
        Document ownDocument = addLink(edge, visit, supplier);
        if (ownDocument == null) {
            return;
        }
        if (linkListener != null) {
            linkListener.onLinkFollowed(ownDocument, Role.PATH_TERM);
        }
        documents.getLosses().recordState(ownDocument, state);
        int term = EdgeIndex.getTarget(edge);
        if (!automaton.getTransitions(state).isEmpty() && (!ownDocument.equals(supplier) || hasNextPage(supplier))) {
            addVisit(term, state, ownDocument, visit);
        } else if (automaton.usesExtendedProfile(state)) {
            if (!ownDocument.isSettled()
                    && ownDocument.getProfileSubject() == NONE
                    && ownDocument.getFirstState() == state
                    && ownDocument.getDiscoveringVisit() == visit) {
                ownDocument.setProfileSubject(term);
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
            if (linkListener != null) {
                linkListener.onLinkFollowed(profile, getProfileRole(edge, origin.visit));
            }
            recordVisitState(origin.visit, profile);
            startVisit(visits.addProfileVisit(origin.visit, profile));
        }
    }

    private Role getProfileRole(long edge, int visit) {
        int predicate = edgeIndex.getPredicate(EdgeIndex.getSymbol(edge));
        return visits.isInProfile(visit) || predicate == dictionary.internNode(Vocabulary.PREFERENCES_FILE)
                ? Role.AUXILIARY
                : Role.EXTENDED_PROFILE;
    }

    private @Nullable Document addLink(long edge, int visit, Document supplier) {
        int predicate = edgeIndex.getPredicate(EdgeIndex.getSymbol(edge));
        return documents.addLink(EdgeIndex.getSource(edge), predicate, EdgeIndex.getTarget(edge), supplier, visit);
    }

    private boolean mayHaveProfileLinks(Document document) {
        return document.hasProfileLinks()
                || document.getRedirectTarget() != null
                || !document.isSettled()
                || hasNextPage(document);
    }

    private boolean hasNextPage(Document document) {
        return documents.getPages().findNextPage(document) != null;
    }

    private void addVisit(int term, int state, Document ownDocument, int parent) {
        BitSet visitedTerms = visitedTermsByState[state];
        if (!visitedTerms.get(term)) {
            int previousBitCount = visitedTerms.size();
            visitedTerms.set(term);
            visitedTermBytes += (visitedTerms.size() - previousBitCount) / Byte.SIZE;
            startVisit(visits.addVisit(term, state, ownDocument, parent));
        }
    }

    private void startVisit(int visit) {
        Document document =
                documents.getDocument(visits.getDocumentIndex(visit)).followRedirects();
        if (!document.isSettled()) {
            visits.addWaitingVisit(visit, document);
            return;
        }
        Document nextPage = documents.getPages().findNextPage(document);
        if (nextPage != null) {
            addPageVisit(visit, nextPage);
        }
        if (document.hasTriples()) {
            int state = visits.getState(visit);
            if (state != PROFILE_STATE && !automaton.getTransitions(state).isEmpty()) {
                addExpansion(visit, document, visits.getTerm(visit), state);
            }
            if (document.hasProfileLinks() && claimProfileLinks(visit, document)) {
                addProfileExpansion(visit, document);
            }
        }
    }

    private void addPageVisit(int parent, Document nextPage) {
        int state = visits.getState(parent);
        if (pageVisits.add(
                new PageVisit(nextPage.getIndex(), visits.getTerm(parent), state, visits.isInProfile(parent)))) {
            recordVisitState(parent, nextPage);
            unstartedPageVisits.add(visits.addPageVisit(parent, nextPage));
        }
    }

    /** Records that {@code visit} continues in {@code document}. */
    private void recordVisitState(int visit, Document document) {
        int state = visits.getState(visit);
        Document visited = documents.getDocument(visits.getDocumentIndex(visit));
        documents.getLosses().recordState(document, state == PROFILE_STATE ? visited.getFirstState() : state);
    }

    /** Returns whether {@code visit} follows the profile links of {@code document}. Transitive ones can form cycles. */
    private boolean claimProfileLinks(int visit, Document document) {
        return automaton.hasTransitiveProfiles()
                ? profileExpansionKeys.add(
                        toExpansionKey(document.getIndex(), visits.getTerm(visit), visits.getState(visit)))
                : !visits.isInProfile(visit);
    }

    private static long toExpansionKey(int documentIndex, int term, int state) {
        return ((((long) documentIndex << EdgeIndex.TERM_BITS) | term) << STATE_BITS) | state;
    }

    private void addProfileExpansion(int visit, Document document) {
        int position = edgeIndex.findFirstEdge(document, visits.getTerm(visit));
        int state = visits.getState(visit);
        if (position >= 0 && (state == PROFILE_STATE || automaton.usesExtendedProfile(state))) {
            expansions.add(new Expansion(visit, document, PROFILE_STATE, position));
        }
    }

    private void addExpansion(int visit, Document document, int term, int state) {
        int position = edgeIndex.findFirstEdge(document, term);
        if (position >= 0 && expansionKeys.add(toExpansionKey(document.getIndex(), term, state))) {
            expansions.add(new Expansion(visit, document, state, position));
        }
    }
}
