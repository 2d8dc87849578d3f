package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * An HTTP/1.1 server answers a query's requests only once all of them are open. A pool that limits its requests or
 * connections therefore fails, on a machine of any speed. See journal/http-congestion.md.
 */
class PoolConcurrencyTest extends LoopbackFixture {
    /** The least time for which slow and stalled pods withhold their responses. */
    private static final int MIN_DELAY_MS = 1000;

    private final TestServer server = startServer(Protocol.HTTP_1, call -> {
        if (call.path().startsWith("/fast")) {
            call.sendTurtle();
        }
    });

    @Test
    void slowAndStalledPodsDoNotLimitConcurrentRequestsToTheirServer() throws InterruptedException {
        createUrls(40, index -> server.getOrigin() + "/fast" + index + "/doc").forEach(this::fetchDocument);
        // The second round follows no fast response, so an adaptive limit sees only slow ones.
        for (String pathPrefix : List.of("/slow-first", "/slow-second")) {
            List<CompletableFuture<FetchResult>> slowResults = openRequests(pathPrefix, 120);
            Thread.sleep(MIN_DELAY_MS);
            answerRequests(pathPrefix, slowResults);
        }
        List<CompletableFuture<FetchResult>> stalledResults = openRequests("/stalled", 240);
        Thread.sleep(MIN_DELAY_MS);

        answerRequests("/healthy", openRequests("/healthy", 200));

        assertThat(stalledResults).noneMatch(CompletableFuture::isDone);
    }

    /** Requests one document from each of {@code podCount} pods, and waits until the server has all the requests. */
    private List<CompletableFuture<FetchResult>> openRequests(String pathPrefix, int podCount) {
        List<CompletableFuture<FetchResult>> results =
                startQuery(createUrls(podCount, index -> server.getOrigin() + pathPrefix + index + "/doc"), null);
        await().atMost(GENEROUS_TIMEOUT_MS / 2, MILLISECONDS)
                .untilAsserted(() -> assertThat(listCalls(pathPrefix).size())
                        .as("open requests under %s", pathPrefix)
                        .isEqualTo(podCount));
        return results;
    }

    private void answerRequests(String pathPrefix, List<CompletableFuture<FetchResult>> results) {
        listCalls(pathPrefix).forEach(Call::sendTurtle);
        assertThat(results).extracting(CompletableFuture::join).hasOnlyElementsOfType(FetchResult.Fetched.class);
    }

    private List<Call> listCalls(String pathPrefix) {
        return server.calls.stream()
                .filter(call -> call.path().startsWith(pathPrefix))
                .toList();
    }
}
