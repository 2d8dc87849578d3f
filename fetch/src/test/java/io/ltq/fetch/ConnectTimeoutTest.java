package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A connection attempt that hangs fails each request after that request's own fetch timeout. */
class ConnectTimeoutTest extends LoopbackFixture {

    enum Step {
        TCP_HANDSHAKE,
        TLS_HANDSHAKE,
        HTTP_2_PREFACE
    }

    private final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    /** Both queries share one request. */
    @ParameterizedTest
    @EnumSource
    void appliesTheTimeoutOfEachQuery(Step hungStep) throws IOException {
        String url = startHungServer(hungStep) + "/doc";
        CompletableFuture<FetchResult> longResult = startFetch(url, GENEROUS_TIMEOUT_MS);
        long startNanos = System.nanoTime();

        assertMissed(startFetch(url, 300).join(), Reason.TIMEOUT, "No connection", "=300");
        assertThat(NANOSECONDS.toMillis(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(300);
        assertMissed(startFetch(url, 1).join(), Reason.TIMEOUT, "No connection", "=1");
        assertThat(longResult).isNotDone();
    }

    /** Each replacement completes its TCP handshake, which must not restart the timeout. */
    @Test
    void timesOutAcrossReplacedAttemptsAndClosesThem() throws IOException {
        String url = startHungServer(Step.HTTP_2_PREFACE) + "/doc";
        long startNanos = System.nanoTime();

        assertMissed(startFetch(url, 3500).join(), Reason.TIMEOUT, "No connection", "=3500");
        assertThat(NANOSECONDS.toMillis(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(3500);
        await().atMost(30, SECONDS).until(() -> getFetcher().getConnectionCount() == 0);
    }

    @Test
    void completesHandshakeThatIsSlowerThanTheReplacementDelay() throws IOException {
        assertThat(fetchDocument(startSlowServer(3500) + "/doc")).isInstanceOf(Fetched.class);
    }

    @Test
    void excludesStallOfThisProcess() throws IOException {
        AtomicLong stallNanos = installClockOffset();
        CompletableFuture<FetchResult> result = startFetch(startSlowServer(1000) + "/doc", 10_000);
        await().until(() -> result.isDone() || getFetcher().getConnectionCount() > 0);
        stallNanos.set(SECONDS.toNanos(20));

        assertThat(result.join()).isInstanceOf(Fetched.class);
    }

    @Test
    void repeatsHandshakeThatTheServerClosedDuringAStall() throws IOException {
        AtomicLong stallNanos = installClockOffset();
        try (ServerSocket listener = new ServerSocket(0, 0, NetUtil.LOCALHOST4)) {
            listener.setSoTimeout(GENEROUS_TIMEOUT_MS);
            List<String> origins = List.of("http://127.0.0.1:" + listener.getLocalPort());
            policy = new FetchPolicy(origins, origins, List.of(), origins, true);
            CompletableFuture<FetchResult> result = startFetch(origins.get(0) + "/doc", GENEROUS_TIMEOUT_MS);
            Socket first = listener.accept();
            stallNanos.set(SECONDS.toNanos(20));
            first.close();

            resources.add(listener.accept());
            assertThat(result).isNotDone();
        }
    }

    @Test
    void excludesTimeWithoutAuthority() throws IOException {
        AtomicInteger permitCount = new AtomicInteger();
        // The authority is lost as soon as the attempt begins.
        authority = (shard, nowNanos) ->
                PermitGrant.ALL.limitPermits(getFetcher().getConnectionCount() == 0 ? 10 : permitCount.get());
        CompletableFuture<FetchResult> result = startFetch(startSlowServer(2800) + "/doc", 2000);
        await().atMost(30, SECONDS).until(() -> getFetcher().getCount(FetchCounter.CONNECTIONS_OPENED) > 0);
        permitCount.set(10);

        assertThat(result.join()).isInstanceOf(Fetched.class);
    }

    /** Returns an offset of the fetcher's clock. An increase looks like a stall of the process. */
    private AtomicLong installClockOffset() {
        AtomicLong stallNanos = new AtomicLong();
        timeSource = new TimeSource() {
            @Override
            public long getNanos() {
                return System.nanoTime() + stallNanos.get();
            }

            @Override
            public long getEpochMillis() {
                return System.currentTimeMillis();
            }
        };
        return stallNanos;
    }

    private CompletableFuture<FetchResult> startFetch(String url, int timeoutMs) {
        fetchTimeoutMs = timeoutMs;
        return startQuery(List.of(url), null).get(0);
    }

    /** Returns the origin of a listener that never accepts. A full accept queue makes its kernel drop each SYN. */
    private String startHungServer(Step hungStep) throws IOException {
        ServerSocket listener = new ServerSocket(0, hungStep == Step.TCP_HANDSHAKE ? 1 : 50, NetUtil.LOCALHOST4);
        resources.add(listener);
        for (int count = 0; count < 4; count++) {
            SocketChannel filler = SocketChannel.open();
            resources.add(filler);
            filler.configureBlocking(false);
            filler.connect(listener.getLocalSocketAddress());
        }
        String origin = (hungStep == Step.TLS_HANDSHAKE ? "https" : "http") + "://127.0.0.1:" + listener.getLocalPort();
        List<String> origins = List.of(origin);
        policy = new FetchPolicy(
                origins, origins, List.of(), hungStep == Step.HTTP_2_PREFACE ? origins : List.of(), true);
        return origin;
    }

    /** Returns the origin of an HTTP/2 server whose preface arrives {@code delayMs} from now. */
    private String startSlowServer(long delayMs) throws IOException {
        PausingRelay relay = new PausingRelay(addServer(new TestServer(Protocol.HTTP_2, null, Call::sendTurtle))
                .getPort());
        resources.add(relay);
        List<String> origins = List.of(relay.getOrigin());
        policy = new FetchPolicy(origins, origins, List.of(), origins, true);
        relay.pauseResponses(delayMs);
        return relay.getOrigin();
    }
}
