package io.ltq.fetch.http;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.pod.DocumentUrl;
import java.util.List;

/**
 * Exchanges that are slots in flat arrays. They support only a small 200 response over HTTP/2 that arrives in one read. Any
 * other event first inflates the slot to an {@link Exchange}. All calls come from the client's event loop.
 */
public interface SlotExchanges {
    /** An HTTP/2 connection. */
    interface Carrier {
        /** Queues a slot for the next batch. */
        void addSlot(int slot);

        /** Replaces the slot of a stream with objects, through {@link #inflateSent}. */
        void inflateStream(int streamId);
    }

    DocumentUrl getUrl(int slot);

    long getSentNanos(int slot);

    List<HeaderField> getHeaderFields(int slot);

    /** As {@link Exchange#beginWrite}. A withdrawn slot has been inflated and submitted again. */
    Exchange.WriteDecision beginWrite(int slot, Carrier carrier, int streamId);

    /** As {@link Exchange#endWrite}, for all slots whose write has begun. */
    void endWrites();

    /** Returns the call of {@link #endWrites} for a write that ends later. */
    Runnable deferEndWrites();

    /** Loads the slot into the processor's cache at depth 0, and the objects that it refers to at depth 1. */
    void prefetchSlot(int slot, int depth, Prefetcher prefetcher);

    boolean hasRdfBody(int slot, ResponseHead head);

    /** Ends a slot whose request had arrived by {@code arrivalNanos}. */
    void completeSlot(int slot, long arrivalNanos, ResponseHead head, Body body);

    /** Submits a slot that was not written again, as an exchange. */
    void inflateUnsent(int slot);

    /** Frees a written slot and returns its exchange, which {@link #attachHandle} must complete. */
    Exchange inflateSent(int slot);

    void attachHandle(Exchange exchange, Exchange.Handle handle);
}
