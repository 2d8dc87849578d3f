package io.ltq.engine.traversal.loading;

import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchResult;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetch results to the query's thread: many producers, one consumer. The consumer swaps whole arrays with the
 * producers, because walking a linked queue that another core has written costs a dependent cache miss per element.
 */
final class ResultQueue implements FetchListener {
    private static final int INITIAL_CAPACITY = 16;

    /** Replaces a consumed result, so that its body can be collected. */
    private static final FetchResult CONSUMED = new FetchResult.Absent(0);

    // A monitor would be inflated by the first contention, and an inflated one costs a table lookup on every use.
    private final ReentrantLock lock = new ReentrantLock();
    private int[] producedIds = new int[INITIAL_CAPACITY];
    private FetchResult[] producedResults = new FetchResult[INITIAL_CAPACITY];
    private int producedCount;
    /** Null once closed. */
    private @Nullable Runnable wakeUpAction;

    // A producer writes the first and then reads the second, and the consumer does the reverse, so one sees the other.
    private volatile boolean hasProducedResults;
    private volatile boolean isWakeUpSuppressed;

    private boolean isPaused;

    private int[] requestIds = new int[INITIAL_CAPACITY];
    private FetchResult[] results = new FetchResult[INITIAL_CAPACITY];
    private int resultCount;
    private int position;

    ResultQueue(Runnable wakeUpAction) {
        this.wakeUpAction = wakeUpAction;
    }

    @Override
    public void onResult(int requestId, FetchResult result) {
        Runnable action;
        lock.lock();
        try {
            action = wakeUpAction;
            if (action == null) {
                return;
            }
            if (producedCount == producedIds.length) {
                producedIds = Arrays.copyOf(producedIds, 2 * producedCount);
                producedResults = Arrays.copyOf(producedResults, 2 * producedCount);
            }
            producedIds[producedCount] = requestId;
            producedResults[producedCount] = result;
            if (producedCount++ > 0) {
                // The consumer takes this result together with the one whose producer runs the action.
                return;
            }
            hasProducedResults = true;
        } finally {
            lock.unlock();
        }
        if (!isWakeUpSuppressed) {
            action.run();
        }
    }

    /** While paused, new results cause no wake-up and are not visible. Check {@link #hasResults} after resuming. */
    void setPaused(boolean shouldPause) {
        isPaused = shouldPause;
        setWakeUpSuppressed(shouldPause);
    }

    /** While suppressed, new results are visible but cause no wake-up. Check {@link #hasResults} afterwards. */
    void setWakeUpSuppressed(boolean shouldSuppress) {
        isWakeUpSuppressed = shouldSuppress;
    }

    boolean isPaused() {
        return isPaused;
    }

    boolean hasResults() {
        return position < resultCount || (hasProducedResults && !isPaused);
    }

    /** Returns the number of results that can be peeked at, which is positive if {@link #hasResults}. */
    int acquireResults() {
        if (position == resultCount) {
            swapBuffers();
        }
        return resultCount - position;
    }

    int peekRequestId(int distance) {
        return requestIds[position + distance];
    }

    FetchResult peekResult(int distance) {
        return results[position + distance];
    }

    FetchResult removeResult() {
        FetchResult result = results[position];
        results[position++] = CONSUMED;
        return result;
    }

    /** Discards the queued results and all later ones. */
    void close() {
        lock.lock();
        try {
            wakeUpAction = null;
            Arrays.fill(producedResults, CONSUMED);
            Arrays.fill(results, CONSUMED);
            producedCount = 0;
            swapBuffers();
        } finally {
            lock.unlock();
        }
    }

    private void swapBuffers() {
        int[] consumedIds = requestIds;
        FetchResult[] consumedResults = results;
        position = 0;
        lock.lock();
        try {
            requestIds = producedIds;
            results = producedResults;
            resultCount = producedCount;
            producedIds = consumedIds;
            producedResults = consumedResults;
            producedCount = 0;
            hasProducedResults = false;
        } finally {
            lock.unlock();
        }
    }
}
