package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A timeout is the pod's: delays of the network path do not count. */
class FetchTimeoutTest extends LoopbackFixture {
    /** Less than the time after which a request times out without any evidence. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(12);

    private volatile PausingRelay relay;

    @AfterEach
    void stopRelay() throws IOException {
        if (relay != null) {
            relay.close();
        }
    }

    @Test
    void excludesDelayOfRequest() throws IOException {
        String origin = connectThroughRelay(call -> runAfter(call, 1300, call::sendTurtle));
        fetchTimeoutMs = 2500;
        relay.pauseRequests(1500);

        assertThat(fetchDocument(origin + "/doc")).isInstanceOf(Fetched.class);
    }

    @Test
    void excludesDelayOfResponse() throws IOException {
        String origin = connectThroughRelay(call -> runAfter(call, 1000, () -> {
            relay.pauseResponses(1500);
            call.sendTurtle();
        }));
        fetchTimeoutMs = 2000;

        assertThat(fetchDocument(origin + "/doc")).isInstanceOf(Fetched.class);
    }

    @Test
    void timesOutOnSilentConnectionAndClosesIt() throws IOException {
        String origin = connectThroughRelay(Call::sendTurtle);
        fetchTimeoutMs = 300;
        relay.pauseRequests(2 * GENEROUS_TIMEOUT_MS);

        assertTimesOut(origin + "/doc");
        await().atMost(MAX_WAIT).until(() -> getFetcher().getConnectionCount() == 0);
    }

    /** The timeout is long enough that HTTP/1.1 needs a keepalive probe. */
    @ParameterizedTest
    @EnumSource
    void timesOutStalledPodOfLiveServer(Protocol protocol) {
        fetchTimeoutMs = 1200;

        assertTimesOut(startServer(protocol, call -> {}).getOrigin() + "/a/doc");
    }

    @ParameterizedTest
    @CsvSource({"40000, true", "10, false"})
    void extendsTimeoutOnlyForSubstantialProgress(int chunkBytes, boolean expectsDocument) {
        int chunkCount = 20;
        fetchTimeoutMs = 1000;
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            call.context().writeAndFlush(Call.createHead(200, expectsDocument ? chunkCount * chunkBytes : 10_000));
            for (int index = 0; index < chunkCount; index++) {
                HttpContent chunk = new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[chunkBytes]));
                runAfter(call, 80L * index, () -> call.context().writeAndFlush(chunk));
            }
        });

        if (expectsDocument) {
            assertThat(fetchDocument(server.getOrigin() + "/a/doc")).isInstanceOf(Fetched.class);
        } else {
            assertTimesOut(server.getOrigin() + "/a/doc");
        }
    }

    @Test
    void repeatsRequestThatFailsWhileAuthorityIsLost() {
        AtomicInteger permitCount = new AtomicInteger(10);
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        AtomicBoolean first = new AtomicBoolean(true);
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            if (first.getAndSet(false)) {
                permitCount.set(0);
                call.context().close();
            } else {
                call.sendTurtle();
            }
        });
        CompletableFuture<FetchResult> result =
                startQuery(List.of(server.getOrigin() + "/a/doc"), null).get(0);
        await().until(() -> permitCount.get() == 0 && getFetcher().getConnectionCount() == 0);
        getFetcher().stopUnauthorizedSends().join();
        permitCount.set(10);

        assertThat(result.join()).isInstanceOf(Fetched.class);
    }

    private void assertTimesOut(String url) {
        assertThat(startQuery(List.of(url), null).get(0))
                .succeedsWithin(MAX_WAIT)
                .satisfies(ended -> assertMissed(ended, Reason.TIMEOUT, "fetchTimeoutMs"));
    }

    /** Returns the origin, which is one pod, of an HTTP/2 server to which the fetcher has a connection. */
    private String connectThroughRelay(Consumer<Call> handler) throws IOException {
        TestServer server = addServer(new TestServer(Protocol.HTTP_2, null, call -> {
            if (call.path().equals("/first")) {
                call.sendTurtle();
            } else {
                handler.accept(call);
            }
        }));
        relay = new PausingRelay(server.getPort());
        List<String> origins = List.of(relay.getOrigin());
        policy = new FetchPolicy(origins, origins, List.of(), origins, true);
        assertThat(fetchDocument(relay.getOrigin() + "/first")).isInstanceOf(Fetched.class);
        return relay.getOrigin();
    }

    private static void runAfter(Call call, long delayMs, Runnable action) {
        call.context().executor().schedule(action, delayMs, MILLISECONDS);
    }
}
