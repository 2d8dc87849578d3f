package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.pod.DocumentUrl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of one pod, which exists from its first request until its permits are free again. Times are on the
 * {@link RunningClock}. Confined to the pod's event loop.
 */
final class Pod {
    private static final int TYPICAL_REQUEST_COUNT = 4;

    final String key;
    final PermitLimiter limiter;
    /** The exchanges that were sent and have not ended. */
    final List<PodExchange> openExchanges = new ArrayList<>(TYPICAL_REQUEST_COUNT);

    /**
     * The head of each URL's list of open requests; present only while there is one. It is allocated next to the
     * requests, whereas one table for all pods costs a cache miss and a dirty card per access.
     */
    private @Nullable Map<String, PodRequest> requestsByUrl;

    int shard;
    /** Present only while requests wait for permits. */
    @Nullable
    PodQueue queue;
    /** Present while this stands for an origin's URLs of unknown storage root. */
    @Nullable
    UndiscoveredOrigin undiscovered;

    /** The tick of the timing wheel at which the pod is due; a past tick if it is not scheduled. */
    long dueTick = -1;
    /** Whether a request is between its authority check and the end of its socket write. */
    boolean writeInProgress;
    /** Whether the queue waits for authority rather than for the pod limit. */
    boolean faultDelayed;

    /** Until when the pod asked for no requests, with the status {@link #pauseStatus}. */
    long pausedUntilNanos;

    int pauseStatus;

    /** Until when queries are assumed to compete for the pod's public documents. */
    long contendedUntilNanos;

    /** Makes a busy pod's documents be looked up in the cache even if the URL history has forgotten them. */
    boolean hasStoredResponse;

    /** Until when background requests get no permit; see {@link PermitReserve}. */
    long reservedUntilNanos;

    /** The last session that asked for this pod, or 0. A reference would retain its query for as long as a pause lasts. */
    private long lastRequesterId;

    private boolean hasSeveralRequesters;

    long lastSendNanos;
    long nextPacedNanos;
    long meanResponseNanos = MILLISECONDS.toNanos(100);

    /** The mean time from the write of an answered request until its arrival was known. */
    private long meanArrivalNanos = meanResponseNanos;

    long lastResponseNanos;

    /** The number of requests that were sent after the last response and timed out or were refused. */
    int silentTimeoutCount;
    /** Until when a waiter without a permit is skipped if its fetch timeout is at most {@link #silenceNanos}. */
    long unavailableUntilNanos;

    long silenceNanos;
    /** The same bound on the monotonic clock, which ends the skipping early if this process stalls. */
    long evidenceExpiryNanos;

    long nextSheddingNanos;
    /** Grows with each review of the queue that sheds, and shrinks with each that does not. */
    int overloadLevel;

    long demandWindow;
    int demandCount;
    /** Whether it is a candidate for the hottest pods. */
    boolean hot;

    Pod(String key, int maxInTransitCount) {
        this.key = key;
        limiter = new PermitLimiter(maxInTransitCount);
    }

    /** Returns whether dropping this state loses nothing that the limit or a waiter depends on. */
    boolean isUnused(long nowNanos) {
        return queue == null
                && openExchanges.isEmpty()
                && !writeInProgress
                && nowNanos >= pausedUntilNanos
                && limiter.isUnused(nowNanos);
    }

    @Nullable
    PodRequest findFirstRequest(DocumentUrl url) {
        return requestsByUrl == null ? null : requestsByUrl.get(url.getCacheKey());
    }

    void addRequest(PodRequest request) {
        if (requestsByUrl == null) {
            requestsByUrl = new HashMap<>(TYPICAL_REQUEST_COUNT);
        }
        request.nextForUrl = requestsByUrl.put(request.url.getCacheKey(), request);
    }

    /** Removes {@code request} if it was added, and returns the first of the other open requests for its URL. */
    @Nullable
    PodRequest removeRequest(PodRequest request) {
        if (requestsByUrl == null) {
            return null;
        }
        PodRequest first = requestsByUrl.remove(request.url.getCacheKey());
        if (request.equals(first)) {
            first = request.nextForUrl;
        }
        for (PodRequest other = first; other != null; other = other.nextForUrl) {
            if (request.equals(other.nextForUrl)) {
                other.nextForUrl = request.nextForUrl;
            }
        }
        if (first != null) {
            requestsByUrl.put(request.url.getCacheKey(), first);
        } else if (requestsByUrl.isEmpty()) {
            requestsByUrl = null;
        }
        request.nextForUrl = null;
        return first;
    }

    void prefetchState(Prefetcher prefetcher) {
        prefetcher.consumeValue(shard + openExchanges.size() + (requestsByUrl == null ? 0 : requestsByUrl.size()));
        limiter.prefetchState(prefetcher);
    }

    void recordRequester(Requester requester) {
        hasSeveralRequesters |= lastRequesterId != 0 && lastRequesterId != requester.id;
        lastRequesterId = requester.id;
    }

    boolean hasSeveralRequesters() {
        return hasSeveralRequesters;
    }

    boolean hasQueuedRequests() {
        return queue != null && !queue.isEmpty();
    }

    /** Returns the mean time between requests when all of {@code permitCount} permits are in constant use. */
    long getSendIntervalNanos(int permitCount) {
        return (PermitLimiter.RELEASE_DELAY_NANOS + meanArrivalNanos) / permitCount;
    }

    /** For {@code durationNanos}, skips the queued waiters whose fetch timeout is at most {@code observedSilenceNanos}. */
    void markUnavailable(long observedSilenceNanos, long durationNanos, RunningClock clock) {
        silenceNanos = observedSilenceNanos;
        unavailableUntilNanos = clock.getNanos() + durationNanos;
        evidenceExpiryNanos = clock.getMonotonicNanos() + durationNanos;
    }

    /** Returns a positive time only while the pod is marked unavailable. */
    long getRemainingUnavailableNanos(RunningClock clock) {
        return Math.min(unavailableUntilNanos - clock.getNanos(), evidenceExpiryNanos - clock.getMonotonicNanos());
    }

    void recordResponse(long responseTimeNanos, long arrivalTimeNanos, long nowNanos) {
        meanArrivalNanos += (arrivalTimeNanos - meanArrivalNanos) / 8;
        meanResponseNanos += (responseTimeNanos - meanResponseNanos) / 8;
        lastResponseNanos = nowNanos;
        silentTimeoutCount = 0;
        unavailableUntilNanos = 0;
    }
}
