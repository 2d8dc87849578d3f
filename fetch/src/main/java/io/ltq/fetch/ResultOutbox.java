package io.ltq.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.schedule.Requester;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.ArrayList;
import java.util.List;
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
        batch.requesters.add(requester);
        batch.requestIds.add(requestId);
        batch.results.add(result);
        batch.isUrgent |= isUrgent;
        if (batch.results.size() == MAX_BATCH_SIZE) {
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
            batch.run();
        } else {
            PacedEventLoop.postTask(listenerLoop, batch, batch.isUrgent);
        }
    }

    /** Runs on the listeners' loop. */
    private static final class Batch implements Runnable {
        private static final int INITIAL_CAPACITY = MAX_BATCH_SIZE / 2;

        final List<Requester> requesters = new ArrayList<>(INITIAL_CAPACITY);
        final IntArrayList requestIds = new IntArrayList(INITIAL_CAPACITY);
        final List<FetchResult> results = new ArrayList<>(INITIAL_CAPACITY);
        final Prefetcher prefetcher = new Prefetcher();
        boolean isUrgent;

        @Override
        public void run() {

            int sum = 0;
            for (int index = 0; index < results.size(); index++) {
                sum += requesters.get(index).loadListenerState(requestIds.getInt(index));
            }
            for (FetchResult result : results) {
                if (result instanceof FetchResult.Fetched document) {
                    sum += document.sha256().length + document.body().length;
                }
            }
            prefetcher.consumeValue(sum);
            for (int index = 0; index < results.size(); index++) {
                requesters.get(index).reportResult(requestIds.getInt(index), results.get(index));
            }
        }
    }
}
