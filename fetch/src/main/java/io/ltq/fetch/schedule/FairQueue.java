package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pod's queued foreground requests. Each user has a FIFO lane, and the lanes take turns. Requests that serve
 * many users have a lane of their own, which gets every second turn: a backlog of private requests must not delay a
 * document that everyone is waiting for. A request that ended or changed lanes is dropped when it is next seen.
 */
final class FairQueue {
    private final Object2ObjectLinkedOpenHashMap<String, ArrayDeque<PodRequest>> userLanes =
            new Object2ObjectLinkedOpenHashMap<>(2);
    private final ArrayDeque<PodRequest> sharedLane = new ArrayDeque<>(1);
    private boolean sharedLaneHasTurn = true;

    /** Adds a new request, or moves a queued one that has become shared. */
    void addRequest(PodRequest request) {
        if (request.shared) {
            sharedLane.add(request);
        } else {
            userLanes.computeIfAbsent(request.user, user -> new ArrayDeque<>(4)).add(request);
        }
    }

    boolean isEmpty() {
        return peekShared() == null && !hasUserRequests();
    }

    /** Returns an upper bound, which is exact after {@link #listRequests}. */
    int getUserCount() {
        return userLanes.size();
    }

    /** Returns an upper bound on the number of requests. */
    int estimateLength() {
        return sharedLane.size()
                + userLanes.values().stream().mapToInt(ArrayDeque::size).sum();
    }

    /** Returns whether the next request is one to pace. With user requests queued, a permit left free would be lost. */
    boolean isNextPaced() {
        PodRequest next = peekShared();
        return next != null && next.paced && !hasUserRequests();
    }

    /**
     * Ends the pacing of all queued requests and returns their number. A query needs the last of a pod's documents, so
     * it waits less if they are fetched together than in turn.
     */
    int releasePacedRequests() {
        int releasedCount = 0;
        for (PodRequest request : sharedLane) {
            releasedCount += request.paced && request.state == PodRequest.State.QUEUED ? 1 : 0;
            request.paced = false;
        }
        return releasedCount;
    }

    /** Removes the request whose turn it is from this non-empty queue. */
    PodRequest removeNext() {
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
        return requests;
    }

    private @Nullable PodRequest peekShared() {
        while (!sharedLane.isEmpty() && sharedLane.element().state != PodRequest.State.QUEUED) {
            sharedLane.remove();
        }
        return sharedLane.peek();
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

    private static boolean hasLeftUserLane(PodRequest request) {
        return request.shared || request.state != PodRequest.State.QUEUED;
    }
}
