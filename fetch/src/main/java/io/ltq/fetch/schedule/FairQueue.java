package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a pod's permits. Each user has a FIFO lane, and the lanes take turns. Requests that serve
 * many users have a lane of their own, which gets every second turn: a backlog of private requests must not delay a
 * document that everyone is waiting for.
 * Background requests come last, those of the oldest query first, until they are promoted to one of the other lanes. A
 * request that ended or changed lanes is dropped when it is next seen.
 */
final class FairQueue {
    private static final Comparator<PodRequest> PROMOTION_ORDER =
            Comparator.comparingLong(request -> request.promotionNanos);

    private final Object2ObjectLinkedOpenHashMap<String, ArrayDeque<PodRequest>> userLanes =
            new Object2ObjectLinkedOpenHashMap<>(2);
    private final ArrayDeque<PodRequest> sharedLane = new ArrayDeque<>(1);
    private final Queue<PodRequest> backgroundLane = new PriorityQueue<>(4, PROMOTION_ORDER);
    private boolean sharedLaneHasTurn = true;

    void addRequest(PodRequest request) {
        if (request.background) {
            backgroundLane.add(request);
        } else if (request.shared) {
            sharedLane.add(request);
        } else {
            userLanes.computeIfAbsent(request.user, user -> new ArrayDeque<>(4)).add(request);
        }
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
        return peekShared() != null || hasUserRequests();
    }

    /** Returns an upper bound, which is exact after {@link #listRequests}. */
    int getUserCount() {
        return userLanes.size();
    }

    /** Returns an upper bound on the number of requests. */
    int estimateLength() {
        return sharedLane.size()
                + backgroundLane.size()
                + userLanes.values().stream().mapToInt(ArrayDeque::size).sum();
    }

    /** Returns whether the next request is one to pace. With user requests queued, a permit left free would be lost. */
    boolean isNextPaced() {
        PodRequest next = hasForegroundRequests() ? peekShared() : peekBackground();
        return next != null && next.paced && !hasUserRequests();
    }

    /**
     * Ends the pacing of all shared requests and returns their number, at least 1. A query needs the last of a pod's
     * documents, so it waits less if they are fetched together than in turn.
     */
    int releasePacedRequests() {
        int releasedCount = 0;
        for (PodRequest request : sharedLane) {
            releasedCount += request.paced && request.state == PodRequest.State.QUEUED ? 1 : 0;
            request.paced = false;
        }
        return Math.max(1, releasedCount);
    }

    /** Removes the request whose turn it is. Requires that {@link #isEmpty} has just returned false. */
    PodRequest removeNext() {
        if (!hasForegroundRequests()) {
            return backgroundLane.remove();
        }
        boolean takeShared = !hasUserRequests() || sharedLaneHasTurn;
        if (takeShared && peekShared() != null) {
            sharedLaneHasTurn = false;
            return sharedLane.remove();
        }
        sharedLaneHasTurn = true;
        return userLanes.getAndMoveToLast(userLanes.firstKey()).remove();
    }

    /** Returns the requests in about the order in which they will be sent if no others arrive. */
    List<PodRequest> listRequests() {
        sharedLane.removeIf(request -> request.state != PodRequest.State.QUEUED);
        userLanes.values().forEach(lane -> lane.removeIf(FairQueue::hasLeftUserLane));
        userLanes.values().removeIf(ArrayDeque::isEmpty);
        List<PodRequest> requests = new ArrayList<>(sharedLane);
        ArrayDeque<Iterator<PodRequest>> turns = new ArrayDeque<>();
        userLanes.values().forEach(lane -> turns.add(lane.iterator()));
        while (!turns.isEmpty()) {
            Iterator<PodRequest> lane = turns.remove();
            requests.add(lane.next());
            if (lane.hasNext()) {
                turns.add(lane);
            }
        }
        backgroundLane.removeIf(FairQueue::hasLeftBackgroundLane);
        requests.addAll(backgroundLane);
        return requests;
    }

    private @Nullable PodRequest peekShared() {
        while (!sharedLane.isEmpty() && sharedLane.element().state != PodRequest.State.QUEUED) {
            sharedLane.remove();
        }
        return sharedLane.peek();
    }

    private @Nullable PodRequest peekBackground() {
        while (!backgroundLane.isEmpty() && hasLeftBackgroundLane(backgroundLane.element())) {
            backgroundLane.remove();
        }
        return backgroundLane.peek();
    }

    private boolean hasUserRequests() {
        while (!userLanes.isEmpty()) {
            ArrayDeque<PodRequest> lane = requireNonNull(userLanes.get(userLanes.firstKey()));
            if (lane.isEmpty()) {
                userLanes.removeFirst();
            } else if (hasLeftUserLane(lane.element())) {
                lane.remove();
            } else {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLeftBackgroundLane(PodRequest request) {
        return !request.background || request.state != PodRequest.State.QUEUED;
    }

    private static boolean hasLeftUserLane(PodRequest request) {
        return request.shared || request.state != PodRequest.State.QUEUED;
    }
}
