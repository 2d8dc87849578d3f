package io.ltq.cluster.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.math.IntMath;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.cluster.peer.transport.PeerCounters;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.CredentialScope;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a resumed query with the results that this owner had sent to its lost executor, so that it repeats neither
 * their requests nor their timeouts. See journal/takeover-time.md.
 *
 * <p>Invariant: a result is replayed only to the query that it was fetched for, with the same user and credential.
 * Thread-safe.
 */
final class ReplayingFetcher implements LocalFetcher {
    /** Several times the duration of a takeover. */
    static final Duration RETENTION = Duration.ofSeconds(10);

    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int RESULT_OVERHEAD_BYTES = 250;

    private record Scope(
            String user,
            CredentialScope credential,
            @Nullable PredicateSet predicates) {
        static Scope of(FetchContext context) {
            PodCredential credential = context.credential();
            return new Scope(
                    context.user(),
                    credential == null ? CredentialScope.ANONYMOUS : CredentialScope.of(credential),
                    context.predicates());
        }
    }

    private record RetainedQuery(Scope scope, Map<String, FetchResult> resultsByUrl) {
        int countBytes() {
            return resultsByUrl.entrySet().stream()
                    .mapToInt(entry -> RESULT_OVERHEAD_BYTES
                            + entry.getKey().length()
                            + (entry.getValue() instanceof FetchResult.Fetched document ? document.body().length : 0))
                    .reduce(0, IntMath::saturatedAdd);
        }
    }

    private final LocalFetcher delegate;
    private final PeerCounters counters;
    private final Cache<Long, RetainedQuery> queriesByHash;

    ReplayingFetcher(LocalFetcher delegate, PeerCounters counters, TimeSource time) {
        this.delegate = delegate;
        this.counters = counters;
        queriesByHash = Caffeine.newBuilder()
                .ticker(time::getNanos)
                .expireAfterWrite(RETENTION)
                .scheduler(Scheduler.systemScheduler())
                .maximumWeight(MAX_BYTES)
                .weigher((Long queryHash, RetainedQuery query) -> query.countBytes())
                .build();
    }

    /** Retains the results of a session that ended with its connection. The caller must not modify them. */
    void retainResults(FetchContext context, Map<String, FetchResult> resultsByUrl) {
        if (context.queryHash() != FetchContext.NO_QUERY_HASH) {
            queriesByHash.put(context.queryHash(), new RetainedQuery(Scope.of(context), resultsByUrl));
        }
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener, IntConsumer returnListener) {
        FetchSession session = delegate.openSession(context, listener, returnListener);
        RetainedQuery retained = queriesByHash.getIfPresent(context.queryHash());
        if (retained == null || !retained.scope().equals(Scope.of(context))) {
            return session;
        }
        return new ReplayingSession(session, listener, retained.resultsByUrl(), counters);
    }

    @Override
    public long getOpenRequestCount() {
        return delegate.getOpenRequestCount();
    }

    @Override
    public long getBacklogCount() {
        return delegate.getBacklogCount();
    }

    private record ReplayingSession(
            FetchSession session, FetchListener listener, Map<String, FetchResult> resultsByUrl, PeerCounters counters)
            implements FetchSession {
        @Override
        public void requestDocument(int requestId, String url, FetchPriority priority) {
            FetchResult result = resultsByUrl.get(url);
            // A request is shed for its query's deadline, which starts again.
            if (result == null
                    || (result instanceof FetchResult.Missed missed && missed.reason() == Reason.POD_RATE_LIMIT)) {
                session.requestDocument(requestId, url, priority);
            } else {
                counters.addCount(PeerCounter.RESULTS_REPLAYED, 1);
                listener.onResult(requestId, result);
            }
        }

        @Override
        public void flushRequests() {
            session.flushRequests();
        }

        @Override
        public long getFaultDelayNanos() {
            return session.getFaultDelayNanos();
        }

        @Override
        public void updateDeadline(long deadlineNanos) {
            session.updateDeadline(deadlineNanos);
        }

        @Override
        public void close() {
            session.close();
        }
    }
}
