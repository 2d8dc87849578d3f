package io.ltq.engine.traversal.loading;

import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetch results to the query's thread: many producers, one consumer. The consumer swaps whole arrays with the
 * producers, because walking a linked queue that another core has written costs a dependent cache miss per element.
 */
final class ResultQueue implements FetchListener {
    /** Results and their request ids, in order of arrival. */
    private static final class Buffer {
        final IntArrayList requestIds = new IntArrayList();
        final List<FetchResult> results = new ArrayList<>();

        void clearResults() {
            requestIds.clear();
            results.clear();
        }
    }

    /** Replaces a consumed result, so that its body can be collected. */
    private static final FetchResult CONSUMED = new FetchResult.Absent(0);

    private Buffer producerBuffer = new Buffer();
    private volatile boolean hasProducedResults;
    /** Null once closed. */
    private volatile @Nullable Runnable wakeUpAction;

    private Buffer consumerBuffer = new Buffer();
    private int position;

    ResultQueue(Runnable wakeUpAction) {
        this.wakeUpAction = wakeUpAction;
    }

    @Override
    public void onResult(int requestId, FetchResult result) {
        Runnable action;
        synchronized (this) {
            action = wakeUpAction;
            if (action == null) {
                return;
            }
            producerBuffer.requestIds.add(requestId);
            producerBuffer.results.add(result);
            if (hasProducedResults) {
                // The consumer takes this result together with the one whose producer runs the action.
                return;
            }
            hasProducedResults = true;
        }
        action.run();
    }

    boolean hasResults() {
        return position < consumerBuffer.results.size() || hasProducedResults;
    }

    /** Returns the number of results that can be peeked at, which is positive if {@link #hasResults}. */
    int acquireResults() {
        if (position == consumerBuffer.results.size()) {
            swapBuffers();
        }
        return consumerBuffer.results.size() - position;
    }

    int peekRequestId(int distance) {
        return consumerBuffer.requestIds.getInt(position + distance);
    }

    FetchResult peekResult(int distance) {
        return consumerBuffer.results.get(position + distance);
    }

    FetchResult removeResult() {
        return consumerBuffer.results.set(position++, CONSUMED);
    }

    /** Discards the queued results and all later ones. */
    synchronized void close() {
        wakeUpAction = null;
        producerBuffer.clearResults();
        swapBuffers();
    }

    private void swapBuffers() {
        Buffer consumed = consumerBuffer;
        consumed.clearResults();
        position = 0;
        synchronized (this) {
            consumerBuffer = producerBuffer;
            producerBuffer = consumed;
            hasProducedResults = false;
        }
    }
}
