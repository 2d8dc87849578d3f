package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.InetAddresses;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.server.FakeMembership;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ForwarderTest {
    private static final Buffer LARGE_BODY = Buffer.buffer(new byte[1 << 20]);

    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    private final List<HttpConnection> acceptedConnections = new CopyOnWriteArrayList<>();
    private ClusterCertificates certificates;
    private Member peer;
    private Forwarder forwarder;

    @BeforeEach
    void startPeer(@TempDir Path directory) throws IOException {
        certificates = ClusterCertificates.generate(directory);
        int port = vertx.createHttpServer(ForwardConnections.configureServer(new HttpServerOptions(), certificates))
                .connectionHandler(acceptedConnections::add)
                .requestHandler(ForwarderTest::serveRequest)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        peer = new Member("peer", 1, "127.0.0.1", 0, port, "");
        forwarder = new Forwarder(vertx, new FakeMembership(peer, List.of(peer)), certificates);
    }

    @Test
    void reachesAMemberThatAdvertisesAnIpv6Address() throws IOException {
        assumeTrue(
                NetworkInterface.getByInetAddress(InetAddresses.forString("::1")) != null, "the machine has no IPv6");
        int port = vertx.createHttpServer(ForwardConnections.configureServer(new HttpServerOptions(), certificates))
                .requestHandler(ForwarderTest::serveRequest)
                .listen(0, "::1")
                .await()
                .actualPort();
        peer = new Member("peer", 1, "::1", 0, port, "");

        assertThat(postBody("/small").await()).hasToString("ok");
    }

    @Test
    void opensOneConnectionAlthoughConcurrentCallsTimeOut() {
        List<Future<Buffer>> calls =
                Stream.generate(() -> postBody("/unanswered")).limit(300).toList();

        calls.forEach(call -> assertThatThrownBy(call::await).isInstanceOf(TimeoutException.class));

        assertThat(postBody("/small").await()).hasToString("ok");
        assertThat(acceptedConnections).hasSize(1);
    }

    @Test
    void transfersABodyBesideStreamsThatAreNotRead() {
        ForwardConnections connections = new ForwardConnections(vertx, certificates);
        RequestOptions options = new RequestOptions().setURI("/large");
        for (int index = 0; index < 200; index++) {
            connections
                    .runCall(
                            peer,
                            options,
                            created -> created.compose(request -> request.send()
                                    .map(response -> response.exceptionHandler(failure -> {})
                                            .pause())))
                    .await();
        }

        Buffer body = connections
                .runCall(
                        peer,
                        options,
                        created -> created.compose(request -> request.send().compose(HttpClientResponse::body)))
                .await();

        assertThat(body.length()).isEqualTo(LARGE_BODY.length());
        assertThat(acceptedConnections).hasSize(1);
    }

    @Test
    void createsRequestsInResponseHandlersAndOnOtherThreadsAtOnce() {
        IntStream.range(0, 5_000)
                .parallel()
                .forEach(index -> postBody("/refused")
                        .recover(failure -> postBody("/small"))
                        .await());

        assertThat(acceptedConnections).hasSize(1);
    }

    @Test
    void forwardsTheLongestUrlOfThePublicPort() {
        assertThat(postBody("/small?" + "%7B".repeat(21_000)).await()).hasToString("ok");
    }

    @Test
    void replacesAConnectionThatIsClosedOrSilent() {
        postBody("/small").await();
        acceptedConnections.get(0).close().await();
        awaitSuccessfulCall();
        ((ConnectionBase) acceptedConnections.get(1)).channel().pipeline().addFirst(new DiscardingHandler());
        awaitSuccessfulCall();

        assertThat(acceptedConnections).hasSize(3);
    }

    @Test
    void pingsOnlyWhileACallIsOpen() throws InterruptedException {
        postBody("/small").await();
        AtomicInteger pingCount = new AtomicInteger();
        acceptedConnections.get(0).pingHandler(data -> pingCount.incrementAndGet());
        Thread.sleep(ClusterTimes.SILENCE_TIMEOUT.toMillis() * 5 / 4);
        assertThat(pingCount).hasValue(0);

        postBody("/unanswered");

        await().until(() -> pingCount.get() > 0);
    }

    private static final class DiscardingHandler extends SimpleChannelInboundHandler<Object> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {}
    }

    private void awaitSuccessfulCall() {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> postBody("/small").await() != null);
    }

    private Future<Buffer> postBody(String path) {
        return forwarder.postBody(peer, path, Buffer.buffer());
    }

    private static void serveRequest(HttpServerRequest request) {
        if (request.path().equals("/refused")) {
            request.response().setStatusCode(503).end();
        } else if (!request.path().equals("/unanswered")) {
            request.response().end(request.path().equals("/large") ? LARGE_BODY : Buffer.buffer("ok"));
        }
    }
}
