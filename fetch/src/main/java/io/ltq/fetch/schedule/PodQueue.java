package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a pod's permits. Background requests come last, those of the oldest query first, until
 * they are promoted to the {@link FairQueue} of all others. A request that ended or was promoted is dropped when it is
 * next seen.
 */
final class PodQueue {
    private static final Comparator<PodRequest> PROMOTION_ORDER =
            Comparator.comparingLong(request -> request.promotionNanos);

    private final Queue<PodRequest> background = new PriorityQueue<>(PROMOTION_ORDER);

    /** Created on first use, because most queues hold only background requests. */
    private @Nullable FairQueue foreground;

    void addRequest(PodRequest request) {
        if (request.background) {
            background.add(request);
            return;
        }
        if (foreground == null) {
            foreground = new FairQueue();
        }
        foreground.addRequest(request);
    }

    /** Records that the queued {@code request} serves several users. */
    void shareRequest(PodRequest request) {
        request.shared = true;
        if (!request.background) {
            addRequest(request);
        }
    }

    void promoteRequest(PodRequest request) {
        request.background = false;
        addRequest(request);
    }

    /** Promotes the background requests that are due, and returns when the next one is. */
    long promoteDueRequests(long nowNanos) {
        for (PodRequest request = peekBackground(); request != null; request = peekBackground()) {
            if (request.promotionNanos > nowNanos) {
                return request.promotionNanos;
            }
            promoteRequest(request);
        }
        return Long.MAX_VALUE;
    }

    boolean isEmpty() {
        return !hasForegroundRequests() && peekBackground() == null;
    }

    boolean hasForegroundRequests() {
        return foreground != null && !foreground.isEmpty();
    }

    /** Returns an upper bound on the users with foreground requests, which is exact after {@link #listRequests}. */
    int getUserCount() {
        return foreground == null ? 0 : foreground.getUserCount();
    }

    /** Returns an upper bound on the number of requests. */
    int estimateLength() {
        return background.size() + (foreground == null ? 0 : foreground.estimateLength());
    }

    boolean isNextPaced() {
        if (hasForegroundRequests()) {
            return requireNonNull(foreground).isNextPaced();
        }
        PodRequest next = peekBackground();
        return next != null && next.paced;
    }

    /** Returns how many paced requests are sent together with, and including, the next one. */
    int releasePacedRequests() {
        return hasForegroundRequests() ? requireNonNull(foreground).releasePacedRequests() : 1;
    }

    /** Removes the request whose turn it is. Requires that {@link #isEmpty} has just returned false. */
    PodRequest removeNext() {
        return hasForegroundRequests() ? requireNonNull(foreground).removeNext() : background.remove();
    }

    /** Returns the requests in about the order in which they will be sent if no others arrive. */
    List<PodRequest> listRequests() {
        List<PodRequest> requests = foreground == null ? new ArrayList<>() : foreground.listRequests();
        background.removeIf(PodQueue::hasLeftBackground);
        requests.addAll(background);
        return requests;
    }

    private @Nullable PodRequest peekBackground() {
        while (!background.isEmpty() && hasLeftBackground(background.element())) {
            background.remove();
        }
        return background.peek();
    }

    private static boolean hasLeftBackground(PodRequest request) {
        return !request.background || request.state != PodRequest.State.QUEUED;
    }
}
