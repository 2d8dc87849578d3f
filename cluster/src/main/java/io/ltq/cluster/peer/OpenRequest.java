package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchPriority;
import org.jspecify.annotations.Nullable;

/**
 * A request without a result. At any time exactly one component holds it: the local fetcher, one connection or the
 * router's retry queue. That is why it gets exactly one result.
 */
final class OpenRequest {
    final ClusterSession session;
    final int requestId;
    final String url;
    final FetchPriority priority;
    /** The index in the session's {@link RequestTable}, by which owners identify this request. */
    final int slot;

    // Written by RequestTable, whose slot publishes them.
    /** The connection that holds the request, or null for the local fetcher. */
    @Nullable
    RequestSender sender;

    long sentNanos;

    OpenRequest(ClusterSession session, int requestId, String url, FetchPriority priority, int slot) {
        this.session = session;
        this.requestId = requestId;
        this.url = url;
        this.priority = priority;
        this.slot = slot;
    }
}
