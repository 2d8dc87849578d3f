package io.ltq.engine.traversal.refresh;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.TimeSource;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time in which any request of a batch query has waited for its pod's permit, which extends the query's
 * deadline. Owners do not report it, but a document says when its request was sent. Thread-safe.
 */
final class YieldMeter {
    /** A shorter wait is the request's way to its owner. */
    private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The step by which an open request postpones the deadline. */
    private static final long EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final FetchContext context;
    private final TimeSource time;
    private final Int2LongLinkedOpenHashMap openedAtNanosById = new Int2LongLinkedOpenHashMap();
    private long waitedNanos;
    private long countedUntilNanos;
    private long reportedNanos;

    YieldMeter(FetchContext context, TimeSource time) {
        this.context = context;
        this.time = time;
        countedUntilNanos = context.acceptedAtNanos();
    }

    synchronized void openRequest(int requestId) {
        openedAtNanosById.putAndMoveToLast(requestId, time.getNanos());
    }

    synchronized void closeRequest(int requestId, FetchResult result) {
        if (!openedAtNanosById.containsKey(requestId)) {
            return;
        }
        long openedAtNanos = openedAtNanosById.remove(requestId);
        long sinceSentMillis = result instanceof FetchResult.Fetched fetched
                ? Math.max(0, time.getEpochMillis() - fetched.fetchedAtMillis())
                : context.fetchTimeoutMs();
        long sentAtNanos = time.getNanos() - TimeUnit.MILLISECONDS.toNanos(sinceSentMillis);
        if (sentAtNanos - openedAtNanos >= MIN_WAIT_NANOS && sentAtNanos - countedUntilNanos > 0) {
            waitedNanos += Math.min(sentAtNanos - openedAtNanos, sentAtNanos - countedUntilNanos);
            countedUntilNanos = sentAtNanos;
        }
    }

    /** Returns the total so far. A request that was opened in time may still be waiting, so the deadline awaits its result. */
    synchronized long getYieldedNanos() {
        reportedNanos = Math.max(reportedNanos, waitedNanos);
        long overdueNanos = time.getNanos() - context.deadlineNanos();
        if (overdueNanos >= 0
                && !openedAtNanosById.isEmpty()
                && openedAtNanosById.get(openedAtNanosById.firstIntKey()) - context.deadlineNanos() < waitedNanos) {
            reportedNanos = Math.max(reportedNanos, overdueNanos + EXTENSION_NANOS);
        }
        return reportedNanos;
    }
}
