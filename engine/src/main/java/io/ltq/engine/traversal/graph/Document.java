package io.ltq.engine.traversal.graph;

import io.ltq.engine.rdf.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** One reachable URL of a query. Its outcome is set once. Confined to the query's thread. */
public final class Document {
    private final int index;
    private final int urlTerm;
    private final @Nullable Document supplier;

    /** The visit whose walk found this document; null for a seed, a redirect target and under a pattern rule. */
    final @Nullable Visit discoveringVisit;

    /** Null for a read document, whose outcome is in {@link #content}. */
    @Nullable
    DocumentOutcome unreadOutcome;

    /** The array of the {@link ContentArena} that holds this document, among others. */
    int[] content = IntArrays.EMPTY_ARRAY;

    int triplesStart;
    int triplesEnd;

    @Nullable
    Document redirectTarget;
    /** The length of the longest known redirect chain that ends here. */
    byte incomingRedirectCount;

    // The other term and the predicate of the triple that first linked here; NONE where there is none or it is unknown.
    int linkSource;
    int linkPredicate;

    /** A term that the walk of {@link #discoveringVisit} found and whose extended profile is reachable, or NONE. */
    int profileSubject;

    /** See {@link PatternLosses}. */
    short firstState = PatternLosses.NO_STATE;

    boolean hasProfileLinks;
    boolean isSupplier;
    boolean isPinned;

    /** The head of the list of visits that wait for this document's outcome. */
    @Nullable
    Visit firstWaitingVisit;
    /** See {@link EdgeIndex}; built on the first step in this document. */
    long @Nullable [] edges;

    Document(int index, int urlTerm, @Nullable Document supplier, @Nullable Visit discoveringVisit) {
        this.index = index;
        this.urlTerm = urlTerm;
        this.supplier = supplier;
        this.discoveringVisit = discoveringVisit;
    }

    /** Returns the index in discovery order, which is greater than the supplier's. */
    public int getIndex() {
        return index;
    }

    public int getUrlTerm() {
        return urlTerm;
    }

    /** Returns the document that first linked or redirected to this one, or null for a seed's document. */
    public @Nullable Document getSupplier() {
        return supplier;
    }

    public int getLinkSource() {
        return linkSource;
    }

    public int getLinkPredicate() {
        return linkPredicate;
    }

    /** Returns whether this is the supplier of any document. */
    public boolean isSupplier() {
        return isSupplier;
    }

    /** Returns the outcome, or null while the document is queued or being loaded. */
    public @Nullable DocumentOutcome getOutcome() {
        return isRead() ? ContentArena.loadOutcome(this) : unreadOutcome;
    }

    /** Returns the array to which the offsets of a {@link TripleQueue} refer. */
    public int[] getContent() {
        return content;
    }

    /** Loads the outcome into the processor's cache. */
    public void prefetchOutcome(Prefetcher prefetcher) {
        prefetcher.consumeValue(isRead() ? content[triplesStart - 1] : 0);
    }

    /** Returns whether the document has its outcome. */
    public boolean isSettled() {
        return isRead() || unreadOutcome != null;
    }

    public boolean isRead() {
        return triplesStart > 0;
    }

    /** Returns whether any of its triples matters to the query. */
    boolean hasTriples() {
        return triplesEnd > triplesStart;
    }

    /** Returns the end of the known redirect chain that starts here. */
    Document followRedirects() {
        Document document = this;
        while (document.redirectTarget != null) {
            document = document.redirectTarget;
        }
        return document;
    }
}
