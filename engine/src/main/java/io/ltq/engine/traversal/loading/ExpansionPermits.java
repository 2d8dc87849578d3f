package io.ltq.engine.traversal.loading;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Limits how many queries of a node hold the triples of a very large document. Going through a hub multiplies a
 * query's memory on a single response, after admission, so such queries take turns. Thread-safe and FIFO.
 */
public final class ExpansionPermits {
    private final Queue<CompletableFuture<Void>> waitingRequests = new ArrayDeque<>();
    private int availableCount;

    public ExpansionPermits(int permitCount) {
        availableCount = permitCount;
    }

    /** Returns a request that completes when its permit is granted. It must be passed to {@link #releasePermit}. */
    synchronized CompletableFuture<Void> requestPermit() {
        CompletableFuture<Void> request = new CompletableFuture<>();
        if (availableCount > 0) {
            availableCount--;
            request.complete(null);
        } else {
            waitingRequests.add(request);
        }
        return request;
    }

    /** Releases the permit of {@code request}, or withdraws the request if it is still waiting. */
    @SuppressWarnings("CollectionUndefinedEquality") // Requests are compared by identity.
    void releasePermit(CompletableFuture<Void> request) {
        CompletableFuture<Void> nextRequest;
        synchronized (this) {
            if (waitingRequests.remove(request)) {
                return;
            }
            nextRequest = waitingRequests.poll();
            if (nextRequest == null) {
                availableCount++;
                return;
            }
        }
        nextRequest.complete(null);
    }
}
