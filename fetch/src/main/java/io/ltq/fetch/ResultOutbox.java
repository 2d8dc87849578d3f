package io.ltq.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.schedule.Requester;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.Map;

/**
 * Collects one fetch loop's results for {@link BatchedListener}s, and passes them on when the loop has finished its current
 * reads or task: one task for each loop that has listeners. Confined to the fetch loop.
 */
final class ResultOutbox {
    /** Bounds the wait of the first result, and the state that the receiving loop loads at once. */
    private static final int MAX_BATCH_SIZE = 128;

    private final EventExecutor fetchLoop;
    private final Map<EventExecutor, Batch> batchesByLoop = new Object2ObjectArrayMap<>();
    private final Runnable flushTask = this::flushBatches;
    private boolean isFlushScheduled;

    ResultOutbox(EventExecutor fetchLoop) {
        this.fetchLoop = fetchLoop;
    }

    void addResult(Requester requester, int requestId, FetchResult result, boolean isUrgent) {
        EventExecutor listenerLoop = requireNonNullElse(requester.getListenerLoop(), fetchLoop);
        Batch batch = batchesByLoop.get(listenerLoop);
        if (batch == null) {
            batch = new Batch();
            batchesByLoop.put(listenerLoop, batch);
        }
        batch.addResult(requester, requestId, result);
        batch.isUrgent |= isUrgent;
        if (batch.count == MAX_BATCH_SIZE) {
            batchesByLoop.remove(listenerLoop);
            passBatch(listenerLoop, batch);
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            PacedEventLoop.postTask(fetchLoop, flushTask, true);
        }
    }

    private void flushBatches() {
        isFlushScheduled = false;
        while (!batchesByLoop.isEmpty()) {
            EventExecutor listenerLoop = batchesByLoop.keySet().iterator().next();
            passBatch(listenerLoop, requireNonNull(batchesByLoop.remove(listenerLoop)));
        }
    }

    private void passBatch(EventExecutor listenerLoop, Batch batch) {
        if (listenerLoop.equals(fetchLoop)) {
            batch.reportResults();
        } else {
            PacedEventLoop.postTask(
                    listenerLoop,
                    () -> {
                        batch.prefetchDocuments();
                        batch.reportResults();
                    },
                    batch.isUrgent);
        }
    }

    /** Runs on the listeners' loop. */
    private static final class Batch {
        final Requester[] requesters = new Requester[MAX_BATCH_SIZE];
        final int[] requestIds = new int[MAX_BATCH_SIZE];
        final FetchResult[] results = new FetchResult[MAX_BATCH_SIZE];
        final Prefetcher prefetcher = new Prefetcher();
        int count;
        boolean isUrgent;

        void addResult(Requester requester, int requestId, FetchResult result) {
            requesters[count] = requester;
            requestIds[count] = requestId;
            results[count++] = result;
        }

        void reportResults() {
            int sum = 0;
            for (int index = 0; index < count; index++) {
                sum += requesters[index].loadListenerState(requestIds[index]);
            }
            prefetcher.consumeValue(sum);
            for (int index = 0; index < count; index++) {
                requesters[index].reportResult(requestIds[index], results[index]);
            }
        }

        /** Loads the documents, which another core has written. */
        void prefetchDocuments() {
            int sum = 0;
            for (int index = 0; index < count; index++) {
                if (results[index] instanceof FetchResult.Fetched document) {
                    sum += document.sha256().length + document.body().length;
                }
            }
            prefetcher.consumeValue(sum);
            for (int index = 0; index < count; index++) {
                if (results[index] instanceof FetchResult.Fetched document) {
                    prefetcher.prefetchRange(document.body(), 0, document.body().length);
                }
            }
        }
    }
}
