package io.ltq.engine.execution.hints;

import io.ltq.api.Reason;
import io.ltq.engine.record.FetchHints;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The session of a resumed query. It repeats no request that has failed, and sends the other slow ones with its first
 * batch, so that their delays overlap instead of adding up along the links. See journal/takeover-time.md.
 *
 * <p>Invariant: the listener receives results only for the requests of the caller, so a document that the rule no longer
 * reaches has no effect on the query. One thread at a time calls the session; results arrive on any.
 */
public final class HintedFetchSession implements FetchSession {
    /** The ids of prefetches count up from here, far below those of any caller. */
    private static final int FIRST_PREFETCH_ID = Integer.MIN_VALUE;

    /** A request that was sent before the caller asked for it. Guarded by itself. */
    private static final class Prefetch {
        @Nullable
        FetchResult result;

        @Nullable
        Integer callerRequestId;
    }

    private final FetchListener listener;
    private final Map<String, Reason> failures;
    private final Map<String, Prefetch> unclaimedPrefetches = new LinkedHashMap<>();
    private final List<Prefetch> prefetches;
    private final FetchSession delegate;
    private List<String> unsentUrls;

    public HintedFetchSession(DocumentFetcher fetcher, FetchHints hints, FetchContext context, FetchListener listener) {
        this.listener = listener;
        failures = hints.failures();
        unsentUrls = List.copyOf(hints.slowUrls());
        unsentUrls.forEach(url -> unclaimedPrefetches.put(url, new Prefetch()));
        prefetches = List.copyOf(unclaimedPrefetches.values());
        delegate = fetcher.openSession(context, this::acceptResult);
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        Reason failure = failures.get(url);
        Prefetch prefetch = unclaimedPrefetches.remove(url);
        if (failure != null) {
            listener.onResult(requestId, new FetchResult.Missed(failure, 0));
        } else if (prefetch == null) {
            delegate.requestDocument(requestId, url, priority);
        } else {
            synchronized (prefetch) {
                prefetch.callerRequestId = requestId;
                deliverIfReady(prefetch);
            }
        }
    }

    @Override
    public void flushRequests() {
        for (int index = 0; index < unsentUrls.size(); index++) {
            delegate.requestDocument(FIRST_PREFETCH_ID + index, unsentUrls.get(index), FetchPriority.NORMAL);
        }
        unsentUrls = List.of();
        delegate.flushRequests();
    }

    @Override
    public long getFaultDelayNanos() {
        return delegate.getFaultDelayNanos();
    }

    @Override
    public void close() {
        delegate.close();
    }

    private void acceptResult(int requestId, FetchResult result) {
        if (requestId >= FIRST_PREFETCH_ID + prefetches.size()) {
            listener.onResult(requestId, result);
            return;
        }
        Prefetch prefetch = prefetches.get(requestId - FIRST_PREFETCH_ID);
        synchronized (prefetch) {
            prefetch.result = result;
            deliverIfReady(prefetch);
        }
    }

    private void deliverIfReady(Prefetch prefetch) {
        if (prefetch.result != null && prefetch.callerRequestId != null) {
            listener.onResult(prefetch.callerRequestId, prefetch.result);
            prefetch.result = null;
        }
    }
}
