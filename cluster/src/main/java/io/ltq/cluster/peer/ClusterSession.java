package io.ltq.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.PodCredential;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.IntervalUnion;
import io.ltq.engine.spi.LinkHint;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.BatchedListener;
import io.ltq.fetch.FetchTimes;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One query's requests to all owners. Thread-safe, because any event loop may route a request again. */
final class ClusterSession implements FetchSession {

    /** The holder id of the local fetcher. Those of connections are positive. */
    private static final int LOCAL_HOLDER = -1;

    private record NewRequest(
            int id,
            String url,
            int urlHash,
            FetchPriority priority,
            @Nullable LinkHint hint) {}

    private final long id;
    private final FetchListener listener;
    private final RequestRouter router;
    private final BatchDispatcher dispatcher;
    private final TimeSource time;
    private final IntervalUnion faultDelay = new IntervalUnion();
    private final AtomicLong networkDelayNanos = new AtomicLong();
    private final RequestTable requests = new RequestTable();
    private final FollowedLinks followedLinks = new FollowedLinks(this);
    private final DeferredRequests deferredRequests;
    private final Map<Integer, LinkHint> hintsBySlot = new ConcurrentHashMap<>();
    private final Map<Integer, RequestSender> sendersByHolderId = new ConcurrentHashMap<>();

    // Used only by the query's thread.
    private final List<NewRequest> newRequests = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private @Nullable LinkHint nextHint;

    private volatile FetchContext context;
    private volatile boolean closed;
    private volatile boolean poolDelayed;
    private volatile long extensionNanos;

    // Guarded by this.
    private final FetchSession localSession;
    private long recordedLocalDelayNanos;

    ClusterSession(
            long id,
            FetchContext context,
            FetchListener listener,
            RequestRouter router,
            BatchDispatcher dispatcher,
            LocalFetcher localFetcher,
            TimeSource time) {
        this.context = context;
        this.id = id;
        this.listener = listener;
        this.router = router;
        this.time = time;
        this.deferredRequests = new DeferredRequests(time);
        this.dispatcher = dispatcher;
        this.localSession = localFetcher.openSession(context, new LocalListener(), this::onLocalReturn);
    }

    @Override
    public void hintLinks(LinkHint hint) {
        nextHint = hint;
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        newRequests.add(new NewRequest(requestId, url, url.hashCode(), priority, nextHint));
        nextHint = null;
    }

    @Override
    public void flushRequests() {
        if (newRequests.isEmpty()) {
            return;
        }
        // A listener that gets a cached result may request more.
        NewRequest[] flushed = newRequests.toArray(NewRequest[]::new);
        newRequests.clear();
        HotDocumentCache hotDocuments = router.getHotDocuments();
        PredicateSet predicates = context.predicates();
        int sum = 0;
        for (NewRequest request : flushed) {
            sum += hotDocuments.loadSlot(request.urlHash(), predicates);
        }
        prefetcher.consumeValue(sum);
        RequestBatch batch = new RequestBatch(this, flushed.length);
        for (NewRequest request : flushed) {
            addRequest(request, batch);
        }
        dispatcher.dispatchBatch(batch);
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
        sendersByHolderId.values().forEach(sender -> sender.updateDeadline(this, deadlineNanos));
    }

    @Override
    public synchronized void updateCredential(PodCredential credential) {
        context = context.withCredential(credential);
        localSession.updateCredential(credential);
        sendersByHolderId.values().forEach(sender -> sender.updateCredential(this, credential));
    }

    @Override
    public synchronized void close() {
        closed = true;
        router.removeSession(this);
        localSession.close();
        sendersByHolderId.values().forEach(sender -> sender.closeSession(this));
        requests.streamHeldSlots().forEach(slot -> {
            RequestSender holder = sendersByHolderId.get(requests.getHolderId(slot));
            if (holder != null) {
                holder.releaseRequest(this, slot);
            }
        });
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

    RequestTable getRequests() {
        return requests;
    }

    FollowedLinks getFollowedLinks() {
        return followedLinks;
    }

    /** Returns the hint of the request in {@code slot}, once. */
    @Nullable
    LinkHint takeHint(int slot) {
        return hintsBySlot.remove(slot);
    }

    void deliverResult(int slot, FetchResult result) {
        listener.onResult(requests.getRequestId(slot), result);
    }

    /** Records that a fault has held up a request for the last {@code durationNanos}. */
    void recordFaultDelay(long durationNanos) {
        faultDelay.recordDelay(durationNanos, time.getNanos());
    }

    /**
     * Records the time for which {@code slot} was with a holder that gave no result. It is lost, because the next holder
     * queues the request and starts its timeout anew.
     */
    void recordLostHold(int slot) {
        recordFaultDelay(MILLISECONDS.toNanos(RequestTable.readClockMillis(time) - requests.getHeldSinceMillis(slot)));
    }

    /** Records that the holder of {@code slot} has returned it unsent. A background request's turn follows from its query's age. */
    void recordReturn(int slot) {
        if (requests.getPriority(slot) != FetchPriority.BACKGROUND) {
            recordLostHold(slot);
        }
    }

    /** Records a fault delay for a silent or slow peer connection, unless such delays have reached their limit. */
    void recordNetworkDelay(long durationNanos) {
        if (networkDelayNanos.get() < FetchTimes.MAX_EXTENSION_NANOS) {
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

    synchronized void requestLocally(IntList slots) {
        if (!closed) {
            int nowMillis = RequestTable.readClockMillis(time);
            slots.forEach(slot -> {
                requests.holdRequest(slot, LOCAL_HOLDER, nowMillis);
                localSession.requestEncodedUrl(slot, requests.copyUrl(slot), requests.getPriority(slot));
            });
            localSession.flushRequests();
        }
    }

    /**
     * Registers a connection that must learn of this session's end; returns false if it has ended already. It runs under
     * the connection's lock, so it must not take this session's.
     */
    boolean addSender(RequestSender sender) {
        sendersByHolderId.put(sender.getHolderId(), sender);
        return !closed;
    }

    boolean hasSender(RequestSender sender) {
        return sendersByHolderId.containsKey(sender.getHolderId());
    }

    /** Keeps a request that has no holder until {@link #routeDeferredRequests}. */
    void deferRequest(int slot) {
        deferredRequests.addRequest(slot);
    }

    void routeDeferredRequests() {
        DeferredRequests.Batch deferred = deferredRequests.takeRequests();
        if (deferred != null) {
            recordFaultDelay(deferred.waitNanos());
            RequestBatch retries = new RequestBatch(this, deferred.slots().size());
            deferred.slots()
                    .forEach(slot -> retries.addRequest(
                            slot, router.getShard(requests.copyUrl(slot)), requests.getPriority(slot)));
            dispatcher.dispatchBatch(retries);
        }
    }

    private void addRequest(NewRequest request, RequestBatch batch) {
        FetchResult cached = router.findHotDocument(request.url(), context);
        if (cached != null) {
            listener.onResult(request.id(), cached);
            return;
        }
        byte[] url = request.url().getBytes(UTF_8);
        int slot = requests.addRequest(request.id(), url, request.urlHash(), request.priority());
        if (!followedLinks.claimLink(request.url(), slot)) {
            if (request.hint() != null) {
                hintsBySlot.put(slot, request.hint());
            }
            batch.addRequest(slot, router.getShard(url), request.priority());
        }
    }

    private void onLocalReturn(int slot) {
        if (requests.releaseRequest(slot, LOCAL_HOLDER)) {
            recordReturn(slot);
            router.retryRequest(this, slot);
        }
    }

    private final class LocalListener implements BatchedListener {
        @Override
        public @Nullable EventExecutor getEventLoop() {
            return null;
        }

        @Override
        public int loadState(int slot) {
            return requests.loadSlot(slot);
        }

        @Override
        public void onResult(int slot, FetchResult result) {
            if (requests.releaseRequest(slot, LOCAL_HOLDER)) {
                deliverResult(slot, result);
            }
        }
    }
}
