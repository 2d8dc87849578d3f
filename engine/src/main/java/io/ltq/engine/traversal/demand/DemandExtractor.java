package io.ltq.engine.traversal.demand;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.util.Objects.requireNonNull;

import io.ltq.engine.evaluation.RowSink;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.CompiledRule;
import io.ltq.engine.reachability.PathAutomaton;
import io.ltq.engine.reachability.demand.DemandRule;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.graph.LinkExtractor;
import io.ltq.engine.traversal.graph.LinkGate;
import io.ltq.engine.traversal.graph.OutgoingLinks;
import io.ltq.engine.traversal.graph.PinnedDocument;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@code demand} rule: the walk of the {@code query} rule finds documents, and the rows of the link queries
 * let them through a {@link LinkGate}. Confined to the query's thread.
 *
 * <p>Invariant: after {@link #closeInput}, once there is no work of either kind, every demanded URL is in the table, and
 * the other documents there are marked as speculative.
 */
public final class DemandExtractor implements LinkExtractor {
    private final DocumentTable documents;
    private final LinkGate gate;
    private final LinkExtractor walk;
    private final AuxiliaryQuery linkQuery;
    private final @Nullable BackwardGuardQuery backwardGuards;
    private final CertainLinkIndex certainLinks;
    private final @Nullable Leaders leaders;
    private final @Nullable TopKScheduler topK;
    private boolean isClosing;

    /** Requires that {@code rule} has a link plan. {@code pinnedDocuments} are restored whether or not they are demanded. */
    public DemandExtractor(
            CompiledRule rule,
            TermDictionary dictionary,
            DocumentTable documents,
            long nowEpochMillis,
            List<PinnedDocument> pinnedDocuments) {
        DemandRule demand = requireNonNull(rule.demand());
        this.documents = documents;
        gate = new LinkGate(dictionary, documents);
        pinnedDocuments.forEach(pinned -> gate.releaseUrl(pinned.urlTerm()));
        walk = LinkExtractor.createGated((PathAutomaton) rule.links(), dictionary, documents, gate);
        RowSink linkSink = (terms, sortKey, rank, support) -> acceptLink(terms);
        linkQuery = new AuxiliaryQuery(
                requireNonNull(demand.linkPlan()).createEvaluator(dictionary, nowEpochMillis, linkSink),
                dictionary,
                documents);
        DemandRule.BackwardGuards backward = demand.backwardGuards();
        backwardGuards = backward == null
                ? null
                : new BackwardGuardQuery(
                        new AuxiliaryQuery(
                                backward.linkPlan().createEvaluator(dictionary, nowEpochMillis, linkSink),
                                dictionary,
                                documents),
                        IntOpenHashSet.toSet(backward.linkPredicates().stream().mapToInt(dictionary::internNode)),
                        gate);
        certainLinks = new CertainLinkIndex(demand.certainLinks(), dictionary);
        leaders = demand.topK() == null ? null : new Leaders(demand.topK(), dictionary, documents, nowEpochMillis);
        topK = leaders == null ? null : new TopKScheduler(leaders, documents, gate);
    }

    /** The leader query needs no triple that the query itself does not select. */
    @Override
    public Optional<UnfollowedLink> findUnfollowedLink() {
        return walk.findUnfollowedLink();
    }

    @Override
    public List<TripleSelector> getSelectors() {
        List<TripleSelector> selectors = new ArrayList<>(walk.getSelectors());
        selectors.addAll(linkQuery.getEvaluator().getSelectors());
        if (backwardGuards != null) {
            selectors.addAll(backwardGuards.getQuery().getEvaluator().getSelectors());
        }
        return selectors;
    }

    @Override
    public void onDocumentSettled(Document document) {
        walk.onDocumentSettled(document);
        // A redirect, an extended profile or a required path may have led here, past links that are still held.
        gate.releaseUrl(document.getUrlTerm());
        if (document.isRead()) {
            linkQuery.addDocument(document);
            if (backwardGuards != null) {
                backwardGuards.addDocument(document);
            }
        }
        if (topK != null) {
            topK.onDocumentSettled(document);
        }
    }

    @Override
    public @Nullable OutgoingLinks findCertainLinks(Document document) {
        OutgoingLinks walkedLinks = walk.findCertainLinks(document);
        return walkedLinks == null ? null : certainLinks.restrictLinks(walkedLinks);
    }

    @Override
    public boolean hasWork() {
        return walk.hasWork() || linkQuery.hasWork() || (backwardGuards != null && backwardGuards.hasWork());
    }

    /** The walk goes last, so that it need not hold the links that the same documents demand. */
    @Override
    public int runSteps(int stepBudget) {
        if (linkQuery.hasWork()) {
            return linkQuery.runSteps(stepBudget);
        }
        return backwardGuards != null && backwardGuards.hasWork()
                ? backwardGuards.runSteps(stepBudget)
                : walk.runSteps(stepBudget);
    }

    /** Returns whether there is work that waits until all responses that have arrived are read. */
    public boolean hasIdleWork() {
        return isClosing || (topK != null && topK.hasWork());
    }

    /** Does about {@code stepBudget} steps of that work, and returns the number done. Requires no {@link #hasWork}. */
    public int runIdleSteps(int stepBudget) {
        if (topK != null && topK.hasWork()) {
            return topK.runSteps(stepBudget);
        }
        BitSet speculativeIndexes = gate.findDemandedDocuments(topK == null ? new BitSet() : topK.getLeadingUrlTerms());
        speculativeIndexes.flip(0, documents.getSize());
        documents.markSpeculative(speculativeIndexes);
        isClosing = false;
        return documents.getSize();
    }

    /** Returns whether every demanded document has its outcome, although speculative requests may be open. */
    public boolean isExhausted() {
        return topK != null && !hasWork() && topK.isExhausted();
    }

    /** Returns whether the open document at {@code index} would no longer be requested. */
    public boolean isSpeculative(int index) {
        return topK != null && topK.isDisplaced(documents.getDocument(index).getUrlTerm());
    }

    /** Reports that no further response will be read. */
    public void closeInput() {
        isClosing = true;
        if (topK != null) {
            topK.closeInput();
        }
    }

    /** Returns the number of steps that the link queries and their threshold have taken. */
    public long getEvaluationStepCount() {
        return sumOverLinkQueries(query -> query.getEvaluator().getStepCount())
                + (leaders == null ? 0 : leaders.getStepCount());
    }

    @Override
    public long getRetainedBytes() {
        return walk.getRetainedBytes()
                + gate.getRetainedBytes()
                + certainLinks.getRetainedBytes()
                + sumOverLinkQueries(AuxiliaryQuery::getRetainedBytes)
                + (topK == null ? 0 : topK.getRetainedBytes());
    }

    private long sumOverLinkQueries(ToLongFunction<AuxiliaryQuery> getCount) {
        return getCount.applyAsLong(linkQuery)
                + (backwardGuards == null ? 0 : getCount.applyAsLong(backwardGuards.getQuery()));
    }

    private void acceptLink(int[] terms) {
        int urlTerm = gate.findUrlTerm(terms[0]);
        if (urlTerm == NONE) {
            return;
        }
        if (terms[3] != NONE) {
            certainLinks.addSubject(terms[0], terms[3]);
        }
        if (topK != null && terms[1] != NONE) {
            topK.addCandidate(urlTerm, terms[1], terms[2]);
        } else {
            gate.demandUrl(urlTerm);
        }
    }
}
