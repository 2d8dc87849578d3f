package io.ltq.engine.traversal.graph;

import io.ltq.engine.storage.IntRecords;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One reachable URL of a query. Its outcome is set once. Confined to the query's thread.
 *
 * <p>This is a short-lived view of a record in a {@link DocumentTable}. Compare views with {@link #equals}, and store
 * {@link #getIndex} instead of a view wherever many documents stay for long.
 */
public final class Document {
    // The fields of a record. One that refers to a document, a state or a chunk holds its index plus one, or 0 for
    // none.
    private static final int URL_TERM = 0;
    private static final int FLAGS = 1;
    private static final int CONTENT_ID = 2;
    private static final int TRIPLES_START = 3;
    private static final int TRIPLES_END = 4;
    private static final int PROFILE_SUBJECT = 5;
    private static final int FIRST_WAITING_VISIT = 6;
    private static final int SUPPLIER = 7;
    private static final int DISCOVERING_VISIT = 8;
    private static final int REDIRECT_TARGET = 9;
    private static final int LINK_SOURCE = 10;
    private static final int LINK_PREDICATE = 11;
    private static final int FIRST_STATE = 12;
    private static final int EDGES_CHUNK = 13;
    private static final int EDGES_START = 14;
    private static final int EDGES_END = 15;
    static final int FIELD_COUNT = 16;

    // The bits of FLAGS.
    private static final int HAS_PROFILE_LINKS = 1;
    private static final int IS_SUPPLIER = 2;
    private static final int IS_PINNED = 4;
    private static final int IS_DEFERRED = 8;
    private static final int REDIRECT_DEPTH_SHIFT = 8;
    private static final int REDIRECT_DEPTH_MASK = 0xFF;
    private static final int REDIRECT_COUNT_SHIFT = 16;

    private final IntRecords records;
    private final ContentArena contents;
    private final int index;

    Document(IntRecords records, ContentArena contents, int index) {
        this.records = records;
        this.contents = contents;
        this.index = index;
    }

    /** Returns the index in discovery order, which is greater than the supplier's. */
    public int getIndex() {
        return index;
    }

    public int getUrlTerm() {
        return getField(URL_TERM);
    }

    /** Returns the document that first linked or redirected to this one, or null for a seed's document. */
    public @Nullable Document getSupplier() {
        return getReferencedDocument(SUPPLIER);
    }

    /** Returns the index of {@link #getSupplier}, or -1. */
    public int getSupplierIndex() {
        return getField(SUPPLIER) - 1;
    }

    /** Returns the other term of the triple that first linked here; NONE where there is none or it is unknown. */
    public int getLinkSource() {
        return getField(LINK_SOURCE);
    }

    /** Returns the predicate of that triple, or NONE. */
    public int getLinkPredicate() {
        return getField(LINK_PREDICATE);
    }

    /** Returns whether this is the supplier of any document. */
    public boolean isSupplier() {
        return hasFlag(IS_SUPPLIER);
    }

    /** Returns the outcome, or null while the document is queued or being loaded. */
    public @Nullable DocumentOutcome getOutcome() {
        return isSettled() ? contents.loadOutcome(getField(CONTENT_ID), getTriplesStart()) : null;
    }

    /** Passes the outcome to {@code mapper}. Requires {@link #isRead}. */
    public <T extends @Nullable Object> T mapRead(DocumentOutcome.ReadMapper<T> mapper) {
        return contents.mapRead(getField(CONTENT_ID), getTriplesStart(), mapper);
    }

    /** Returns the content id in the high half, and the start of the triples in the low half. */
    long getContentAddress() {
        return ((long) getField(CONTENT_ID) << Integer.SIZE) | getTriplesStart();
    }

    /** Returns whether the document has its outcome. */
    public boolean isSettled() {
        return getField(CONTENT_ID) != 0;
    }

    public boolean isRead() {
        return getField(CONTENT_ID) > 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Document document && index == document.index && records == document.records;
    }

    @Override
    public int hashCode() {
        return index;
    }

    void setOrigin(int urlTerm, @Nullable Document supplier, int discoveringVisit) {
        setField(URL_TERM, urlTerm);
        setField(DISCOVERING_VISIT, discoveringVisit);
        if (supplier != null) {
            setField(SUPPLIER, supplier.index + 1);
            supplier.setFlag(IS_SUPPLIER);
        }
    }

    void setLink(int sourceTerm, int predicate) {
        setField(LINK_SOURCE, sourceTerm);
        setField(LINK_PREDICATE, predicate);
    }

    /** Returns the visit whose walk found this document; none for a seed, a redirect target and under a pattern rule. */
    int getDiscoveringVisit() {
        return getField(DISCOVERING_VISIT);
    }

    void setContent(int contentId, int triplesStart, int triplesEnd) {
        setField(CONTENT_ID, contentId);
        setField(TRIPLES_START, triplesStart);
        setField(TRIPLES_END, triplesEnd);
    }

    /** Returns the array that holds the triples, among others. */
    int[] getContent() {
        return contents.getChunk(getField(CONTENT_ID));
    }

    int getTriplesStart() {
        return getField(TRIPLES_START);
    }

    int getTriplesEnd() {
        return getField(TRIPLES_END);
    }

    /** Returns whether any of its triples matters to the query. */
    boolean hasTriples() {
        return getTriplesEnd() > getTriplesStart();
    }

    int[] copyTriples() {
        return Arrays.copyOfRange(getContent(), getTriplesStart(), getTriplesEnd());
    }

    @Nullable
    Document getRedirectTarget() {
        return getReferencedDocument(REDIRECT_TARGET);
    }

    void setRedirectTarget(Document target) {
        setField(REDIRECT_TARGET, target.index + 1);
    }

    /** Returns the end of the known redirect chain that starts here. */
    Document followRedirects() {
        Document target = getRedirectTarget();
        return target == null ? this : target.followRedirects();
    }

    /** See {@link RedirectChains}. */
    int getRedirectDepth() {
        return (getField(FLAGS) >>> REDIRECT_DEPTH_SHIFT) & REDIRECT_DEPTH_MASK;
    }

    void setRedirectDepth(int depth) {
        setField(FLAGS, getField(FLAGS) + ((depth - getRedirectDepth()) << REDIRECT_DEPTH_SHIFT));
    }

    /** Returns the length of the longest known redirect chain that ends here. */
    int getIncomingRedirectCount() {
        return getField(FLAGS) >>> REDIRECT_COUNT_SHIFT;
    }

    void recordIncomingRedirects(int chainLength) {
        int addedCount = Math.max(0, chainLength - getIncomingRedirectCount());
        setField(FLAGS, getField(FLAGS) + (addedCount << REDIRECT_COUNT_SHIFT));
    }

    /** Returns a term that the walk of the discovering visit found and whose extended profile is reachable, or NONE. */
    int getProfileSubject() {
        return getField(PROFILE_SUBJECT);
    }

    void setProfileSubject(int term) {
        setField(PROFILE_SUBJECT, term);
    }

    boolean hasProfileLinks() {
        return hasFlag(HAS_PROFILE_LINKS);
    }

    void markProfileLinks() {
        setFlag(HAS_PROFILE_LINKS);
    }

    /** Returns whether its triples are still a block; see {@link DeferredDocuments}. */
    boolean isDeferred() {
        return hasFlag(IS_DEFERRED);
    }

    void setDeferred(boolean isDeferred) {
        setField(FLAGS, (getField(FLAGS) & ~IS_DEFERRED) | (isDeferred ? IS_DEFERRED : 0));
    }

    boolean isPinned() {
        return hasFlag(IS_PINNED);
    }

    void markPinned() {
        setFlag(IS_PINNED);
    }

    /** Returns the first automaton state in which this document was reached, or {@link PatternLosses#NO_STATE}. */
    int getFirstState() {
        return getField(FIRST_STATE) - 1;
    }

    void setFirstState(int state) {
        setField(FIRST_STATE, state + 1);
    }

    /** Returns the head of the list of visits that wait for this document's outcome. */
    int getFirstWaitingVisit() {
        return getField(FIRST_WAITING_VISIT);
    }

    void setFirstWaitingVisit(int visit) {
        setField(FIRST_WAITING_VISIT, visit);
    }

    /** Returns the index of the {@link EdgeIndex} chunk that holds the edges, or -1 before they are built. */
    int getEdgesChunk() {
        return getField(EDGES_CHUNK) - 1;
    }

    int getEdgesStart() {
        return getField(EDGES_START);
    }

    int getEdgesEnd() {
        return getField(EDGES_END);
    }

    void setEdges(int chunkIndex, int start, int end) {
        setField(EDGES_CHUNK, chunkIndex + 1);
        setField(EDGES_START, start);
        setField(EDGES_END, end);
    }

    private @Nullable Document getReferencedDocument(int field) {
        return getField(field) == 0 ? null : new Document(records, contents, getField(field) - 1);
    }

    private boolean hasFlag(int flag) {
        return (getField(FLAGS) & flag) != 0;
    }

    private void setFlag(int flag) {
        setField(FLAGS, getField(FLAGS) | flag);
    }

    private int getField(int field) {
        return records.getField(index, field);
    }

    private void setField(int field, int value) {
        records.setField(index, field, value);
    }
}
