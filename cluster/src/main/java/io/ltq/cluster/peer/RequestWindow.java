package io.ltq.cluster.peer;

import com.google.common.primitives.Longs;
import io.ltq.engine.spi.FetchPriority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Limits the open requests of one connection, so that a slow owner's backlog waits at the executors instead of filling
 * its heap. See journal/peer-transport.md.
 *
 * <p>A connection may always use an equal share of {@link #OWNER_CAPACITY}, and more while the owner's {@linkplain
 * #computeOccupancy occupancy} is below that. An owner therefore exceeds its limits by at most about one capacity.
 *
 * <p>Thread-safe, with {@link #admitRequests} and {@link #admitQueuedRequests} called on the connection's event loop.
 */
final class RequestWindow {
    /** The limit of an owner's backlog: about 2 s of its work at 400 homepages a second on 60 nodes. */
    static final int OWNER_CAPACITY = 100_000;

    /** Several times the size of an open request, so that such requests fill a small part of the heap. */
    private static final int HEAP_BYTES_PER_REQUEST = 4096;

    /** With more open requests, an owner's collection pauses approach the duration of its lease. */
    private static final int MAX_OPEN_COUNT = 1_000_000;

    /** Among equal priorities the oldest query goes first, because only the end of a query frees its memory. */
    private static final Comparator<QueuedRequest> QUEUE_ORDER = Comparator.comparing(QueuedRequest::priority)
            .thenComparingLong(request -> request.session().getId())
            .thenComparingInt(QueuedRequest::slot);

    record QueuedRequest(ClusterSession session, int slot, FetchPriority priority) {}

    private final AtomicInteger openCount = new AtomicInteger();
    private volatile int size;

    // Guarded by this.
    private final Queue<QueuedRequest> queue = new PriorityQueue<>(QUEUE_ORDER);
    private final Map<ClusterSession, Integer> queuedCountsBySession = new LinkedHashMap<>();
    private volatile int queuedCount;

    RequestWindow(int executorCount) {
        size = OWNER_CAPACITY / executorCount;
    }

    /**
     * Returns the used part of an owner's capacity. Its backlog counts in full. A request that waits for a hanging or
     * saturated pod must not hold up the others, so it counts only by its share of the memory for requests.
     */
    static long computeOccupancy(long backlogCount, long openCount, long heapBytes) {
        long maxOpenCount = Longs.constrainToRange(heapBytes / HEAP_BYTES_PER_REQUEST, OWNER_CAPACITY, MAX_OPEN_COUNT);
        return Math.max(backlogCount, openCount * OWNER_CAPACITY / maxOpenCount);
    }

    /** Adapts to an owner that reports {@code occupancy} to {@code executorCount} other nodes. */
    void updateSize(long occupancy, int executorCount) {
        long grownSize = openCount.get() + (OWNER_CAPACITY - occupancy) / executorCount;
        size = (int) Math.max(OWNER_CAPACITY / executorCount, grownSize);
    }

    /** Opens as many of the first {@code slots} as fit, returns their number and queues the others. */
    int admitRequests(ClusterSession session, int[] slots) {
        int admittedCount = queuedCount > 0 ? 0 : Math.min(slots.length, getFreeCount());
        openCount.addAndGet(admittedCount);
        for (int index = admittedCount; index < slots.length; index++) {
            queueRequest(new QueuedRequest(
                    session, slots[index], session.getRequests().getPriority(slots[index])));
        }
        return admittedCount;
    }

    boolean canAdmitQueuedRequests() {
        return queuedCount > 0 && getFreeCount() > 0;
    }

    /** Opens and returns the first queued requests that fit, at most {@code maxCount}. */
    synchronized List<QueuedRequest> admitQueuedRequests(int maxCount) {
        List<QueuedRequest> admitted = new ArrayList<>();
        for (int count = Math.min(maxCount, getFreeCount()); count > 0 && !queue.isEmpty(); count--) {
            admitted.add(removeFirstRequest());
        }
        openCount.addAndGet(admitted.size());
        return admitted;
    }

    /** Counts a request that is open at the owner already. */
    void openRequest() {
        openCount.incrementAndGet();
    }

    void closeRequest() {
        openCount.decrementAndGet();
    }

    /** Drops the queued requests of {@code session}. */
    synchronized void removeSession(ClusterSession session) {
        if (queuedCountsBySession.remove(session) != null) {
            queue.removeIf(request -> request.session().equals(session));
            queuedCount = queue.size();
        }
    }

    /** Removes and returns all queued requests. */
    synchronized List<QueuedRequest> drainQueue() {
        return Stream.generate(this::removeFirstRequest).limit(queue.size()).toList();
    }

    int getQueuedCount() {
        return queuedCount;
    }

    synchronized List<ClusterSession> listQueuedSessions() {
        return List.copyOf(queuedCountsBySession.keySet());
    }

    private int getFreeCount() {
        return Math.max(0, size - openCount.get());
    }

    private synchronized void queueRequest(QueuedRequest request) {
        queue.add(request);
        queuedCountsBySession.merge(request.session(), 1, Integer::sum);
        queuedCount = queue.size();
    }

    private QueuedRequest removeFirstRequest() {
        QueuedRequest request = queue.remove();
        queuedCountsBySession.computeIfPresent(request.session(), (session, count) -> count == 1 ? null : count - 1);
        queuedCount = queue.size();
        return request;
    }
}
