package io.ltq.fetch;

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

    /** The relay never closes an idle connection, and the pool's last one expires only after 30 s. */
    @Test
    void closesIdleConnectionsThatKeepAnotherClientInTheAcceptQueue() throws Exception {
        int maxConnectionCount = 4;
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
                            createUrls(maxConnectionCount, index -> relay.getOrigin() + "/pod/" + index), null))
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
