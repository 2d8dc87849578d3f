package io.ltq.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.Member;
import io.ltq.server.FakeMembership;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StalledReaderTest {
    private static final int SOCKET_BUFFER_BYTES = 4096;
    private static final int CHUNK_COUNT = 40;

    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    private final AtomicInteger producedChunkCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queuesOneChunkUntilClientReads(boolean isForwarded) throws IOException {
        ApiCall.Endpoint endpoint = isForwarded ? createForwardingEndpoint() : this::pumpChunks;
        CompletableFuture<ApiCall> servedCall = new CompletableFuture<>();
        int port = startServer(new HttpServerOptions().setSendBufferSize(SOCKET_BUFFER_BYTES), call -> {
            servedCall.complete(call);
            return endpoint.serveCall(call);
        });

        try (Socket socket = requestBody(port)) {
            awaitStall();

            assertThat(servedCall.join().getResponse().bytesWritten())
                    .isLessThanOrEqualTo(2 * ResponsePump.CHUNK_BYTES);
            // The stream's window holds four chunks.
            assertThat(producedChunkCount).hasValueLessThanOrEqualTo(isForwarded ? 8 : 2);
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII).split("\r\n\r\n", 2)[1])
                    .hasSize(CHUNK_COUNT * ResponsePump.CHUNK_BYTES);
        }
    }

    /** The reader frees less than a third of a large send buffer, and so causes no event. */
    @Test
    void completesWritesForSlowReader() throws IOException {
        ResponseLimiter limiter = new ResponseLimiter(Long.MAX_VALUE, 1, () -> {});
        int port = startServer(new HttpServerOptions().setSendBufferSize(1 << 20), call -> {
            limiter.trackChannel(((ConnectionBase) call.getRequest().connection()).channel());
            return pumpChunks(call, Integer.MAX_VALUE);
        });

        try (Socket socket = requestBody(port)) {
            awaitStall();
            int stalledChunkCount = producedChunkCount.get();

            socket.getInputStream().skipNBytes(256 << 10);

            await().atMost(Duration.ofSeconds(30)).until(() -> producedChunkCount.get() > stalledChunkCount);
        }
    }

    /** Returns once the response has begun. */
    private static Socket requestBody(int port) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
        socket.setSoTimeout(60_000);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        return socket;
    }

    /** A chunk takes about one timer. Returning too early fails no test. */
    private void awaitStall() {
        for (int turn = 0; turn < 10 * CHUNK_COUNT; turn++) {
            vertx.timer(1).await();
        }
    }

    private ApiCall.Endpoint createForwardingEndpoint() {
        int port = startServer(ForwardConnections.configureServer(new HttpServerOptions(), null), this::pumpChunks);
        Member peer = new Member("peer", 1, "127.0.0.1", 0, port, "");
        Forwarder forwarder = new Forwarder(vertx, new FakeMembership(peer, List.of(peer)), null);
        return call -> forwarder.forwardCall(call, peer, Duration.ofMinutes(1));
    }

    private Future<Void> pumpChunks(ApiCall call) {
        return pumpChunks(call, CHUNK_COUNT);
    }

    private Future<Void> pumpChunks(ApiCall call, int chunkCount) {
        return new ResponsePump(call, chunk -> {
                    chunk.appendBytes(new byte[ResponsePump.CHUNK_BYTES]);
                    return producedChunkCount.incrementAndGet() < chunkCount
                            ? ResponsePump.Availability.MORE_AVAILABLE
                            : ResponsePump.Availability.ENDED;
                })
                .sendBody("text/plain");
    }

    private int startServer(HttpServerOptions options, ApiCall.Endpoint endpoint) {
        Router router = Router.router(vertx);
        router.route().handler(ApiCall.createHandler(endpoint));
        return vertx.createHttpServer(options)
                .requestHandler(router)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }
}
