package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A server that is slow or silent as a whole. See journal/failing-providers.md. */
class FailingProviderTest extends LoopbackFixture {
    private static final long MAX_DETECTION_NANOS = MILLISECONDS.toNanos(5_500);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger podCount = new AtomicInteger();

    @AfterEach
    void stopTimer() {
        timer.shutdownNow();
    }

    /** The server needs 5 s for all requests. */
    @ParameterizedTest
    @EnumSource
    void readsAllPodsOfServerThatAnswersInTurn(Protocol protocol) {
        AtomicInteger queuedCount = new AtomicInteger();
        TestServer server = startServer(protocol, call -> {
            if (!call.path().startsWith("/stalled")) {
                call.context()
                        .executor()
                        .schedule(() -> call.sendTurtle(), 50L * queuedCount.getAndIncrement(), MILLISECONDS);
            }
        });
        fetchTimeoutMs = 3000;
        CompletableFuture<FetchResult> stalled =
                startQuery(List.of(server.getOrigin() + "/stalled/doc"), null).get(0);

        assertThat(fetchDocuments(createPodUrls(server.getOrigin(), 100), null))
                .hasOnlyElementsOfType(FetchResult.Fetched.class);
        assertMissed(stalled.join(), Reason.TIMEOUT);
    }

    @ParameterizedTest
    @EnumSource
    void skipsPodsOfSilentServerUntilItReacts(Protocol protocol) {
        String healthyOrigin = startServer(Protocol.HTTP_2, Call::sendTurtle).getOrigin();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        String silentOrigin = startServer(protocol, call -> {
                    resumption.join();
                    call.sendTurtle();
                })
                .getOrigin();
        fetchTimeoutMs = 3000;
        fetchDocuments(createPodUrls(healthyOrigin, 1), null);
        timer.scheduleAtFixedRate(() -> startQuery(createPodUrls(healthyOrigin, 10), null), 0, 100, MILLISECONDS);

        try {
            // The kernel accepts a plain HTTP/1.1 request, so that silence counts only from the first timeout.
            long startNanos = System.nanoTime() + MILLISECONDS.toNanos(protocol == Protocol.HTTP_1 ? 3000 : 0);
            while (System.nanoTime() - startNanos < MAX_DETECTION_NANOS) {
                fetchDocuments(createPodUrls(silentOrigin, 20), null);
            }

            List<FetchResult> results = fetchDocuments(createPodUrls(silentOrigin, 20), null);

            assertMissed(results.get(0), Reason.TIMEOUT);
            assertThat(results.subList(1, results.size()))
                    .containsOnly(new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0));
        } finally {
            resumption.complete(null);
        }

        await().atMost(FetchTimes.HINT_LIFETIME_NANOS / 2, NANOSECONDS)
                .untilAsserted(() -> assertThat(fetchDocuments(createPodUrls(silentOrigin, 20), null))
                        .hasOnlyElementsOfType(FetchResult.Fetched.class));
    }

    /** Returns one URL in each of {@code count} pods that no earlier call has named. */
    private List<String> createPodUrls(String origin, int count) {
        return createUrls(count, index -> origin + "/pod" + podCount.incrementAndGet() + "/doc");
    }
}
