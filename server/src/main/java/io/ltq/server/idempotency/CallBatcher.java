package io.ltq.server.idempotency;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Combines requests into calls, of which one is in flight at a time. A request is sent at once unless a call is in flight,
 * so the batches grow, instead of the number of calls, when the receiver is slow. Thread-safe; no method blocks.
 */
final class CallBatcher<T, R> {
    private record PendingRequest<T, R>(T request, CompletableFuture<R> reply) {}

    private final int maxBatchSize;
    private final Function<List<T>, CompletableFuture<List<R>>> sender;
    private final Queue<PendingRequest<T, R>> pending = new ArrayDeque<>();
    private boolean isCallInFlight;

    /** {@code sender} returns one reply per request, in their order. Its future must time out. */
    CallBatcher(int maxBatchSize, Function<List<T>, CompletableFuture<List<R>>> sender) {
        this.maxBatchSize = maxBatchSize;
        this.sender = sender;
    }

    /** The future fails if the call that carries {@code request} fails. If it is completed earlier, the request is not sent. */
    CompletableFuture<R> submitRequest(T request) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        synchronized (this) {
            pending.add(new PendingRequest<>(request, reply));
            if (isCallInFlight) {
                return reply;
            }
            isCallInFlight = true;
        }
        sendBatch();
        return reply;
    }

    private void sendBatch() {
        List<PendingRequest<T, R>> batch = takeBatch();
        if (batch.isEmpty()) {
            return;
        }
        CompletableFuture<List<R>> replies = CompletableFuture.completedFuture(
                        batch.stream().map(PendingRequest::request).toList())
                .thenCompose(sender);
        replies.whenComplete((values, failure) -> {
            sendBatch();
            for (int index = 0; index < batch.size(); index++) {
                if (failure == null) {
                    batch.get(index).reply().complete(values.get(index));
                } else {
                    batch.get(index).reply().completeExceptionally(failure);
                }
            }
        });
    }

    private synchronized List<PendingRequest<T, R>> takeBatch() {
        pending.removeIf(request -> request.reply().isDone());
        List<PendingRequest<T, R>> batch = new ArrayList<>();
        while (batch.size() < maxBatchSize && !pending.isEmpty()) {
            batch.add(pending.remove());
        }
        isCallInFlight = !batch.isEmpty();
        return batch;
    }
}
