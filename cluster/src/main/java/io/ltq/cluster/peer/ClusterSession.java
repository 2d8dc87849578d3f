package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** One query's requests to all owners. Thread-safe, because any event loop may route a request again. */
final class ClusterSession implements FetchSession {
    /** The first requests are the sequential hops from the seed, on which the time to the first row depends. */
    private static final int URGENT_REQUEST_COUNT = 32;

    private static final AtomicLong NEXT_ID = new AtomicLong();

    private final long id = NEXT_ID.getAndIncrement();
    private final FetchContext context;
    private final FetchListener listener;
    private final RequestRouter router;
    private final TimeSource time;
    private final FaultDelay faultDelay = new FaultDelay();
    private final Int2ObjectMap<OpenRequest> localRequests = Int2ObjectMaps.synchronize(new Int2ObjectOpenHashMap<>());
    private final Queue<RequestSender> senders = new ConcurrentLinkedQueue<>();
    private long requestCount;
    private volatile boolean closed;

    // Guarded by this.
    private final FetchSession localSession;
    private long recordedLocalDelayNanos;

    ClusterSession(
            FetchContext context,
            FetchListener listener,
            RequestRouter router,
            LocalFetcher localFetcher,
            TimeSource time) {
        this.context = context;
        this.listener = listener;
        this.router = router;
        this.time = time;
        this.localSession = localFetcher.openSession(context, this::onLocalResult, this::onLocalReturn);
    }

    @Override
    public void requestDocument(int requestId, String url) {
        router.routeRequest(new OpenRequest(this, requestId, url, requestCount++ < URGENT_REQUEST_COUNT));
    }

    /** Requests to other nodes need no flush: their connections batch them across queries. */
    @Override
    public synchronized void flushRequests() {
        if (!closed) {
            localSession.flushRequests();
        }
    }

    @Override
    public long getFaultDelayNanos() {
        recordLocalDelay();
        return getRecordedDelayNanos();
    }

    @Override
    public synchronized void close() {
        closed = true;
        router.removeSession(this);
        localSession.close();
        senders.forEach(sender -> sender.closeSession(id));
    }

    long getId() {
        return id;
    }

    long getRecordedDelayNanos() {
        return faultDelay.getTotalNanos();
    }

    FetchContext getContext() {
        return context;
    }

    boolean isClosed() {
        return closed;
    }

    void deliverResult(int requestId, FetchResult result) {
        listener.onResult(requestId, result);
    }

    /** Records that a fault has held up a request for the last {@code durationNanos}. */
    void recordFaultDelay(long durationNanos) {
        faultDelay.recordDelay(durationNanos, time.getNanos());
    }

    /** Merges the local fetcher's delay with the others'. Frequent calls date it accurately. */
    synchronized void recordLocalDelay() {
        long delayNanos = localSession.getFaultDelayNanos();
        if (delayNanos > recordedLocalDelayNanos) {
            recordFaultDelay(delayNanos - recordedLocalDelayNanos);
            recordedLocalDelayNanos = delayNanos;
        }
    }

    synchronized void requestLocally(OpenRequest request) {
        if (!closed) {
            localRequests.put(request.requestId(), request);
            LocalFetcher.requestDocument(localSession, request.requestId(), request.url(), request.urgent());
        }
    }

    /**
     * Registers a connection that must learn of this session's end; returns false if it has ended already. It runs under
     * the connection's lock, so it must not take this session's.
     */
    boolean addSender(RequestSender sender) {
        senders.add(sender);
        return !closed;
    }

    private void onLocalResult(int requestId, FetchResult result) {
        localRequests.remove(requestId);
        deliverResult(requestId, result);
    }

    private void onLocalReturn(int requestId) {
        router.retryRequest(localRequests.remove(requestId));
    }
}
