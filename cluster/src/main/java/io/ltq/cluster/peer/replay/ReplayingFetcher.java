package io.ltq.cluster.peer.replay;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.common.primitives.Ints;
import io.ltq.cluster.peer.LocalFetcher;
import io.ltq.cluster.peer.PeerCounter;
import io.ltq.cluster.peer.transport.PeerCounters;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.ForwardingFetchSession;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.http.ServerQueues;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * Answers a resumed query with the results that this owner has fetched for its lost executor, so that it repeats neither
 * their requests nor their timeouts. See journal/takeover-time.md. Thread-safe.
 */
public final class ReplayingFetcher implements LocalFetcher {

    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final MemoryAccount memory = MemoryAccount.ofCache("replayable_results", MAX_BYTES);
    private final LocalFetcher delegate;
    private final PeerCounters counters;
    private final Cache<Long, RetainedSession> sessionsByQueryHash;

    public ReplayingFetcher(LocalFetcher delegate, PeerCounters counters, Ticker ticker) {
        this.delegate = delegate;
        this.counters = counters;
        sessionsByQueryHash = Caffeine.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(QUERY_LIFETIME_NANOS, NANOSECONDS)
                .executor(Runnable::run)
                .maximumWeight(MAX_BYTES)
                .weigher((Long queryHash, RetainedSession session) -> Ints.saturatedCast(session.reserveBytes()))
                .removalListener((queryHash, session, cause) ->
                        Objects.requireNonNull(session).close())
                .build();
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    /** Keeps {@code session} for a query's lifetime, and then closes it. */
    public void retainSession(RetainedSession session) {
        sessionsByQueryHash.put(session.getContext().queryHash(), session);
    }

    /** Closes the sessions that have expired or exceed the memory limit. To be called periodically. */
    public void closeExpiredSessions() {
        sessionsByQueryHash.policy().eviction().orElseThrow().setMaximum(memory.getLimitBytes());
        sessionsByQueryHash.cleanUp();
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener, IntConsumer returnListener) {
        RetainedSession retained = sessionsByQueryHash.getIfPresent(context.queryHash());
        if (retained == null || !retained.isContinuedBy(context)) {
            return delegate.openSession(context, listener, returnListener);
        }
        // With its original time of acceptance, the query may join the requests that are still open.
        FetchContext continued =
                context.withAcceptedAtNanos(retained.getContext().acceptedAtNanos());
        return new ReplayingSession(delegate.openSession(continued, listener, returnListener), listener, retained);
    }

    @Override
    public long getOpenRequestCount() {
        return delegate.getOpenRequestCount();
    }

    @Override
    public long getBacklogCount() {
        return delegate.getBacklogCount();
    }

    @Override
    public boolean isLagging() {
        return delegate.isLagging();
    }

    @Override
    public SharedStorageRoots getSharedRoots() {
        return delegate.getSharedRoots();
    }

    @Override
    public ServerQueues getServerQueues() {
        return delegate.getServerQueues();
    }

    @Override
    public SharedPauses getSharedPauses() {
        return delegate.getSharedPauses();
    }

    private final class ReplayingSession extends ForwardingFetchSession {
        private final FetchListener listener;
        private final RetainedSession retained;

        ReplayingSession(FetchSession session, FetchListener listener, RetainedSession retained) {
            super(session);
            this.listener = listener;
            this.retained = retained;
        }

        @Override
        public void requestDocument(int requestId, String url, FetchPriority priority) {
            FetchResult result = retained.findResult(url);
            if (result == null) {
                super.requestDocument(requestId, url, priority);
            } else {
                counters.addCount(PeerCounter.RESULTS_REPLAYED, 1);
                listener.onResult(requestId, result);
            }
        }
    }
}
