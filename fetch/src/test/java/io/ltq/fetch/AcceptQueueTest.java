package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcceptQueueTest extends LoopbackFixture {
    @Test
    void readsEveryDocumentFromServerAtItsConnectionLimit() throws Exception {
        TestServer server = startServer(Protocol.HTTP_1, Call::sendTurtle);
        fetchTimeoutMs = 8000;
        try (PausingRelay relay = new PausingRelay(server.getPort(), 100)) {
            setPodOrigins(List.of(relay.getOrigin()));
            relay.pauseResponses(2000);
            List<CompletableFuture<FetchResult>> burst =
                    startQuery(createUrls(400, index -> relay.getOrigin() + "/burst" + index + "/doc"), null);
            List<CompletableFuture<FetchResult>> results = new ArrayList<>(burst);
            while (!burst.stream().allMatch(CompletableFuture::isDone)) {
                results.addAll(startQuery(List.of(relay.getOrigin() + "/later" + results.size() + "/doc"), null));
                Thread.sleep(20);
            }

            assertThat(results.stream().map(CompletableFuture::join).filter(FetchResult.Missed.class::isInstance))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void keepsIdleConnectionsToServerThatAcceptsOthers(int podCount) throws Exception {
        List<Call> openCalls = new ArrayList<>();
        String origin = startTrustedTlsServer(Protocol.HTTP_1, call -> {
            openCalls.add(call);
            if (openCalls.size() == podCount) {
                openCalls.forEach(Call::sendTurtle);
                openCalls.clear();
            }
        });
        config = new FetchConfig(0, 1000, 1000, Duration.ZERO, Duration.ZERO, config.extraCaCertificates());
        List<String> urls = createUrls(podCount, index -> origin + "/pod" + index + "/doc");
        assertThat(fetchDocuments(urls, null)).hasOnlyElementsOfType(FetchResult.Fetched.class);

        Thread.sleep(NANOSECONDS.toMillis(2 * FetchTimes.HTTP1_IDLE_TIMEOUT_NANOS));

        assertThat(servers.get(0).calls)
                .hasSize(podCount)
                .allMatch(call -> call.getConnection().isActive());
    }

    /** The relay never closes an idle connection, and the other client gives up before the 30 s after which the pool closes any. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 60})
    void closesIdleConnectionsThatKeepAnotherClientInTheAcceptQueue(int maxConnectionCount) throws Exception {
        List<Call> calls = new ArrayList<>();
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            synchronized (calls) {
                calls.add(call);
                if (calls.size() == maxConnectionCount) {
                    calls.forEach(Call::sendTurtle);
                } else if (calls.size() > maxConnectionCount) {
                    call.sendTurtle();
                }
            }
        });
        try (PausingRelay relay = new PausingRelay(server.getPort(), maxConnectionCount)) {
            setPodOrigins(List.of(relay.getOrigin()));
            assertThat(fetchDocuments(
                            createUrls(
                                    maxConnectionCount,
                                    index -> relay.getOrigin() + "/pod" + (maxConnectionCount > 10 ? index : 0) + "/"
                                            + index),
                            null))
                    .hasOnlyElementsOfType(FetchResult.Fetched.class);

            HttpRequest request = HttpRequest.newBuilder(URI.create(relay.getOrigin() + "/other/doc"))
                    .version(HttpClient.Version.HTTP_1_1)
                    .timeout(Duration.ofSeconds(20))
                    .build();
            assertThat(HttpClient.newHttpClient()
                            .send(request, BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    /** No later request shows that the server works, and the last of the 20 waits for longer than its timeout. */
    @Test
    void closesIdleConnectionsThatKeepASingleBurstInTheAcceptQueue() throws Exception {
        int maxConnectionCount = 2;
        TestServer server = startServer(Protocol.HTTP_1, Call::sendTurtle);
        fetchTimeoutMs = 5000;
        try (PausingRelay relay = new PausingRelay(server.getPort(), maxConnectionCount)) {
            setPodOrigins(List.of(relay.getOrigin()));
            relay.pauseResponses(1000);

            assertThat(fetchDocuments(createUrls(20, index -> relay.getOrigin() + "/pod" + index + "/doc"), null))
                    .hasOnlyElementsOfType(FetchResult.Fetched.class);
        }
    }
}
