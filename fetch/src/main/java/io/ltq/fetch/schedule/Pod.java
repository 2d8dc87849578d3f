package io.ltq.fetch.schedule;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One pod, from its first request until its permits are free again. Each component has one writer, which its comment
 * names; those that most pods never need are null. Times are on the {@link RunningClock}. Confined to the pod's event loop.
 */
final class Pod {
    private static final int INITIAL_BUCKET_COUNT = 8;
    private static final int HASH_SEED = ThreadLocalRandom.current().nextInt();

    final String key;
    final PermitLimiter limiter;

    /** Written by {@link RequestDispatcher}; present only while requests wait for permits. */
    @Nullable
    PodQueue queue;

    /** Written by {@link PodQueue}, which it outlives, so that users keep their ranks between two backlogs. */
    @Nullable
    FairQueue fairQueue;

    /** Written by {@link PauseKeeper}; present while the pod refuses requests. */
    @Nullable
    PodPauses pauses;

    /** Written by {@link StragglerMonitor}; present from a timeout or refusal until the next response. */
    @Nullable
    PodSilence silence;

    /** Written by {@link StorageDiscovery}; present while this stands for an origin's URLs of unknown storage root. */
    @Nullable
    UndiscoveredOrigin undiscovered;

    /** Written by {@link PodTable}: the location of the latest waiter. */
    PodLocation location;

    // Written by DemandMeter.
    int demandSecond;
    int demandCount;
    boolean hot;

    // Written by BackgroundPacer.
    long nextBackgroundNanos;
    long lastRequesterId;
    boolean hasSeveralRequesters;

    /** Written by {@link TimingWheel}; a past tick if the pod is not scheduled. */
    long dueTick = -1;

    /** Written by {@link WriteGate}: whether a request is between its authority check and the end of its socket write. */
    boolean writeInProgress;

    /** Written by {@link RequestCoalescer}: until when queries are assumed to compete for the public documents. */
    long contendedUntilNanos;

    /** Written by {@link RequestDispatcher}: the earliest time for the next request that is {@link PodRequest#paced}. */
    long nextPacedNanos;

    // Written by StragglerMonitor.
    /** 0 before the first response. */
    long lastResponseNanos;

    /** The time before which no open exchange needs a check; reset with the last of them. */
    long nextCheckNanos = Long.MAX_VALUE;

    /** The open requests, chained by their URL's hash. One table for all pods would cost a cache miss per access. */
    private @Nullable PodRequest[] buckets = new PodRequest[INITIAL_BUCKET_COUNT];

    private int requestCount;

    /** The head of the list of the exchanges that were sent and have not ended. */
    private @Nullable PodExchange firstExchange;

    Pod(String key, PodLocation location, PermitLimiter limiter) {
        this.key = key;
        this.location = location;
        this.limiter = limiter;
    }

    /** Returns whether dropping this state loses nothing that the limit or a waiter depends on. */
    boolean isUnused(long nowNanos) {
        return queue == null
                && pauses == null
                && firstExchange == null
                && !writeInProgress
                && limiter.isUnused(nowNanos);
    }

    /** Returns whether requests wait for permits, and not merely for the pacing of background requests. */
    boolean hasBacklog() {
        return queue != null && (queue.faultDelayed || queue.hasForegroundRequests());
    }

    /** Returns an open request for {@code url}; {@link #findNextRequest} gives the others. */
    @Nullable
    PodRequest findFirstRequest(DocumentUrl url) {
        int urlHash = computeHash(url);
        return findInChain(buckets[getBucketIndex(urlHash)], url, urlHash);
    }

    @Nullable
    PodRequest findNextRequest(PodRequest request) {
        return findInChain(request.nextInBucket, request.url, request.urlHash);
    }

    void addRequest(PodRequest request) {
        if (++requestCount > buckets.length) {
            @Nullable PodRequest[] previousBuckets = buckets;
            buckets = new PodRequest[4 * previousBuckets.length];
            for (PodRequest first : previousBuckets) {
                for (PodRequest moved = first, next; moved != null; moved = next) {
                    next = moved.nextInBucket;
                    linkRequest(moved);
                }
            }
        }
        linkRequest(request);
    }

    /** Removes {@code request} if it was added. */
    void removeRequest(PodRequest request) {
        int index = getBucketIndex(request.urlHash);
        PodRequest previous = null;
        for (PodRequest other = buckets[index]; other != null; other = other.nextInBucket) {
            if (other.equals(request)) {
                if (previous == null) {
                    buckets[index] = request.nextInBucket;
                } else {
                    previous.nextInBucket = request.nextInBucket;
                }
                request.nextInBucket = null;
                requestCount--;
                return;
            }
            previous = other;
        }
    }

    void addExchange(PodExchange exchange) {
        exchange.nextOpen = firstExchange;
        if (firstExchange != null) {
            firstExchange.previousOpen = exchange;
        }
        firstExchange = exchange;
    }

    void removeExchange(PodExchange exchange) {
        PodExchange previous = exchange.previousOpen;
        PodExchange next = exchange.nextOpen;
        if (previous != null) {
            previous.nextOpen = next;
        } else if (exchange.equals(firstExchange)) {
            firstExchange = next;
        }
        if (next != null) {
            next.previousOpen = previous;
        }
        exchange.previousOpen = null;
        exchange.nextOpen = null;
        if (firstExchange == null) {
            nextCheckNanos = Long.MAX_VALUE;
        }
    }

    boolean hasExchanges() {
        return firstExchange != null;
    }

    /** Returns a copy of the list of open exchanges, because ending one can reset a connection and so end others. */
    List<PodExchange> listExchanges() {
        List<PodExchange> exchanges = new ArrayList<>();
        for (PodExchange exchange = firstExchange; exchange != null; exchange = exchange.nextOpen) {
            exchanges.add(exchange);
        }
        return exchanges;
    }

    /** Returns a copy of the queue, in about the order of service. */
    List<PodRequest> listQueuedRequests() {
        return queue == null ? List.of() : queue.listRequests();
    }

    void prefetchState(Prefetcher prefetcher) {
        prefetcher.consumeValue(buckets.length + (int) lastResponseNanos + location.shard());
        limiter.prefetchState(prefetcher);
    }

    /** The author of links can choose any number of URLs with one {@code hashCode}, which only a small table tolerates. */
    private int computeHash(DocumentUrl url) {
        if (buckets.length == INITIAL_BUCKET_COUNT) {
            return url.text().hashCode();
        }
        int hash = HASH_SEED;
        for (int index = url.pathStart(); index < url.text().length(); index++) {
            hash = HashCommon.mix(hash ^ url.text().charAt(index));
        }
        return hash;
    }

    private void linkRequest(PodRequest request) {
        request.urlHash = computeHash(request.url);
        int index = getBucketIndex(request.urlHash);
        request.nextInBucket = buckets[index];
        buckets[index] = request;
    }

    private int getBucketIndex(int urlHash) {
        return HashCommon.mix(urlHash) & (buckets.length - 1);
    }

    private static @Nullable PodRequest findInChain(@Nullable PodRequest first, DocumentUrl url, int urlHash) {
        PodRequest request = first;
        while (request != null && (request.urlHash != urlHash || !request.url.equals(url))) {
            request = request.nextInBucket;
        }
        return request;
    }
}
