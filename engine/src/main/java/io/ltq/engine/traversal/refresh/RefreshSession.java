package io.ltq.engine.traversal.refresh;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryDelay;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.LinkHint;
import io.ltq.engine.spi.Representation;
import io.ltq.engine.spi.TimeSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes a query's requests as its {@link QueryRefresh} decides: to a reused or prefetched result, to the query's fetch
 * session, or, if changed, to a second session that accepts no cached response.
 */
final class RefreshSession implements FetchSession {
    /** Above the indexes of documents, and below the ids of background requests. */
    private static final int FIRST_PREFETCH_ID = 1 << 29;

    /** Further changed URLs yield to the query's own requests, since the rule may never reach them. */
    private static final int MAX_URGENT_CHANGED_COUNT = 8;

    private final QueryRefresh refresh;
    private final FetchContext context;
    private final FetchListener listener;
    private final Receiver receiver = new Receiver();
    private final FetchSession session;
    private final FetchSession uncachedSession;
    private final List<FetchSession> sessions;
    private final Map<Integer, String> urlsByRequestId = new ConcurrentHashMap<>();
    private final Map<Integer, Consumer<FetchResult>> consumersByPrefetchId = new ConcurrentHashMap<>();
    /** Null unless the query is a batch query. */
    private final @Nullable YieldMeter yieldMeter;

    private int nextPrefetchId = FIRST_PREFETCH_ID;
    private int changedCount;

    RefreshSession(
            QueryRefresh refresh,
            DocumentFetcher fetcher,
            FetchContext context,
            FetchListener listener,
            TimeSource time) {
        yieldMeter = refresh.getPlan().request().isBatch() ? new YieldMeter(context, time) : null;
        this.refresh = refresh;
        this.context = context;
        this.listener = listener;
        session = fetcher.openSession(
                refresh.getPlan().retained() == null ? context : context.withCacheUse(FetchContext.CacheUse.DOCUMENTS),
                receiver);
        boolean hasChanged = !refresh.getPlan().request().changed().isEmpty();
        uncachedSession = hasChanged ? fetcher.openSession(context.withoutCaching(), receiver) : session;
        sessions = hasChanged ? List.of(session, uncachedSession) : List.of(session);
        receiver.target = this::receiveResult;
    }

    @Override
    public void requestDocument(int requestId, String requestedUrl, FetchPriority priority) {
        Representation representation = Representation.ofUrl(requestedUrl);
        String url = Objects.requireNonNullElse(DocumentScope.findDocumentUrl(requestedUrl), requestedUrl);
        FetchSession target = refresh.mayBeChanged(url) ? uncachedSession : session;
        if (representation == Representation.JSON_LD_CONTEXT) {
            sendRequest(target, requestId, requestedUrl, priority);
            return;
        }
        FetchResult result = representation == Representation.RDF ? refresh.takeResult(url, context) : null;
        if (result != null) {
            listener.onResult(requestId, result);
            return;
        }
        // The pod's owner joins this request with a prefetch of the same URL that is still open.
        urlsByRequestId.put(requestId, url);
        sendRequest(target, requestId, requestedUrl, priority);
    }

    /** An owner that follows a hint knows nothing of reused, prefetched or changed documents. */
    @Override
    public void hintLinks(LinkHint hint) {
        if (!refresh.getPlan().altersRequests()) {
            session.hintLinks(hint);
        }
    }

    @Override
    public long reserveSlice(int knownUrlCount) {
        return session.reserveSlice(knownUrlCount);
    }

    @Override
    public void flushRequests() {
        sessions.forEach(FetchSession::flushRequests);
    }

    @Override
    public long getFaultDelayNanos() {
        return Math.max(session.getFaultDelayNanos(), uncachedSession.getFaultDelayNanos());
    }

    @Override
    public void recordDelays(DelayAccount account) {
        sessions.forEach(each -> each.recordDelays(account));
        if (yieldMeter != null) {
            account.recordTotal(yieldMeter, QueryDelay.Cause.YIELD, yieldMeter.getYieldedNanos());
        }
    }

    @Override
    public boolean hasPoolDelay() {
        return sessions.stream().anyMatch(FetchSession::hasPoolDelay);
    }

    @Override
    public void updateDeadline(long deadlineNanos) {
        sessions.forEach(each -> each.updateDeadline(deadlineNanos));
    }

    @Override
    public void updateCredential(PodCredential credential) {
        sessions.forEach(each -> each.updateCredential(credential));
    }

    @Override
    public void close() {
        receiver.target = null;
        RetainedDocuments retained = refresh.getPlan().retained();
        if (retained != null) {
            retained.finishStaging();
        }
        sessions.forEach(FetchSession::close);
    }

    void prefetchDocument(String url) {
        consumersByPrefetchId.put(
                nextPrefetchId, result -> refresh.getPrefetches().addResult(url, result));
        session.requestDocument(nextPrefetchId++, url, FetchPriority.PREFETCH);
    }

    void prefetchChangedDocument(String url) {
        boolean isUrgent = yieldMeter == null && ++changedCount <= MAX_URGENT_CHANGED_COUNT;
        consumersByPrefetchId.put(nextPrefetchId, result -> refresh.addChangedResult(url, result));
        uncachedSession.requestDocument(
                nextPrefetchId++, url, isUrgent ? FetchPriority.URGENT : FetchPriority.PREFETCH);
    }

    @Nullable
    PredicateSet getPredicates() {
        return context.predicates();
    }

    private void sendRequest(FetchSession target, int requestId, String url, FetchPriority priority) {
        if (yieldMeter != null) {
            yieldMeter.openRequest(requestId);
        }
        target.requestDocument(requestId, url, yieldMeter == null ? priority : FetchPriority.BATCH);
    }

    private void receiveResult(int requestId, FetchResult result) {
        Consumer<FetchResult> prefetchConsumer = consumersByPrefetchId.remove(requestId);
        if (prefetchConsumer != null) {
            prefetchConsumer.accept(result);
            return;
        }
        if (yieldMeter != null) {
            yieldMeter.closeRequest(requestId, result);
        }
        String url = urlsByRequestId.remove(requestId);
        if (url != null) {
            refresh.stageResult(url, result, context);
        }
        listener.onResult(requestId, result);
    }

    /** An open request keeps its listener reachable after the query has stopped, so the listener drops the session. */
    private static final class Receiver implements FetchListener {
        volatile @Nullable FetchListener target;

        @Override
        public void onResult(int requestId, FetchResult result) {
            FetchListener current = target;
            if (current != null) {
                current.onResult(requestId, result);
            }
        }
    }
}
