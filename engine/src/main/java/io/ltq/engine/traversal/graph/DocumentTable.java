package io.ltq.engine.traversal.graph;

import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;
import static java.util.Objects.requireNonNull;

import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.storage.IntRecords;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The documents that one query has reached, which become its manifest. Confined to the query's thread.
 *
 * <p>Invariants: there is one document per URL; the redirects form a forest of height at most {@link #MAX_JOINED_REDIRECTS}.
 */
public final class DocumentTable {
    /** The number of redirects that are followed from a seed or a link. */
    public static final int MAX_REDIRECTS = 10;

    /** Bounds the cost of finding the end of a chain that further links have extended. */
    private static final int MAX_JOINED_REDIRECTS = 100;

    private final TermDictionary dictionary;
    private final DocumentScope scope;
    private final boolean isScopeUnrestricted;
    private final Consumer<Document> discoveryListener;
    private final IntRecords records = new IntRecords(Document.FIELD_COUNT);
    private final VisitTable visits = new VisitTable();
    private final RedirectChains redirects = new RedirectChains();
    private final PatternLosses losses = new PatternLosses(this);
    private final PageLinks pages;
    private final int[] outcomeCounts = new int[Outcome.values().length];
    private final int[] reasonCounts = new int[Reason.values().length];
    private final ContentArena contents = new ContentArena();
    private final Prefetcher prefetcher = new Prefetcher();
    private final BitSet unconditionalIndexes = new BitSet();

    /** For each URL term, the index of its document plus one. */
    private final IntRecords indexesByUrlTerm = new IntRecords(1);

    private BitSet speculativeIndexes = new BitSet();
    private BiConsumer<Document, Document> furtherLinkListener = (document, supplier) -> {};

    public DocumentTable(TermDictionary dictionary, DocumentScope scope, Consumer<Document> discoveryListener) {
        this.dictionary = dictionary;
        this.scope = scope;
        isScopeUnrestricted = scope.isUnrestricted();
        this.discoveryListener = discoveryListener;
        pages = new PageLinks(dictionary, this);
    }

    /** {@code listener} receives a known document without an outcome, and a supplier that links or redirects to it. */
    public void setFurtherLinkListener(BiConsumer<Document, Document> listener) {
        furtherLinkListener = listener;
    }

    public RedirectChains getRedirects() {
        return redirects;
    }

    public PageLinks getPages() {
        return pages;
    }

    /** Adds the document of {@code seed}, whatever the scope, and returns it. */
    public Document addSeed(String seed) {
        return addDocument(
                dictionary.internIri(requireNonNull(DocumentScope.findDocumentUrl(seed))), null, NO_VISIT, 0);
    }

    /** Adds the document at {@code urlTerm}, whatever the rule and the scope. */
    public void addUnconditionalDocument(int urlTerm, Document supplier) {
        markUnconditional(addDocument(urlTerm, supplier, NO_VISIT, 0));
    }

    /** Adds the document of each term in the triples of {@code supplier} whose URL term {@code urlFilter} accepts. */
    public void addMentionedDocuments(Document supplier, IntPredicate urlFilter) {
        for (int term : supplier.hasTriples() ? supplier.copyTriples() : IntArrays.EMPTY_ARRAY) {
            int urlTerm = findUrlTerm(term);
            if (urlFilter.test(urlTerm) && findDocument(urlTerm) == null) {
                addUnconditionalDocument(urlTerm, supplier);
            }
        }
    }

    /** Returns whether the document of {@code seed}, after redirects, was read. */
    public boolean isSeedRead(String seed) {
        return addSeed(seed).followRedirects().isRead();
    }

    /** Returns the outcome of {@code url}, or null if it is not reachable or not settled. */
    public @Nullable DocumentOutcome findOutcome(String url) {
        Document document = findDocument(dictionary.internIri(url));
        return document == null ? null : document.getOutcome();
    }

    /** Returns the first URL that redirects to a document that was read. */
    public Optional<String> findRedirectedUrl() {
        return IntStream.range(0, getSize())
                .mapToObj(this::getDocument)
                .filter(document -> document.getRedirectTarget() != null
                        && document.followRedirects().isRead())
                .findFirst()
                .map(document -> dictionary.decodeNode(document.getUrlTerm()).getURI());
    }

    /**
     * Makes the document of {@code term} reachable and returns it, or returns null if it has none in the scope.
     * {@code predicate} links {@code sourceTerm} with {@code term}, in either direction.
     */
    @Nullable
    Document addLink(int sourceTerm, int predicate, int term, Document supplier, int visit) {
        int urlTerm = findUrlTerm(term);
        if (urlTerm == TermDictionary.NONE) {
            return null;
        }
        if (!isInScope(urlTerm)) {
            return findSeedDocument(urlTerm);
        }
        int nextIndex = getSize();
        Document document = addDocument(urlTerm, supplier, visit, 0);
        if (getSize() > nextIndex) {
            document.setLink(sourceTerm, predicate);
        }
        return document;
    }

    /** Returns the known document that a link to {@code urlTerm} reaches. A redirect's target is not thereby in scope. */
    @Nullable
    Document findLinkedDocument(int urlTerm) {
        return isInScope(urlTerm) ? findDocument(urlTerm) : findSeedDocument(urlTerm);
    }

    /** Returns the term of the URL of the document of {@code term}, or NONE if it is not an http(s) IRI. */
    int findUrlTerm(int term) {
        return DocumentScope.findUrlLength(
                                dictionary.getArray(term), dictionary.getOffset(term), dictionary.getLength(term))
                        == 0
                ? TermDictionary.NONE
                : dictionary.removeFragment(term);
    }

    /** Returns whether {@code term} has a URL in the scope, and that has no document. */
    boolean isUnreached(int term) {
        int urlTerm = findUrlTerm(term);
        return urlTerm != TermDictionary.NONE && isInScope(urlTerm) && findDocument(urlTerm) == null;
    }

    private boolean isInScope(int urlTerm) {
        return isScopeUnrestricted
                || scope.containsUrl(
                        dictionary.getArray(urlTerm), dictionary.getOffset(urlTerm), dictionary.getLength(urlTerm));
    }

    private @Nullable Document findSeedDocument(int urlTerm) {
        Document document = findDocument(urlTerm);
        return document != null && document.getSupplier() == null ? document : null;
    }

    /** Declares that the rule demands {@code document} whatever the link queries yield, as it does a seed's. */
    void markUnconditional(Document document) {
        unconditionalIndexes.set(document.getIndex());
    }

    boolean isUnconditional(Document document) {
        return document.getSupplier() == null || unconditionalIndexes.get(document.getIndex());
    }

    /** Declares the documents that the rule does not demand over the final set of documents read. */
    public void markSpeculative(BitSet indexes) {
        speculativeIndexes = indexes;
    }

    public boolean isSpeculative(int index) {
        return speculativeIndexes.get(index);
    }

    /** Returns whether only speculative documents have failed, were skipped or are anonymous copies. */
    public boolean isComplete() {
        return Arrays.stream(reasonCounts).sum() == countSpeculativeReasons();
    }

    /** Returns the number of speculative documents whose outcome has a reason. */
    public int countSpeculativeReasons() {
        return (int) streamSpeculativeDocuments()
                .map(Document::getOutcome)
                .filter(outcome -> outcome != null && outcome.reason() != null)
                .count();
    }

    /** Sets the outcome of {@code document}. A redirect that closes a loop or makes a chain too long is a failure. */
    public void settleDocument(Document document, DocumentOutcome outcome, int[] triples) {
        if (outcome instanceof DocumentOutcome.Redirected redirect && !addRedirect(document, redirect.location())) {
            settleDocument(document, RedirectChains.FAILURE, triples);
            return;
        }
        contents.storeContent(document, outcome, triples);
        countOutcome(document, outcome);
        pages.followLink(document);
    }

    /** Sets the outcome of {@code document}, which has no triples until {@link #replaceBlock}. */
    void deferDocument(Document document, DocumentOutcome.Read outcome, byte[] block) {
        contents.storeBlock(document, outcome, block);
        document.setDeferred(true);
        countOutcome(document, outcome);
    }

    /** Gives a deferred document the triples that {@code decoder} returns for its block. */
    void replaceBlock(Document document, Function<byte[], int[]> decoder) {
        contents.storeContent(
                document, requireNonNull(document.getOutcome()), decoder.apply(contents.loadBlock(document)));
        document.setDeferred(false);
    }

    private void countOutcome(Document document, DocumentOutcome outcome) {
        losses.onDocumentSettled(document);
        outcomeCounts[outcome.kind().ordinal()]++;
        if (outcome.reason() != null) {
            reasonCounts[outcome.reason().ordinal()]++;
        }
    }

    public Document getDocument(int index) {
        return new Document(records, contents, index);
    }

    /** Loads the document at {@code index} into the processor's cache. */
    public void prefetchDocument(int index) {
        Document document = getDocument(index);
        prefetcher.consumeValue(document.getUrlTerm() + document.getFirstWaitingVisit());
    }

    /** Loads the outcomes of the documents from {@code startIndex} to {@code endIndex} into the processor's cache. */
    public void prefetchOutcomes(int startIndex, int endIndex) {
        long[] addresses = new long[endIndex - startIndex];
        int count = 0;
        for (int index = startIndex; index < endIndex; index++) {
            Document document = getDocument(index);
            addresses[count] = document.getContentAddress();
            count += document.isRead() ? 1 : 0;
        }
        contents.prefetchOutcomes(addresses, count, prefetcher);
    }

    public int getSize() {
        return records.getSize();
    }

    /** Returns a copy of the number of documents per {@link Outcome} ordinal. */
    public int[] getOutcomeCounts() {
        return outcomeCounts.clone();
    }

    /** Returns the number of documents for each reason that occurs. */
    public Map<Reason, Integer> getReasonCounts() {
        Map<Reason, Integer> counts = new EnumMap<>(Reason.class);
        for (Reason reason : Reason.values()) {
            if (reasonCounts[reason.ordinal()] > 0) {
                counts.put(reason, reasonCounts[reason.ordinal()]);
            }
        }
        return counts;
    }

    public PatternLosses getLosses() {
        return losses;
    }

    public long getRetainedBytes() {
        return records.getRetainedBytes()
                + contents.getRetainedBytes()
                + visits.getRetainedBytes()
                + losses.getRetainedBytes()
                + pages.getRetainedBytes()
                + indexesByUrlTerm.getRetainedBytes();
    }

    Stream<Document> streamSpeculativeDocuments() {
        return speculativeIndexes.stream().mapToObj(this::getDocument);
    }

    VisitTable getVisits() {
        return visits;
    }

    private boolean addRedirect(Document source, String location) {
        int locationTerm = dictionary.internIri(location);
        int chainLength = source.getIncomingRedirectCount() + 1;
        Document chainEnd = findDocument(locationTerm);
        while (chainEnd != null && chainEnd.getRedirectTarget() != null) {
            chainEnd = chainEnd.getRedirectTarget();
            chainLength++;
        }
        if (source.equals(chainEnd) || chainLength > MAX_JOINED_REDIRECTS) {
            return false;
        }
        source.setRedirectTarget(addDocument(locationTerm, source, NO_VISIT, source.getRedirectDepth() + 1));
        source.followRedirects().recordIncomingRedirects(chainLength);
        return true;
    }

    @Nullable
    Document findDocument(int urlTerm) {
        int index = urlTerm < indexesByUrlTerm.getSize() ? indexesByUrlTerm.getField(urlTerm, 0) - 1 : -1;
        return index < 0 ? null : getDocument(index);
    }

    private Document addDocument(int urlTerm, @Nullable Document supplier, int visit, int redirectDepth) {
        Document document = findDocument(urlTerm);
        if (document == null) {
            document = getDocument(records.addRecord());
            document.setOrigin(urlTerm, supplier, visit);
            document.setRedirectDepth(redirectDepth);
            indexesByUrlTerm.extendTo(urlTerm + 1);
            indexesByUrlTerm.setField(urlTerm, 0, document.getIndex() + 1);
            discoveryListener.accept(document);
        } else {
            redirects.lowerDepth(document, redirectDepth);
            if (supplier != null && !document.isSettled()) {
                furtherLinkListener.accept(document, supplier);
            }
        }
        return document;
    }
}
