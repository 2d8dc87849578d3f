package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SendWindowTest extends LoopbackFixture {
    private static final int BACKGROUND_COUNT = 20_000;
    private static final int INITIAL_COUNT = 40;

    /** Each of the fixture's two event loops has a connection. */
    private static final int TOTAL_WINDOW_SIZE = 2 * 8192;

    private final AtomicInteger fetchedCount = new AtomicInteger();

    @Test
    void sendsForegroundRequestBeforeBackgroundBacklogOfSlowServer() {
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        TestServer server = startHttp2Server(call -> {
            if (!call.path().startsWith("/initial")) {
                // Blocks the server's event loop, so that it reads nothing more.
                resumption.join();
            }
            call.sendTurtle();
        });
        fetchDocuments(createUrls(INITIAL_COUNT, index -> server.getOrigin() + "/initial" + index + "/1"), null);
        List<CompletableFuture<FetchResult>> foreground;
        try {
            requestInBackground(server);
            awaitSentCount(INITIAL_COUNT + TOTAL_WINDOW_SIZE);
            foreground = startQuery(List.of(server.getOrigin() + "/foreground/1"), null);
            awaitSentCount(INITIAL_COUNT + TOTAL_WINDOW_SIZE + 1);
        } finally {
            resumption.complete(null);
        }

        assertThat(foreground.get(0).join()).isInstanceOf(FetchResult.Fetched.class);
        await().atMost(Duration.ofMillis(GENEROUS_TIMEOUT_MS)).until(() -> fetchedCount.get() == BACKGROUND_COUNT);
    }

    @Test
    void sendsAllBackgroundRequestsToServerThatReadsWithoutAnswering() {
        TestServer server = startHttp2Server(call -> {});

        requestInBackground(server);

        await().atMost(Duration.ofMillis(GENEROUS_TIMEOUT_MS / 2)).until(() -> server.calls.size() == BACKGROUND_COUNT);
    }

    private TestServer startHttp2Server(Consumer<Call> handler) {
        TestServer server = startServer(Protocol.HTTP_2, handler);
        server.settings.maxConcurrentStreams(2 * BACKGROUND_COUNT);
        return server;
    }

    private void awaitSentCount(long expectedCount) {
        await().during(Duration.ofMillis(200))
                .untilAsserted(() -> assertThat(getFetcher().getCount(FetchCounter.REQUESTS_SENT))
                        .isEqualTo(expectedCount));
    }

    private void requestInBackground(TestServer server) {
        long nowNanos = System.nanoTime();
        FetchContext context =
                new FetchContext(user, null, nowNanos, nowNanos + MINUTES.toNanos(1), fetchTimeoutMs, 60);
        FetchSession session = getFetcher().openSession(context, (requestId, result) -> {
            if (result instanceof FetchResult.Fetched) {
                fetchedCount.incrementAndGet();
            }
        });
        for (int index = 0; index < BACKGROUND_COUNT; index++) {
            session.requestDocument(index, server.getOrigin() + "/pod" + index + "/1", FetchPriority.BACKGROUND);
        }
        session.flushRequests();
    }
}
