package io.ltq.engine.execution;

import io.ltq.api.CriticalPath;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.record.StoredEntry;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.jena.atlas.iterator.Iter;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one query, running or ended. Thread-safe. Readers pull from it at their own pace, so a slow
 * reader needs no queue. Nothing is visible here before it is in the log, previews and progress aside.
 */
public interface QueryHandle {
    /** The {@code settled} event, which follows the first {@code rowCount} rows. Those need not be durable yet. */
    record Settlement(QueryEvent.Settled event, int rowCount) {}

    /** Receives a row as it is stored. It runs under a lock that the query needs, so it must not block. */
    interface RowVisitor {
        void startRow(int offset, int rank);

        /** Receives a bound variable's index and its term in {@link io.ltq.engine.rdf.TermEncoding}, which must not be modified. */
        void visitCell(int column, byte[] bytes, int offset, int length);
    }

    /** Returns whether the query belongs to the {@link Caller#user} {@code owner}, which is null for an anonymous call. */
    boolean isOwnedBy(@Nullable String owner);

    /** Returns the request without its credential. */
    QueryRequest getRequest();

    /** Returns whether the request had a {@code podCredential}, which a takeover needs again. */
    boolean requiresPodCredential();

    QueryEvent.Accepted getAccepted();

    /** Returns the start of the id, for logs: it identifies the query, but unlike the whole id it grants no access. */
    default String getIdPrefix() {
        String id = getAccepted().id();
        return id.substring(0, id.length() / 3);
    }

    /** Returns the number of rows so far. It is final once {@link #getTerminalEvent} has returned an event. */
    int getRowCount();

    QueryEvent.Row getRow(int offset);

    /** Passes the row at {@code offset} to {@code visitor}, or returns false if its terms have more than {@code maxBytes}. */
    boolean visitRow(int offset, int maxBytes, RowVisitor visitor);

    /** Returns the newest preview: the same instance until another replaces it, and null once the query has stopped. */
    QueryEvent.@Nullable Preview getPreview();

    /** Returns null unless the query has settled here before its end. */
    @Nullable
    Settlement getSettlement();

    QueryEvent.Progress getProgress();

    /** Returns the {@code End} or {@code Failure} event, or null before it. */
    @Nullable
    QueryEvent getTerminalEvent();

    /** Returns whether the query stopped here without a terminal event, so that it must be resumed from its log. */
    boolean isAbandoned();

    /** Returns the row offsets in final order, in an array that readers share and must not modify. Requires the {@code End} event. */
    int[] getOffsetsInFinalOrder();

    /** Decodes the manifest lazily. Requires the {@code End} event. */
    Iterator<StoredEntry> iterateStoredEntries();

    /** As {@link #iterateStoredEntries}, with the entries of the API. */
    default Iterator<ManifestEntry> iterateManifest() {
        return Iter.map(iterateStoredEntries(), StoredEntry::toManifestEntry);
    }

    /** Returns the manifest for this query's {@code end} event, with {@code documents} as its entries. */
    default Manifest createManifest(QueryEvent.End end, List<ManifestEntry> documents) {
        QueryEvent.Accepted accepted = getAccepted();
        return new Manifest(
                accepted.id(),
                end.status(),
                end.rowCount(),
                getRequest().query(),
                getRequest().parameters(),
                accepted.seeds(),
                accepted.reachability(),
                getRequest().required(),
                documents);
    }

    /** Describes the compiled rule and the plan and, after the end, the probe orders and where time went. */
    String getExplanation();

    /** Returns null without an {@code End} event, and if an earlier release logged that. */
    @Nullable
    CriticalPath getCriticalPath();

    /** Estimates the heap that this query holds. After the end that is little more than its encoded results. */
    long getRetainedBytes();

    /** Returns an upper bound of the stored size of one row's distinct terms. */
    long getMaxRowBytes();

    /** Returns the time for which the query has run on its thread in this process. */
    long getCpuNanos();

    /** Returns the time lost to the engine in this process, or null for a query that was read from its log. */
    @Nullable
    QueryDelay getDelay();

    /** Returns the number of URLs reached so far, including those beyond {@code maxDocuments}. */
    int getUrlCount();

    /** Returns whether evaluation or parsing takes far more work than the number of URLs explains. */
    boolean isComputeBound();

    /** Drops the documents that the query retains. Whoever keeps an ended query must call this to discard it. */
    void releaseDocuments();

    /** Must precede the use of the credential of {@code caller}, whose documents may not be retained for another. */
    void changeCaller(Caller caller);

    /** Ends a running query as partial. */
    void cancelQuery();

    /** Stops a running query here without a terminal event, so that another executor can resume it. */
    void abandonQuery();

    /** Returns a future that completes once the query has ended, failed or been abandoned here. */
    CompletableFuture<Void> getStopFuture();

    /** Runs {@code listener}, on any thread, after new rows, a new preview, the settlement, the end or abandonment. */
    void addListener(Runnable listener);

    void removeListener(Runnable listener);
}
