package io.ltq.fetch.schedule;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.ltq.fetch.SendAuthority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a pod's permits. Background requests come last, those of the oldest query first, until
 * they are promoted to the {@link FairQueue} of all others. A request that ended or was promoted is dropped when it is
 * next seen.
 *
 * <p>Requests to an issuer have a {@link FairQueue} of their own, which gets every second turn, and the first one after a gap. Those
 * to a listed issuer are its shared requests, so no user's requests can delay them by more than three turns.
 *
 * <p>Times are on the running clock. Confined to the pod's event loop.
 */
final class PodQueue {
    private static final Comparator<PodRequest> PROMOTION_ORDER = comparingLong(request -> request.promotionNanos);

    /** Written by {@link RequestDispatcher}: whether the queue waits for authority rather than for the pod limit. */
    boolean faultDelayed;

    /** Written by {@link RequestDispatcher}: whether a prefetch has been queued, whose turn may be later than any other request's. */
    boolean hasPrefetches;

    // Written by LoadShedder.
    long nextReviewNanos;
    int overloadLevel;

    private final Pod pod;

    /** The root of a {@link PromotionHeap}. */
    private @Nullable PodRequest background;

    /** The requests in {@link #background} that have neither ended nor been promoted. */
    private int backgroundCount;

    /** Created on first use, because most queues hold only background requests. */
    private @Nullable FairQueue foreground;

    private @Nullable FairQueue issuerQueue;

    /** Until when the next turn belongs to the documents. */
    private long documentTurnEndNanos;

    PodQueue(Pod pod) {
        this.pod = pod;
        foreground = pod.fairQueue;
    }

    /** Adds a request that yields to all others until {@code promotionNanos}. */
    void addBackgroundRequest(PodRequest request, long promotionNanos) {
        request.background = true;
        request.promotionNanos = promotionNanos;
        background = PromotionHeap.mergeHeaps(background, request);
        backgroundCount++;
    }

    /** Adds a new request, or moves a queued one that is promoted or has become shared. */
    void addForegroundRequest(PodRequest request, long nowNanos) {
        addForegroundRequest(request, nowNanos, nowNanos);
    }

    /** Adds a request that has been due since {@code dueNanos}, possibly at another owner. */
    void addForegroundRequest(PodRequest request, long dueNanos, long nowNanos) {
        uncountRequest(request);
        pod.foregroundCount++;
        request.foreground = true;
        if (request.isForIssuer()) {
            issuerQueue = issuerQueue == null ? new FairQueue() : issuerQueue;
            issuerQueue.addRequest(request, dueNanos, nowNanos);
            return;
        }
        if (foreground == null) {
            foreground = new FairQueue();
            request.pod.fairQueue = foreground;
        }
        foreground.addRequest(request, dueNanos, nowNanos);
    }

    /** Records that {@code waiter} waits for a shared request. */
    void recordSharedWaiter(Pod pod, Waiter waiter, long nowNanos) {
        if (foreground != null) {
            foreground.recordSharedWaiter(pod, waiter, nowNanos);
        }
    }

    /** Promotes the background requests that are due, and returns when the next one is. */
    long promoteDueRequests(long nowNanos) {
        for (PodRequest request = peekBackground(); request != null; request = peekBackground()) {
            if (request.promotionNanos > nowNanos) {
                return request.promotionNanos;
            }
            addForegroundRequest(request, request.promotionNanos, nowNanos);
        }
        return Long.MAX_VALUE;
    }

    boolean isEmpty() {
        return pod.foregroundCount + backgroundCount == 0;
    }

    boolean hasForegroundRequests() {
        return pod.foregroundCount > 0;
    }

    boolean hasIssuerRequests() {
        return issuerQueue != null && !issuerQueue.isEmpty();
    }

    boolean hasListedIssuerRequests() {
        return issuerQueue != null && issuerQueue.hasSharedRequests();
    }

    /** Returns an upper bound on the users with foreground requests, which is exact after {@link #listRequests}. */
    int countUsers() {
        return Math.max(
                foreground == null ? 0 : foreground.countUsers(), issuerQueue == null ? 0 : issuerQueue.countUsers());
    }

    int countRecentUsers() {
        return foreground == null ? 0 : foreground.countRecentUsers();
    }

    int getLength() {
        return pod.foregroundCount + backgroundCount;
    }

    /** Returns the request whose turn it is, if that is a background request. */
    @Nullable
    PodRequest findNextBackgroundRequest() {
        return hasForegroundRequests() ? null : peekBackground();
    }

    boolean isNextPaced() {
        if (hasForegroundRequests()) {
            return !hasIssuerRequests() && requireNonNull(foreground).isNextPaced();
        }
        PodRequest next = peekBackground();
        return next != null && next.paced;
    }

    /** Returns how many paced requests are sent together with, and including, the next one. */
    int releasePacedRequests() {
        return hasForegroundRequests() ? requireNonNull(foreground).releasePacedRequests() : 1;
    }

    /** Removes the request whose turn it is. Requires that {@link #isEmpty} has just returned false. */
    PodRequest removeNext(long nowNanos) {
        PodRequest request = selectNext(nowNanos);
        uncountRequest(request);
        return request;
    }

    /** Records that {@code request} has left its pod's queue, if it was in it. */
    static void uncountRequest(PodRequest request) {
        request.pod.foregroundCount -= request.foreground ? 1 : 0;
        request.foreground = false;
        if (request.background) {
            request.background = false;
            requireNonNull(request.pod.queue).backgroundCount--;
        }
    }

    private PodRequest selectNext(long nowNanos) {
        if (hasIssuerRequests() && (nowNanos >= documentTurnEndNanos || !hasForegroundDocuments())) {
            documentTurnEndNanos = nowNanos + SendAuthority.WINDOW_NANOS / 2;
            return requireNonNull(issuerQueue).removeNext(nowNanos);
        }
        documentTurnEndNanos = nowNanos;
        return hasForegroundDocuments()
                ? requireNonNull(foreground).removeNext(nowNanos)
                : requireNonNull(peekBackground());
    }

    /** Returns the requests in about the order in which they will be sent if no others arrive. */
    List<PodRequest> listRequests() {
        List<PodRequest> requests = foreground == null ? new ArrayList<>() : foreground.listRequests();
        List<PodRequest> yielding = PromotionHeap.listRequests(peekBackground());
        yielding.removeIf(request -> !request.background);
        yielding.sort(PROMOTION_ORDER);
        requests.addAll(yielding);
        return issuerQueue == null ? requests : interleaveRequests(issuerQueue.listRequests(), requests);
    }

    /** Returns the first background request, which may have left the queue. */
    @Nullable
    PodRequest peekBackgroundUnchecked() {
        return background;
    }

    private static List<PodRequest> interleaveRequests(List<PodRequest> first, List<PodRequest> second) {
        List<PodRequest> requests = new ArrayList<>();
        for (int index = 0; index < Math.max(first.size(), second.size()); index++) {
            if (index < first.size()) {
                requests.add(first.get(index));
            }
            if (index < second.size()) {
                requests.add(second.get(index));
            }
        }
        return requests;
    }

    private boolean hasForegroundDocuments() {
        return pod.foregroundCount > 0 && foreground != null && (issuerQueue == null || !foreground.isEmpty());
    }

    private @Nullable PodRequest peekBackground() {
        while (background != null && !background.background) {
            background = PromotionHeap.removeRoot(background);
        }
        return background;
    }
}
