package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallBatcherTest {
    private final List<List<Integer>> batches = new ArrayList<>();
    private final List<CompletableFuture<List<String>>> calls = new ArrayList<>();
    private final CallBatcher<Integer, String> batcher = new CallBatcher<>(2, batch -> {
        CompletableFuture<List<String>> call = new CompletableFuture<>();
        batches.add(batch);
        calls.add(call);
        return call;
    });
    private final List<CompletableFuture<String>> replies =
            IntStream.range(0, 4).mapToObj(batcher::submitRequest).toList();

    @Test
    void combinesTheRequestsThatWaitForACall() {
        assertThat(batches).containsExactly(List.of(0));
        calls.get(0).complete(List.of("a"));
        calls.get(1).complete(List.of("b", "c"));
        calls.get(2).complete(List.of("d"));

        assertThat(replies).map(reply -> reply.getNow(null)).containsExactly("a", "b", "c", "d");
        assertThat(batcher.submitRequest(4)).isNotDone();
        assertThat(batches).containsExactly(List.of(0), List.of(1, 2), List.of(3), List.of(4));
    }

    @Test
    void continuesAfterAFailedCallWithoutTheExpiredRequests() {
        replies.get(1).completeExceptionally(new TimeoutException());
        calls.get(0).completeExceptionally(new TimeoutException());

        assertThat(replies.get(0)).isCompletedExceptionally();
        assertThat(replies.get(2)).isNotDone();
        assertThat(batches).containsExactly(List.of(0), List.of(2, 3));
    }
}
