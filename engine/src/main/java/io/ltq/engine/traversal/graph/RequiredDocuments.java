package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;
import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.reachability.PathAutomaton;
import io.ltq.engine.traversal.graph.PathLinkExtractor.Role;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a request's {@code required} path, and fails the query if one of its documents is unavailable. Confined to the
 * query's thread.
 *
 * <p>The walk has a table of its own, so it does not depend on the links that the query's rule follows. Each of its
 * documents is a <i>copy</i> of one in the query's table, which is the one that is requested, and gets its outcome.
 */
public final class RequiredDocuments implements LinkExtractor {
    private static final int ENTRY_BYTES = 32;

    private static final String OUT_OF_SCOPE = "it is outside reachability.within";

    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final Consumer<Document> requirementListener;
    private final DocumentTable copies;
    private final PathLinkExtractor extractor;
    private final Int2ObjectMap<Role> rolesByCopyIndex = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Document> copiesByIndex = new Int2ObjectLinkedOpenHashMap<>();
    private final Queue<Document> unmatchedCopies = new ArrayDeque<>();
    private final Queue<Document> settledDocuments = new ArrayDeque<>();

    /** The copies that the query's table lacks because of {@code within}. A redirect can still add their documents. */
    private final IntSortedSet outOfScopeIndexes = new IntAVLTreeSet();

    private int unsettledCount;
    private @Nullable String hint;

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
        extractor = new PathLinkExtractor(path, dictionary, copies, null);
        unmatchedCopies.forEach(seed -> rolesByCopyIndex.put(seed.getIndex(), Role.PATH_TERM));
        extractor.setLinkListener(this::onLinkFollowed);
    }

    /** Returns whether the path is exhausted, so that {@link #getIndexes} is final. */
    public boolean isSettled() {
        return unsettledCount == 0 && !hasWork();
    }

    /** Returns the indexes of the documents that are known to be required. */
    public IntCollection getIndexes() {
        return copiesByIndex.keySet();
    }

    /** Names the first document in which the path could not look, which is no failure. */
    public Optional<String> findHint() {
        return hint != null || outOfScopeIndexes.isEmpty()
                ? Optional.ofNullable(hint)
                : Optional.of(formatHint(copies.getDocument(outOfScopeIndexes.firstInt()), OUT_OF_SCOPE));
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
        return copies.getRetainedBytes()
                + extractor.getRetainedBytes()
                + (long) ENTRY_BYTES * (copiesByIndex.size() + rolesByCopyIndex.size());
    }

    private void requireDocument(Document copy) {
        Document document = copy.getIncomingRedirectCount() > 0
                ? documents.findDocument(copy.getUrlTerm())
                : documents.findLinkedDocument(copy.getUrlTerm());
        if (document == null) {
            Document supplier = requireNonNull(
                    documents.findDocument(requireNonNull(copy.getSupplier()).getUrlTerm()));
            document = documents.addLink(NONE, NONE, copy.getUrlTerm(), supplier, NO_VISIT);
        }
        if (document == null) {
            if (rolesByCopyIndex.get(copy.getIndex()) == Role.PATH_TERM) {
                throw createFailure(copy, OUT_OF_SCOPE);
            }
            outOfScopeIndexes.add(copy.getIndex());
            return;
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
        Document copy = copiesByIndex.get(document.getIndex());
        copies.getPages().recordLink(copy, documents.getPages().findUrlTerm(document));
        copies.settleDocument(copy, requireNonNull(document.getOutcome()), document.copyTriples());
        Role role = requireNonNull(rolesByCopyIndex.get(copy.getIndex()));
        checkOutcome(copy, role);
        addRoleToLaterPages(copy, role);
        extractor.onDocumentSettled(copy);
        unsettledCount--;
    }

    /** The link can shorten a redirect chain, which the query's table limits. */
    private void onLinkFollowed(Document copy, Role role) {
        Document document = documents.findLinkedDocument(copy.getUrlTerm());
        if (document != null) {
            documents.getRedirects().lowerDepth(document, 0);
        }
        addRole(copy, role);
    }

    private void addRole(Document copy, Role role) {
        if (raiseRole(copy, role)) {
            addRoleToLaterPages(copy, role);
        }
    }

    private void addRoleToLaterPages(Document copy, Role role) {
        Document page = copies.getPages().findNextPage(copy);
        while (page != null && raiseRole(page, role)) {
            page = copies.getPages().findNextPage(page);
        }
    }

    /** Returns false if {@code copy} has {@code role} or a higher one already. */
    private boolean raiseRole(Document copy, Role role) {
        if (outOfScopeIndexes.remove(copy.getIndex())) {
            unmatchedCopies.add(copy);
        }
        Role knownRole = rolesByCopyIndex.get(copy.getIndex());
        if (knownRole != null && knownRole.compareTo(role) >= 0) {
            return false;
        }
        rolesByCopyIndex.put(copy.getIndex(), role);
        if (copy.isSettled()) {
            checkOutcome(copy, role);
        }
        return true;
    }

    private void checkOutcome(Document copy, Role role) {
        DocumentOutcome outcome = requireNonNull(copy.getOutcome());
        Document redirectTarget = copy.getRedirectTarget();
        if (redirectTarget != null) {
            addRole(redirectTarget, role);
        } else if (outcome.reason() != null
                || (outcome instanceof DocumentOutcome.Unread && outcome.kind() != Outcome.ABSENT)) {
            if (!isTolerated(outcome, role)) {
                throw createFailure(copy, describeOutcome(outcome));
            }
            if (hint == null) {
                hint = formatHint(copy, describeOutcome(outcome));
            }
        }
    }

    /** These outcomes are normal for an auxiliary document: only its owner may read a preferences file. */
    private static boolean isTolerated(DocumentOutcome outcome, Role role) {
        return role == Role.AUXILIARY
                && (outcome.kind() == Outcome.DENIED
                        || outcome.kind() == Outcome.NOT_RDF
                        || outcome.reason() == Reason.CREDENTIAL_WITHHELD
                        || outcome.reason() == Reason.BLOCKED_ADDRESS);
    }

    private LtqException createFailure(Document copy, String cause) {
        return new LtqException(
                ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE,
                "the required document " + decodeUrl(copy) + " is unavailable: " + cause);
    }

    private String formatHint(Document copy, String cause) {
        return "The required path could not look for links in <" + decodeUrl(copy) + ">: " + cause + ".";
    }

    private String decodeUrl(Document copy) {
        return dictionary.decodeTerm(copy.getUrlTerm()).value();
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
}
