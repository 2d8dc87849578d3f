package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;
import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.reachability.PathAutomaton;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Walks a request's {@code required} path, and fails the query if one of its documents is unavailable. Confined to the
 * query's thread.
 *
 * <p>The walk has a table of its own, so it does not depend on the links that the query's rule follows. Each of its
 * documents is a <i>copy</i> of one in the query's table, which is the one that is requested, and gets its outcome.
 */
public final class RequiredDocuments implements LinkExtractor {
    private static final int ENTRY_BYTES = 32;

    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final Consumer<Document> requirementListener;
    private final DocumentTable copies;
    private final LinkExtractor extractor;
    private final Int2ObjectMap<Document> copiesByIndex = new Int2ObjectLinkedOpenHashMap<>();
    private final Queue<Document> unmatchedCopies = new ArrayDeque<>();
    private final Queue<Document> settledDocuments = new ArrayDeque<>();
    private int unsettledCount;

    /** {@code requirementListener} receives each required document of {@code documents} that has no outcome yet. */
    public RequiredDocuments(
            PathAutomaton path,
            TermDictionary dictionary,
            DocumentTable documents,
            Consumer<Document> requirementListener) {
        this.dictionary = dictionary;
        this.documents = documents;
        this.requirementListener = requirementListener;
        copies = new DocumentTable(dictionary, DocumentScope.UNRESTRICTED, unmatchedCopies::add);
        extractor = LinkExtractor.create(path, dictionary, copies);
    }

    /** Returns whether the path is exhausted, so that {@link #getIndexes} is final. */
    public boolean isSettled() {
        return unsettledCount == 0 && !hasWork();
    }

    /** Returns the indexes of the documents that are known to be required. */
    public IntCollection getIndexes() {
        return copiesByIndex.keySet();
    }

    @Override
    public List<TripleSelector> getSelectors() {
        return extractor.getSelectors();
    }

    @Override
    public void onDocumentSettled(Document document) {
        if (copiesByIndex.containsKey(document.getIndex())) {
            settledDocuments.add(document);
        }
    }

    @Override
    public boolean hasWork() {
        return !unmatchedCopies.isEmpty() || !settledDocuments.isEmpty() || extractor.hasWork();
    }

    /** Throws {@code required_document_unavailable} at the first such document. */
    @Override
    public int runSteps(int stepBudget) {
        int stepCount = 0;
        for (; stepCount < stepBudget && hasWork(); stepCount++) {
            if (!unmatchedCopies.isEmpty()) {
                requireDocument(unmatchedCopies.remove());
            } else if (!settledDocuments.isEmpty()) {
                copyOutcome(settledDocuments.remove());
            } else {
                stepCount += extractor.runSteps(stepBudget);
            }
        }
        return stepCount;
    }

    @Override
    public long getRetainedBytes() {
        return copies.getRetainedBytes() + extractor.getRetainedBytes() + (long) ENTRY_BYTES * copiesByIndex.size();
    }

    private void requireDocument(Document copy) {
        Document document = documents.findDocument(copy.getUrlTerm());
        if (document == null) {
            Document supplier = requireNonNull(
                    documents.findDocument(requireNonNull(copy.getSupplier()).getUrlTerm()));
            document = documents.addLink(NONE, NONE, copy.getUrlTerm(), supplier, NO_VISIT);
        }
        if (document == null) {
            throw createFailure(copy, "it is outside reachability.within");
        }
        documents.markUnconditional(document);
        documents.getRedirects().lowerDepth(document, copy.getRedirectDepth());
        copiesByIndex.put(document.getIndex(), copy);
        unsettledCount++;
        if (document.isSettled()) {
            settledDocuments.add(document);
        } else {
            requirementListener.accept(document);
        }
    }

    private void copyOutcome(Document document) {
        DocumentOutcome outcome = requireNonNull(document.getOutcome());
        if (outcome.reason() != null || outcome.kind() == Outcome.DENIED || outcome.kind() == Outcome.NOT_RDF) {
            throw createFailure(document, describeOutcome(outcome));
        }
        Document copy = copiesByIndex.get(document.getIndex());
        copies.settleDocument(copy, outcome, document.copyTriples());
        extractor.onDocumentSettled(copy);
        unsettledCount--;
    }

    private static String describeOutcome(DocumentOutcome outcome) {
        StringBuilder text = new StringBuilder(outcome.kind().getWireName());
        if (outcome.reason() != null) {
            text.append(", ").append(outcome.reason().getWireName());
        }
        if (outcome instanceof DocumentOutcome.Unread unread) {
            text.append(unread.httpStatus() == 0 ? "" : ", HTTP " + unread.httpStatus())
                    .append(unread.contentType() == null ? "" : ", " + unread.contentType())
                    .append(unread.detail() == null ? "" : ", " + unread.detail());
        }
        return text.toString();
    }

    private LtqException createFailure(Document document, String cause) {
        return new LtqException(
                ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE,
                "the required document "
                        + dictionary.decodeTerm(document.getUrlTerm()).value() + " is unavailable: " + cause);
    }
}
