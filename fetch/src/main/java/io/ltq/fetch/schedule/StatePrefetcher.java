package io.ltq.fetch.schedule;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.cache.ResponseCache;
import io.ltq.fetch.cache.UrlHistory;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.ExchangePrefetcher;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state of a batch into the processor's cache before the scheduler handles its elements one by one. A request
 * waits for its pod for so long that all its state has left that cache, and one miss costs as much as a thousand
 * instructions. Each loop below follows one level of references for the whole batch, so that its misses overlap; the
 * shorter a loop, the more of them do. See journal/data-plane.md.
 *
 * <p>It changes no state, so an omission costs only time. Confined to the scheduler's event loop.
 */
final class StatePrefetcher implements ExchangePrefetcher {

    private final Prefetcher prefetcher = new Prefetcher();

    private final PodTable podTable;
    private final RequestIndex requestIndex;
    private final ResponseCache cache;
    private final UrlHistory history;

    private final Pod[] pods = new Pod[MAX_BATCH_SIZE];
    private final PodRequest[] requests = new PodRequest[2 * MAX_BATCH_SIZE];
    private final Waiter[] waiters = new Waiter[2 * MAX_BATCH_SIZE];
    private int podCount;
    private int requestCount;
    private int waiterCount;

    StatePrefetcher(PodTable podTable, RequestIndex requestIndex, ResponseCache cache, UrlHistory history) {

        this.podTable = podTable;
        this.requestIndex = requestIndex;
        this.cache = cache;
        this.history = history;
    }

    /** Loads what the admission of {@code batch} reads. */
    void prefetchAdmissions(List<Waiter> batch) {
        for (int index = 0; index < Math.min(batch.size(), MAX_BATCH_SIZE); index++) {
            addWaiter(batch.get(index));
        }
        loadWaiters();
        loadCredentials();
        loadUrls();
        int sum = 0;
        for (int index = 0; index < waiterCount; index++) {
            Waiter waiter = waiters[index];
            sum += podTable.loadSlot(waiter.location.keyHash()) + requestIndex.loadSlot(waiter.urlHash);
        }
        for (int index = 0; index < waiterCount; index++) {
            int hashCode = waiters[index].url.hashCode();
            sum += history.loadSlot(hashCode) + cache.loadSlot(hashCode);
        }
        for (int index = 0; index < waiterCount; index++) {
            addPod(podTable.findPod(waiters[index].location.keyHash()));
        }
        for (int index = 0; index < waiterCount; index++) {
            sum += cache.loadEntry(waiters[index].url.hashCode());
        }
        loadPods();
        loadQueues();
        for (int index = 0; index < waiterCount; index++) {
            cache.prefetchContent(waiters[index].url.hashCode(), prefetcher);
        }
        endBatch(sum);
    }

    /** Loads what the timers of {@code batch} read, and the background request that each pod sends next. */
    void prefetchTimers(List<Pod> batch) {
        for (int index = 0; index < Math.min(batch.size(), MAX_BATCH_SIZE); index++) {
            addPod(batch.get(index));
        }
        loadPods();
        loadQueues();
        int sum = 0;
        for (int index = 0; index < podCount; index++) {
            sum += pods[index].queue == null ? podTable.loadSlot(pods[index].keyHash) : 0;
        }
        // Two background requests are sent together, and the head's removal compares the others.
        for (int index = 0, headCount = requestCount; index < headCount; index++) {
            addRequest(requests[index].heapChild);
        }
        loadRequests();
        loadCredentials();
        endBatch(sum);
    }

    @Override
    public void prefetchWrites(List<Exchange> batch) {
        // The requests got their permits during this tick, which has loaded them and their pods.
        addExchanges(batch);
        for (int index = 0; index < requestCount; index++) {
            addWaiter(requests[index].peekWaiter());
        }
        loadUrls();
        AccessToken previousToken = null;
        for (int index = 0; index < requestCount; index++) {
            AccessToken token = requests[index].token;
            if (token != null && !token.equals(previousToken)) {
                token.prefetchValue(prefetcher);
                previousToken = token;
            }
        }
        endBatch(0);
    }

    @Override
    public void prefetchArrivals(List<Exchange> batch) {
        // One frame confirms all requests of a write, however many they are.
        for (int start = 0; start < batch.size(); start += MAX_BATCH_SIZE) {
            addExchanges(batch.subList(start, batch.size()));
            addPodsOfRequests();
            loadPods();
            endBatch(0);
        }
    }

    @Override
    public void prefetchResponses(List<Exchange> batch) {
        for (int start = 0; start < batch.size(); start += MAX_BATCH_SIZE) {
            prefetchFirstResponses(batch.subList(start, batch.size()));
        }
    }

    private void prefetchFirstResponses(List<Exchange> batch) {
        addExchanges(batch);
        loadRequests();
        loadUrls();
        addPodsOfRequests();
        int sum = 0;
        for (int index = 0; index < requestCount; index++) {
            PodRequest request = requests[index];
            sum += requestIndex.loadSlot(request.urlHash) + history.loadSlot(request.url.hashCode());
        }
        for (int index = 0; index < requestCount; index++) {
            PodRequest request = requests[index];
            sum += request.token == null
                    ? cache.loadSlot(request.url.hashCode())
                    : (int) request.token.getExpiryMillis();
        }
        loadPods();
        endBatch(sum);
    }

    private void addExchanges(List<Exchange> batch) {
        int sum = 0;
        for (int index = 0; index < Math.min(batch.size(), MAX_BATCH_SIZE); index++) {
            if (batch.get(index) instanceof PodExchange exchange) {
                sum += (int) exchange.startNanos + (exchange.nextOpen == null ? 0 : 1);
                addRequest(exchange.request);
            }
        }
        prefetcher.consumeValue(sum);
    }

    private void addPodsOfRequests() {
        for (int index = 0; index < requestCount; index++) {
            addPod(requests[index].pod);
        }
    }

    /** Also adds the first background request of each pod. */
    private void loadQueues() {
        int sum = 0;
        for (int index = 0; index < podCount; index++) {
            PodQueue queue = pods[index].queue;
            if (queue != null) {
                addRequest(queue.peekBackgroundUnchecked());
            }
        }
        for (int index = 0; index < requestCount; index++) {
            sum += (int) requests[index].promotionNanos + (requests[index].heapChild == null ? 0 : 1);
        }

        prefetcher.consumeValue(sum);
    }

    private void loadUrls() {
        int sum = 0;
        for (int index = 0; index < waiterCount; index++) {
            sum += waiters[index].location.shard() + waiters[index].url.pathStart();
        }
        for (int index = 0; index < waiterCount; index++) {
            byte[] text = waiters[index].url.bytes();
            sum += text[text.length - 1];
        }
        prefetcher.consumeValue(sum);
    }

    private void addPod(@Nullable Pod pod) {
        if (pod != null) {
            pods[podCount++] = pod;
        }
    }

    private void addRequest(@Nullable PodRequest request) {
        if (request != null) {
            requests[requestCount++] = request;
        }
    }

    private void addWaiter(@Nullable Waiter waiter) {
        if (waiter != null) {
            waiters[waiterCount++] = waiter;
        }
    }

    private void loadPods() {
        int sum = 0;
        for (int index = 0; index < podCount; index++) {
            Pod pod = pods[index];
            sum += (int) (pod.keyHash + pod.nextCheckNanos) + pod.shard + (pod.hasExchanges() ? 1 : 0);
        }
        for (int index = 0; index < podCount; index++) {
            sum += pods[index].limiter.loadState();
        }

        prefetcher.consumeValue(sum);
    }

    private void loadRequests() {
        int sum = 0;
        for (int index = 0; index < requestCount; index++) {
            PodRequest request = requests[index];
            sum += (int) request.urlHash + (request.background ? 1 : 0);
            addWaiter(request.peekWaiter());
        }
        prefetcher.consumeValue(sum);
        loadWaiters();
    }

    private void loadWaiters() {
        int sum = 0;
        for (int index = 0; index < waiterCount; index++) {
            sum += (int) waiters[index].urlHash + (waiters[index].next == null ? 0 : 1);
        }
        for (int index = 0; index < waiterCount; index++) {
            Requester requester = waiters[index].requester;
            sum += requester.context.fetchTimeoutMs() + (int) requester.id + (requester.isClosed() ? 1 : 0);
        }
        prefetcher.consumeValue(sum);
    }

    private void loadCredentials() {
        int sum = 0;
        for (int index = 0; index < waiterCount; index++) {
            Credential credential = waiters[index].requester.credential;
            if (credential != null) {
                sum += credential.scope().hashCode()
                        + (credential.bearerToken() == null
                                ? 0
                                : (int) credential.bearerToken().getExpiryMillis());
            }
        }
        prefetcher.consumeValue(sum);
    }

    private void endBatch(int sum) {
        prefetcher.consumeValue(sum);
        Arrays.fill(pods, 0, podCount, null);
        Arrays.fill(requests, 0, requestCount, null);
        Arrays.fill(waiters, 0, waiterCount, null);
        podCount = 0;
        requestCount = 0;
        waiterCount = 0;
    }
}
