package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.TestServer.Protocol;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** All requests are for one document, so one loop takes them. */
class FetchLoopTest extends LoopbackFixture {
    /** Enough demand for the loop to batch, and so to queue its background requests. */
    private static final int REQUEST_COUNT = 10_000;

    private final String url =
            startServer(Protocol.HTTP_2, call -> call.sendStatus(404)).getOrigin() + "/pod/document";
    private final Queue<FetchResult> results = new ConcurrentLinkedQueue<>();

    @Test
    void countsRequestsAsOpenBeforeTheLoopAcceptsThem() {
        CompletableFuture<Integer> permitCount = new CompletableFuture<>();
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.join());

        sendRequests(FetchPriority.NORMAL);
        sendRequests(FetchPriority.BACKGROUND);
        long openCountWhileBlocked = getFetcher().getOpenDocumentCount();
        permitCount.complete(SendAuthority.POD_PERMIT_COUNT);

        assertThat(openCountWhileBlocked).isEqualTo(2 * REQUEST_COUNT);
        awaitResults(2 * REQUEST_COUNT);
    }

    @Test
    void answersBackgroundRequestsWhileBatching() {
        sendRequests(FetchPriority.NORMAL);
        awaitResults(REQUEST_COUNT);

        sendRequests(FetchPriority.BACKGROUND);

        awaitResults(2 * REQUEST_COUNT);
        assertThat(results).hasOnlyElementsOfType(FetchResult.Absent.class);
    }

    private void sendRequests(FetchPriority priority) {
        long nowNanos = System.nanoTime();
        FetchContext context =
                new FetchContext("user", null, nowNanos, nowNanos + MINUTES.toNanos(1), GENEROUS_TIMEOUT_MS, 60);
        FetchSession session = getFetcher().openSession(context, (requestId, result) -> results.add(result));
        for (int requestId = 0; requestId < REQUEST_COUNT; requestId++) {
            session.requestDocument(requestId, url, priority);
        }
        session.flushRequests();
    }

    private void awaitResults(int expectedCount) {
        await().atMost(GENEROUS_TIMEOUT_MS, MILLISECONDS)
                .until(() -> results.size() == expectedCount && getFetcher().getOpenDocumentCount() == 0);
    }
}
