package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The server acts as a proxy: it reads requests and answers probes while its backend is stalled. */
class StalledBackendTest extends LoopbackFixture {
    /** Exceeds the time after which a permit would be reused: the cancellation after 3 s, and 1.5 s more. */
    private static final Duration STALL = Duration.ofSeconds(6);

    private final List<Call> queuedCalls = new CopyOnWriteArrayList<>();
    private volatile boolean isStalled = true;
    private int documentCount;

    @BeforeEach
    void shortenFetchTimeout() {
        fetchTimeoutMs = 300;
    }

    @ParameterizedTest
    @EnumSource
    void queuesNoMoreThanThePodLimitAndResumesWithTheBackend(Protocol protocol) {
        TestServer proxy = startServer(protocol, this::forwardCall);
        fetchDocuments(createUrls(10, index -> createUrl(proxy, "alice")), null);

        await().during(STALL).atMost(STALL.multipliedBy(5)).until(() -> !canFetch(proxy, "alice"));
        assertThat(queuedCalls).hasSize(10);
        assertThat(fetchDocument(createUrl(proxy, "alice")))
                .isEqualTo(new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0));

        isStalled = false;
        queuedCalls.forEach(Call::sendTurtle);
        await().atMost(30, SECONDS).until(() -> canFetch(proxy, "alice"));
    }

    @ParameterizedTest
    @EnumSource
    void countsGatewayTimeoutAsNoResponse(Protocol protocol) {
        TestServer proxy = startServer(protocol, call -> call.sendStatus(504));

        await().during(Duration.ofSeconds(3)).atMost(30, SECONDS).until(() -> !canFetch(proxy, "alice"));

        assertThat(proxy.calls).as("7 requests and one probe").hasSize(8);
    }

    @ParameterizedTest
    @EnumSource
    void freesThePermitsOnceTheServerAnswersALaterRequest(Protocol protocol) {
        TestServer server = startServer(protocol, this::forwardCall);
        fetchDocuments(createUrls(7, index -> createUrl(server, "alice")), null);
        await().pollDelay(Duration.ofMillis(3500)).until(() -> queuedCalls.size() == 7);

        isStalled = false;
        fetchTimeoutMs = GENEROUS_TIMEOUT_MS;

        assertThat(fetchDocuments(createUrls(12, index -> createUrl(server, "alice")), null))
                .hasOnlyElementsOfType(FetchResult.Fetched.class);
    }

    private void forwardCall(Call call) {
        if (isStalled) {
            queuedCalls.add(call);
        } else {
            call.sendTurtle();
        }
    }

    private boolean canFetch(TestServer server, String podName) {
        return fetchDocument(createUrl(server, podName)) instanceof FetchResult.Fetched;
    }

    private String createUrl(TestServer server, String podName) {
        return server.getOrigin() + "/" + podName + "/" + documentCount++;
    }
}
