package io.ltq.cluster.peer.replay;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An owner's session that has lost its executor, with the results so far. Its open requests continue and add theirs.
 *
 * <p>Invariant: only the same query, with the same user and credential, continues it. Thread-safe.
 */
public final class RetainedSession implements AutoCloseable {
    private static final int REQUEST_OVERHEAD_BYTES = 250;
    private static final int RESERVED_BODY_BYTES_PER_REQUEST = 2048;

    private final FetchContext context;
    private final FetchSession session;

    // Guarded by this.
    private final Map<Integer, String> openUrlsByNumber = new HashMap<>();
    private final Map<String, FetchResult> resultsByUrl = new HashMap<>();
    private long byteCount;
    private long maxBytes = Long.MAX_VALUE;

    public RetainedSession(FetchContext context, FetchSession session) {
        this.context = context;
        this.session = session;
    }

    FetchContext getContext() {
        return context;
    }

    boolean isContinuedBy(FetchContext other) {
        return other.queryHash() == context.queryHash()
                && other.user().equals(context.user())
                && Objects.equals(other.credential(), context.credential())
                && Objects.equals(other.predicates(), context.predicates());
    }

    public synchronized void addRequest(int requestNumber, String url) {
        openUrlsByNumber.put(requestNumber, url);
        byteCount += REQUEST_OVERHEAD_BYTES + url.length();
    }

    public synchronized void addResult(int requestNumber, FetchResult result) {
        String url = openUrlsByNumber.remove(requestNumber);
        int bodyBytes = result instanceof FetchResult.Fetched document ? document.body().length : 0;
        if (url != null && !wasShed(result) && byteCount + bodyBytes <= maxBytes) {
            resultsByUrl.put(url, result);
            byteCount += bodyBytes;
        }
    }

    /** A request is shed if its pod has no permit before the query's deadline, which a takeover starts again. */
    private static boolean wasShed(FetchResult result) {
        return result instanceof FetchResult.Missed missed
                ? missed.reason() == Reason.POD_RATE_LIMIT || missed.reason() == Reason.POD_UNAVAILABLE
                : result instanceof FetchResult.Fetched document && document.isAnonymousCopy();
    }

    /** Returns the present size plus a reserve for the open requests, and from now on drops results that exceed it. */
    synchronized long reserveBytes() {
        maxBytes = byteCount + (long) RESERVED_BODY_BYTES_PER_REQUEST * openUrlsByNumber.size();
        return maxBytes;
    }

    synchronized @Nullable FetchResult findResult(String url) {
        return resultsByUrl.get(url);
    }

    @Override
    public void close() {
        session.close();
    }
}
