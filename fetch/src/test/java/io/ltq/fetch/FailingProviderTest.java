package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A server that is slow or silent as a whole. See journal/failing-providers.md. */
class FailingProviderTest extends LoopbackFixture {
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
                // The stride interleaves the two event loops' requests.
                call.context()
                        .executor()
                        .schedule(
                                () -> call.sendTurtle(),
                                50L * (queuedCount.getAndIncrement() * 37 % 100),
                                MILLISECONDS);
            }
        });
        fetchTimeoutMs = 3000;
        CompletableFuture<FetchResult> stalled =
                startQuery(List.of(server.getOrigin() + "/stalled/doc"), null).get(0);

        assertThat(fetchDocuments(createPodUrls(server.getOrigin(), 100), null))
                .hasOnlyElementsOfType(FetchResult.Fetched.class);
        assertMissed(stalled.join(), Reason.TIMEOUT);
    }

    @Test
    void skipsPodsOfSilentServerUntilItReacts() throws Exception {
        TestServer healthy = startServer(Protocol.HTTP_2, Call::sendTurtle);
        try (PausingRelay relay = new PausingRelay(healthy.getPort())) {
            List<String> origins = List.of(healthy.getOrigin(), relay.getOrigin());
            policy = new FetchPolicy(
                    origins.stream().map(origin -> origin + "/*/").toList(), origins, List.of(), origins, true);
            fetchTimeoutMs = 3000;
            fetchDocuments(createPodUrls(healthy.getOrigin(), 1), null);
            timer.scheduleAtFixedRate(
                    () -> startQuery(createPodUrls(healthy.getOrigin(), 10), null), 0, 100, MILLISECONDS);
            relay.pauseResponses(SECONDS.toMillis(9));
            startQuery(createPodUrls(relay.getOrigin(), 20), null);
            Thread.sleep(2500);
            fetchDocuments(createPodUrls(relay.getOrigin(), 20), null);

            List<CompletableFuture<FetchResult>> results = startQuery(createPodUrls(relay.getOrigin(), 20), null);

            results.subList(1, results.size())
                    .forEach(result ->
                            assertThat(result.join()).isEqualTo(new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0)));
            assertThat(results.get(0).join())
                    .as("the urgent request")
                    .isNotEqualTo(new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0));
            await().atMost(GENEROUS_TIMEOUT_MS, MILLISECONDS)
                    .untilAsserted(() -> assertThat(fetchDocuments(createPodUrls(relay.getOrigin(), 20), null))
                            .hasOnlyElementsOfType(FetchResult.Fetched.class));
        }
    }

    /** Returns one URL in each of {@code count} pods that no earlier call has named. */
    private List<String> createPodUrls(String origin, int count) {
        return createUrls(count, index -> origin + "/pod" + podCount.incrementAndGet() + "/doc");
    }
}
