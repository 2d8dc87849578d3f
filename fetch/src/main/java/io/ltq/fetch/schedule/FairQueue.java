package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.SendAuthority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A pod's queued requests that do not yield to all others. See journal/permit-order.md.
 *
 * <p>Requests that serve many users have a lane of their own, which gets every second turn: a backlog of private requests
 * must not delay a document that everyone is waiting for. The others wait in one lane per user and importance.
 *
 * <p>The lanes of the least rank go first. Rank grows with the distance from the seeds and with the number of requests that a
 * lane has had, because less depends on one of forty documents than on one of four. Within a rank, a lane's requests have
 * turns one send interval apart, from their arrival. So users take turns, and yet a newcomer passes a short visit's requests
 * only in their first second, after which they can rely on their position. The turns of background requests count from
 * when they were due for promotion, so an older query keeps its position when its requests move to another owner.
 *
 * <p>A lane that has outgrown its base rank leaves every second of its turns to the lane with the least demand. Otherwise a few
 * long reads near their seeds would keep a single request waiting beyond its deadline.
 *
 * <p>A request that ended or changed lanes is dropped when it is next seen. Confined to the pod's event loop.
 */
final class FairQueue {
    // The base rank near the seeds is 0. A lane gains two ranks when its size doubles.
    private static final int NORMAL_RANK = 3;
    private static final int BACKGROUND_RANK = 4;

    /**
     * The size up to which a background lane has its base rank. A query ends with the last of its lanes, so serving its small
     * ones first gains nothing, and its largest would wait until the whole backlog is gone. See journal/failover-backlog.md.
     */
    private static final int BACKGROUND_LANE_SIZE = 3 * SendAuthority.POD_PERMIT_COUNT;

    private record LaneKey(String user, int baseRank) {}

    private static final class Lane {
        final ArrayDeque<PodRequest> requests = new ArrayDeque<>(4);
        final String user;
        final int baseRank;
        int totalCount;
        long nextTurnNanos = Long.MIN_VALUE;

        /** When the pod would have served its demand, if it had no other. */
        long completionNanos;

        Lane(LaneKey key) {
            user = key.user();
            baseRank = key.baseRank();
        }

        void recordDemand(long intervalNanos, long nowNanos) {
            totalCount++;
            completionNanos = Math.max(nowNanos, completionNanos) + intervalNanos;
        }

        void addRequest(PodRequest request, long dueNanos, long nowNanos) {
            long intervalNanos = request.pod.limiter.getSendIntervalNanos();
            recordDemand(intervalNanos, nowNanos);
            request.turnNanos = Math.max(dueNanos, nextTurnNanos);
            nextTurnNanos = request.turnNanos + intervalNanos;
            requests.add(request);
        }

        /** A foreground lane has its base rank while it fits into one second of the limit. */
        int getRank() {
            int baseSize = baseRank == BACKGROUND_RANK ? BACKGROUND_LANE_SIZE : SendAuthority.POD_PERMIT_COUNT;
            return baseRank + 2 * (Integer.SIZE - Integer.numberOfLeadingZeros((totalCount - 1) / baseSize));
        }

        boolean exceedsBaseRank() {
            return getRank() > baseRank;
        }

        boolean isEmpty() {
            while (!requests.isEmpty() && hasLeftLane(requests.element())) {
                requests.remove();
            }
            return requests.isEmpty();
        }
    }

    private record Entry(Lane lane, PodRequest request) {}

    private static final Comparator<Entry> RANK_ORDER =
            comparingInt((Entry entry) -> entry.lane().getRank()).thenComparingLong(entry -> entry.request().turnNanos);

    private static final Comparator<Entry> DEMAND_ORDER =
            comparingInt((Entry entry) -> entry.lane().totalCount).thenComparing(RANK_ORDER);

    /** A lane is retained after its completion, even without requests. */
    private final Map<LaneKey, Lane> lanesByKey = new HashMap<>(2);

    /** The lanes that may have requests. */
    private final Set<Lane> lanes = new LinkedHashSet<>(2);

    private final ArrayDeque<PodRequest> sharedLane = new ArrayDeque<>(1);
    private boolean sharedLaneHasTurn = true;
    private boolean leastDemandHasTurn;

    /** Adds a new request, or moves a queued one that has become shared. Its turn is not before {@code dueNanos}. */
    void addRequest(PodRequest request, long dueNanos, long nowNanos) {
        if (request.shared) {
            sharedLane.add(request);
            return;
        }
        Lane lane = getOrCreateLane(request.user, request.priority);
        lane.addRequest(request, dueNanos, nowNanos);
        lanes.add(lane);
    }

    /** Counts a waiter of a shared request toward its lane, to which it returns if the response cannot be shared. */
    void recordSharedWaiter(Pod pod, Waiter waiter, long nowNanos) {
        if (hasUserRequests()) {
            getOrCreateLane(waiter.requester.context.user(), waiter.priority)
                    .recordDemand(pod.limiter.getSendIntervalNanos(), nowNanos);
        }
    }

    boolean isEmpty() {
        return peekShared() == null && !hasUserRequests();
    }

    boolean hasSharedRequests() {
        return peekShared() != null;
    }

    /** Returns an upper bound, which is exact after {@link #listRequests}. */
    int countUsers() {
        return (int) lanes.stream().map(lane -> lane.user).distinct().count();
    }

    /** Returns the number of users whose lanes are retained. */
    int countRecentUsers() {
        return (int) lanesByKey.keySet().stream().map(LaneKey::user).distinct().count();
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
    PodRequest removeNext(long nowNanos) {
        forgetIdleLanes(nowNanos);
        boolean takeShared = !hasUserRequests() || sharedLaneHasTurn;
        if (takeShared && peekShared() != null) {
            sharedLaneHasTurn = false;
            return sharedLane.remove();
        }
        sharedLaneHasTurn = true;
        lanes.removeIf(Lane::isEmpty);
        Lane lane = findFirstLane(RANK_ORDER);
        if (lane.exceedsBaseRank()) {
            lane = leastDemandHasTurn ? findFirstLane(DEMAND_ORDER) : lane;
            leastDemandHasTurn = !leastDemandHasTurn;
        }
        return lane.requests.remove();
    }

    /** Returns the shared requests, then the others in the order in which they will be sent if no more arrive. */
    List<PodRequest> listRequests() {
        sharedLane.removeIf(request -> request.state != PodRequest.State.QUEUED);
        lanes.forEach(lane -> lane.requests.removeIf(FairQueue::hasLeftLane));
        lanes.removeIf(Lane::isEmpty);
        if (lanes.isEmpty()) {
            return new ArrayList<>(new LinkedHashSet<>(sharedLane));
        }
        List<Entry> entries = new ArrayList<>();
        lanes.forEach(lane -> lane.requests.forEach(request -> entries.add(new Entry(lane, request))));
        Iterator<Entry> byDemand = entries.stream().sorted(DEMAND_ORDER).iterator();
        Set<PodRequest> requests = new LinkedHashSet<>(sharedLane);
        boolean yields = leastDemandHasTurn;
        for (Entry entry : entries.stream().sorted(RANK_ORDER).toList()) {
            while (entry.lane().exceedsBaseRank() && !requests.contains(entry.request())) {
                Entry next = yields ? byDemand.next() : entry;
                if (requests.add(next.request())) {
                    yields = !yields;
                }
            }
            requests.add(entry.request());
        }
        return new ArrayList<>(requests);
    }

    private Lane findFirstLane(Comparator<Entry> order) {
        return Collections.min(lanes, comparing(lane -> new Entry(lane, lane.requests.element()), order));
    }

    /** A lane outlasts a query, so that a user who repeats a long read does not regain a newcomer's rank and starve the others. */
    private void forgetIdleLanes(long nowNanos) {
        lanesByKey.values().removeIf(lane -> lane.completionNanos + QUERY_LIFETIME_NANOS <= nowNanos && lane.isEmpty());
    }

    private Lane getOrCreateLane(String user, FetchPriority priority) {
        int baseRank = priority.isNearSeed() ? 0 : priority.isBackground() ? BACKGROUND_RANK : NORMAL_RANK;
        return lanesByKey.computeIfAbsent(new LaneKey(user, baseRank), Lane::new);
    }

    private @Nullable PodRequest peekShared() {
        while (!sharedLane.isEmpty() && sharedLane.element().state != PodRequest.State.QUEUED) {
            sharedLane.remove();
        }
        return sharedLane.peek();
    }

    private boolean hasUserRequests() {
        for (Iterator<Lane> iterator = lanes.iterator(); iterator.hasNext(); iterator.remove()) {
            if (!iterator.next().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLeftLane(PodRequest request) {
        return request.shared || request.state != PodRequest.State.QUEUED;
    }
}
