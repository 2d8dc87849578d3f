package io.ltq.engine.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryDelay;

/** The requests of one query. One thread at a time calls it, and no method blocks. */
public interface FetchSession extends AutoCloseable {
    /**
     * Queues a GET of {@code url}, an http(s) IRI spelled as the data spelled it and possibly malformed. It has no
     * fragment other than that of a {@link Representation}. Unless the session is closed first, the listener receives
     * exactly one result for {@code requestId}. Redirects are reported, not followed.
     */
    void requestDocument(int requestId, String url, FetchPriority priority);

    /** As {@link #requestDocument} for a URL in UTF-8. The session may keep the array, which must not be modified afterwards. */
    default void requestEncodedUrl(int requestId, byte[] url, FetchPriority priority) {
        requestDocument(requestId, new String(url, UTF_8), priority);
    }

    /** Describes the links of the next document to be requested, so that a fetcher may start on them early. */
    default void hintLinks(LinkHint hint) {}

    /**
     * Returns the nanoseconds for which a query that has reached {@code knownUrlCount} URLs must wait before it calls
     * this method again, or 0 if it may run a slice now. {@link #recordDelays} must report the wait.
     */
    default long reserveSlice(int knownUrlCount) {
        return 0;
    }

    /** Submits the queued requests as one batch. */
    void flushRequests();

    /**
     * Returns the total time so far in which a fault of the engine (no lease, a lost owner, a handover) held up a
     * request of this session, including a delay still in progress.
     */
    long getFaultDelayNanos();

    /** Reports to {@code account} all the time that the query has lost in this session, which extends its deadline. */
    default void recordDelays(DelayAccount account) {
        account.recordTotal(this, QueryDelay.Cause.CLUSTER, getFaultDelayNanos());
    }

    /** Returns whether the fault delay includes a wait for a connection or a body buffer, which one slow provider can cause. */
    default boolean hasPoolDelay() {
        return false;
    }

    /** Replaces {@link FetchContext#deadlineNanos} after an extension, so that no request is shed for the earlier one. */
    default void updateDeadline(long deadlineNanos) {}

    /**
     * Replaces {@link FetchContext#credential} for the requests that have no result yet and all later ones. Any thread
     * may call this method, also after {@link #close}.
     */
    default void updateCredential(PodCredential credential) {}

    /** Withdraws the open requests. Results already under way may still reach the listener. */
    @Override
    void close();
}
