package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.util.Objects.requireNonNull;

import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.DocumentScope;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The documents that one query has reached, which become its manifest. Confined to the query's thread. A linked document is
 * first <em>found</em>, which lets a walk wait for it, and then <em>admitted</em>; only a {@link LinkGate} separates the two.
 *
 * <p>Invariants: there is one document per URL; the redirects form a forest of depth at most {@link #MAX_REDIRECTS}.
 */
public final class DocumentTable {
    /** The length of the longest redirect chain that is followed. */
    public static final int MAX_REDIRECTS = 10;

    private static final int DOCUMENT_BYTES = 88;
    private static final int OUTCOME_BYTES = 64;

    private final TermDictionary dictionary;
    private final DocumentScope scope;
    private final Consumer<Document> discoveryListener;
    private final List<Document> documents = new ArrayList<>();
    private final PatternLosses losses = new PatternLosses(documents, this::findDocument);
    private final int[] outcomeCounts = new int[Outcome.values().length];
    private final int[] reasonCounts = new int[Reason.values().length];
    private final ContentArena contents = new ContentArena();
    private final Prefetcher prefetcher = new Prefetcher();
    private final BitSet unconditionalIndexes = new BitSet();
    private BitSet speculativeIndexes = new BitSet();
    private int foundCount;
    private Document[] documentsByUrlTerm = new Document[0];
    private long contentBytes;

    public DocumentTable(TermDictionary dictionary, DocumentScope scope, Consumer<Document> discoveryListener) {
        this.dictionary = dictionary;
        this.scope = scope;
        this.discoveryListener = discoveryListener;
    }

    /** Adds the document of {@code seed}, whatever the scope, and returns it. */
    public Document addSeed(String seed) {
        int urlTerm = dictionary.internIri(requireNonNull(DocumentScope.findDocumentUrl(seed)));
        return admitUnconditionally(createIfAbsent(urlTerm, null, null));
    }

    /** Returns whether the document of {@code seed}, after redirects, was read. */
    public boolean isSeedRead(String seed) {
        return addSeed(seed).followRedirects().isRead();
    }

    /** Returns the term of the URL of the document of {@code term}, whatever the scope, or NONE if it has none. */
    public int internUrl(int term) {
        int termLength = dictionary.getLength(term);
        return internUrl(
                term, DocumentScope.findUrlLength(dictionary.getArray(term), dictionary.getOffset(term), termLength));
    }

    /** As {@link #findLink}, and admits the document unconditionally. */
    @Nullable
    Document addLink(int sourceTerm, int predicate, int term, Document supplier, @Nullable Visit visit) {
        Document document = findLink(sourceTerm, predicate, term, supplier, visit);
        return document == null ? null : admitUnconditionally(document);
    }

    /**
     * Returns the document of {@code term}, or null if it has none in the scope. {@code predicate} links {@code
     * sourceTerm} with {@code term}, in either direction.
     */
    @Nullable
    Document findLink(int sourceTerm, int predicate, int term, Document supplier, @Nullable Visit visit) {
        byte[] bytes = dictionary.getArray(term);
        int offset = dictionary.getOffset(term);
        int urlLength = DocumentScope.findUrlLength(bytes, offset, dictionary.getLength(term));
        if (urlLength == 0) {
            return null;
        }
        if (!scope.containsUrl(bytes, offset, urlLength)) {
            Document seedDocument = findDocument(dictionary.findEncoded(bytes, offset, urlLength));
            return seedDocument != null && seedDocument.getSupplier() == null ? seedDocument : null;
        }
        int previousCount = foundCount;
        Document document = createIfAbsent(internUrl(term, urlLength), supplier, visit);
        if (foundCount > previousCount) {
            document.linkSource = sourceTerm;
            document.linkPredicate = predicate;
        }
        return document;
    }

    /** Adds a document that has been found to the table, unless it is there. */
    void admitDocument(Document document) {
        if (!document.isAdmitted()) {
            document.index = documents.size();
            documents.add(document);
            if (document.getSupplier() != null) {
                document.getSupplier().isSupplier = true;
            }
            discoveryListener.accept(document);
        }
    }

    /** Returns whether {@code document} is a seed's, or linked by a rule that has no guards. */
    boolean isUnconditional(Document document) {
        return document.isAdmitted() && unconditionalIndexes.get(document.getIndex());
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
        long speculativeCount = speculativeIndexes.stream()
                .mapToObj(index -> documents.get(index).getOutcome())
                .filter(outcome -> outcome != null && outcome.reason() != null)
                .count();
        return Arrays.stream(reasonCounts).sum() == speculativeCount;
    }

    /** Sets the outcome of {@code document}. A redirect that closes a loop or makes a chain too long is a failure. */
    public void settleDocument(Document document, DocumentOutcome outcome, int[] triples) {
        if (outcome instanceof DocumentOutcome.Redirected redirect && !addRedirect(document, redirect.location())) {
            settleDocument(document, DocumentOutcome.ofReason(Reason.TOO_MANY_REDIRECTS), triples);
            return;
        }
        if (outcome instanceof DocumentOutcome.Read read) {
            contents.storeContent(document, read, triples);
        } else {
            document.unreadOutcome = outcome;
        }
        outcomeCounts[outcome.kind().ordinal()]++;
        if (!(outcome instanceof DocumentOutcome.Unread)) {
            contentBytes += OUTCOME_BYTES + (long) Integer.BYTES * triples.length;
        }
        if (outcome.reason() != null) {
            reasonCounts[outcome.reason().ordinal()]++;
        }
    }

    public Document getDocument(int index) {
        return documents.get(index);
    }

    /** Loads the document at {@code index} into the processor's cache. */
    public void prefetchDocument(int index) {
        Document document = documents.get(index);
        prefetcher.consumeValue(document.getUrlTerm() + document.content.length);
    }

    public int getSize() {
        return documents.size();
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
        return contentBytes
                + losses.getRetainedBytes()
                + (long) DOCUMENT_BYTES * foundCount
                + 4L * documentsByUrlTerm.length;
    }

    private boolean addRedirect(Document source, String location) {
        int locationTerm = dictionary.internIri(location);
        int chainLength = source.incomingRedirectCount + 1;
        Document chainEnd = findDocument(locationTerm);
        while (chainEnd != null && chainEnd.redirectTarget != null) {
            chainEnd = chainEnd.redirectTarget;
            chainLength++;
        }
        if (chainEnd == source || chainLength > MAX_REDIRECTS) {
            return false;
        }
        source.redirectTarget = createIfAbsent(locationTerm, source, null);
        admitDocument(source.redirectTarget);
        chainEnd = source.followRedirects();
        chainEnd.incomingRedirectCount = (byte) Math.max(chainEnd.incomingRedirectCount, chainLength);
        return true;
    }

    /** Returns the document of {@code urlTerm} if it has been found, admitted or not. */
    @Nullable
    Document findDocument(int urlTerm) {
        return urlTerm < documentsByUrlTerm.length ? documentsByUrlTerm[urlTerm] : null;
    }

    private int internUrl(int term, int urlLength) {
        if (urlLength == 0) {
            return NONE;
        }
        return urlLength == dictionary.getLength(term) ? term : dictionary.internPrefix(term, urlLength);
    }

    /** Admits a document that has been found, which is then never speculative. */
    Document admitUnconditionally(Document document) {
        admitDocument(document);
        unconditionalIndexes.set(document.getIndex());
        return document;
    }

    private Document createIfAbsent(int urlTerm, @Nullable Document supplier, @Nullable Visit visit) {
        Document document = findDocument(urlTerm);
        if (document == null) {
            document = new Document(urlTerm, supplier, visit);
            documentsByUrlTerm = ObjectArrays.grow(documentsByUrlTerm, urlTerm + 1);
            documentsByUrlTerm[urlTerm] = document;
            foundCount++;
        }
        return document;
    }
}
