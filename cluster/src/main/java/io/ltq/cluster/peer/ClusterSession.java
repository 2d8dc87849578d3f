package io.ltq.cluster.peer;

import io.ltq.api.PodCredential;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One query's requests to all owners. Thread-safe, because any event loop may route a request again. */
final class ClusterSession implements FetchSession {
    private static final AtomicLong NEXT_ID = new AtomicLong();

    /** A slow network removes no member, so it can last indefinitely and must not suspend deadlines without bound. */
    private static final long MAX_NETWORK_DELAY_NANOS = Duration.ofSeconds(60).toNanos();

    private final long id = NEXT_ID.getAndIncrement();
    private final FetchListener listener;
    private final RequestRouter router;
    private final TimeSource time;
    private final FaultDelay faultDelay = new FaultDelay();
    private final AtomicLong networkDelayNanos = new AtomicLong();
    private final RequestTable openRequests = new RequestTable();
    private final Queue<RequestSender> senders = new ConcurrentLinkedQueue<>();

    /** Used only by the query's thread. */
    private final List<OpenRequest> unroutedRequests = new ArrayList<>();

    private volatile FetchContext context;
    private volatile boolean closed;
    private volatile boolean poolDelayed;
    private volatile long extensionNanos;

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
        this.localSession = localFetcher.openSession(context, this::onLocalResult, this::retryRequest);
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        unroutedRequests.add(new OpenRequest(this, requestId, url, priority, openRequests.allocateSlot()));
    }

    @Override
    public void flushRequests() {
        router.routeRequests(this, unroutedRequests);
        unroutedRequests.clear();
    }

    @Override
    public long getFaultDelayNanos() {
        recordLocalDelay();
        return faultDelay.getTotalNanos();
    }

    @Override
    public boolean hasPoolDelay() {
        return poolDelayed;
    }

    @Override
    public synchronized void updateDeadline(long deadlineNanos) {
        extensionNanos = deadlineNanos - context.deadlineNanos();
        localSession.updateDeadline(deadlineNanos);
        senders.forEach(sender -> sender.updateDeadline(this, deadlineNanos));
    }

    @Override
    public synchronized void updateCredential(PodCredential credential) {
        context = context.withCredential(credential);
        localSession.updateCredential(credential);
        senders.forEach(sender -> sender.updateCredential(this, credential));
    }

    @Override
    public synchronized void close() {
        closed = true;
        router.removeSession(this);
        localSession.close();
        senders.forEach(sender -> sender.closeSession(this));
        openRequests.streamRequests().forEach(request -> removeRequest(request.slot));
    }

    long getId() {
        return id;
    }

    /** Returns the extension of the deadline, including fault delay that the query has not yet seen. */
    long getExtensionNanos() {
        return Math.max(extensionNanos, faultDelay.getTotalNanos());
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

    /** Records a fault delay for a silent or slow peer connection, unless such delays have reached their limit. */
    void recordNetworkDelay(long durationNanos) {
        if (networkDelayNanos.get() < MAX_NETWORK_DELAY_NANOS) {
            networkDelayNanos.addAndGet(faultDelay.recordDelay(durationNanos, time.getNanos()));
        }
    }

    void markPoolDelayed() {
        poolDelayed = true;
    }

    /** Merges the local fetcher's delay with the others'. Frequent calls date it accurately. */
    synchronized void recordLocalDelay() {
        long delayNanos = localSession.getFaultDelayNanos();
        if (delayNanos > recordedLocalDelayNanos) {
            recordFaultDelay(delayNanos - recordedLocalDelayNanos);
            recordedLocalDelayNanos = delayNanos;
            if (localSession.hasPoolDelay()) {
                markPoolDelayed();
            }
        }
    }

    synchronized void requestLocally(List<OpenRequest> requests) {
        if (!closed) {
            for (OpenRequest request : requests) {
                openRequests.addRequest(request, null, 0);
                localSession.requestDocument(request.slot, request.url, request.priority);
            }
            localSession.flushRequests();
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

    boolean hasSender(RequestSender sender) {
        return senders.contains(sender);
    }

    /** Records that {@code sender} holds {@code request}. The caller has reserved capacity, which removal releases. */
    void addRequest(OpenRequest request, RequestSender sender, long sentNanos) {
        openRequests.addRequest(request, sender, sentNanos);
        if (closed) {
            // close() may have passed this slot already.
            removeRequest(request.slot);
        }
    }

    /** Takes the request in {@code slot} from its holder. Returns null if {@link #close} has done so. */
    @Nullable
    OpenRequest removeRequest(int slot) {
        OpenRequest request = openRequests.removeRequest(slot);
        if (request != null && request.sender != null) {
            request.sender.releaseCapacity();
        }
        return request;
    }

    void prefetchRequest(int slot, Prefetcher prefetcher) {
        openRequests.prefetchRequest(slot, prefetcher);
    }

    Stream<OpenRequest> streamRequests(RequestSender sender) {
        return openRequests.streamRequests().filter(request -> sender.equals(request.sender));
    }

    /** Takes the request in {@code slot} from its holder, which has no result for it, and routes it again. */
    void retryRequest(int slot) {
        OpenRequest request = removeRequest(slot);
        if (request != null) {
            router.retryRequest(request);
        }
    }

    private void onLocalResult(int slot, FetchResult result) {
        OpenRequest request = removeRequest(slot);
        if (request != null) {
            deliverResult(request.requestId, result);
        }
    }
}
