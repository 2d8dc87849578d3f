package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real owner holds more requests for slow pods than its backlog limit, and still serves other pods. */
class HeadOfLineBlockingTest {
    private static final int SLOW_REQUEST_COUNT = 120_000;
    private static final Duration FETCH_TIMEOUT = Duration.ofHours(1);

    private final PeerTestCluster cluster = new PeerTestCluster();
    private final EventLoopGroup eventLoops = Transports.createEventLoopGroup(1, "owner");
    private final List<HttpServer> servers = new ArrayList<>();
    private final Map<Integer, FetchResult> results = new ConcurrentHashMap<>();
    private String hangingOrigin;
    private String workingOrigin;
    private PodFetcher podFetcher;
    private Node executor;

    @BeforeEach
    void startNodes() throws IOException {
        hangingOrigin = startServer(exchange -> {});
        workingOrigin = startServer(exchange -> {
            exchange.sendResponseHeaders(404, -1);
            exchange.close();
        });
        FetchPolicy policy = new FetchPolicy(
                List.of(hangingOrigin + "/*/", workingOrigin + "/*/"),
                List.of(hangingOrigin, workingOrigin),
                List.of(),
                List.of(),
                true);
        podFetcher = new PodFetcher(
                FetchConfig.DEFAULT, () -> policy, SendAuthority.EXCLUSIVE, eventLoops, TimeSource.SYSTEM);
        PeerConfig config = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);
        Node owner = cluster.startNode(config, LocalFetcher.of(podFetcher), 1);
        executor = cluster.startNode(config, new ScriptedFetcher(), 1);
        cluster.connectNodes();
        cluster.setOwners(shard -> owner.getSelf());
    }

    @AfterEach
    void stopNodes() {
        cluster.close();
        podFetcher.close();
        eventLoops.shutdownGracefully();
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void hangingProviderDelaysNoOtherOrigin() {
        assertOtherPodIsServed(index -> hangingOrigin + "/pod" + index % 20 + "/" + index);
    }

    @Test
    void saturatedPodDelaysNoOtherPodOfItsOrigin() {
        assertOtherPodIsServed(index -> workingOrigin + "/saturated/" + index);
    }

    private void assertOtherPodIsServed(IntFunction<String> slowUrls) {
        long nowNanos = executor.getNanos();
        FetchContext context = new FetchContext(
                "user", null, nowNanos, nowNanos + FETCH_TIMEOUT.toNanos(), (int) FETCH_TIMEOUT.toMillis(), 60);
        try (FetchSession session = executor.fetcher.openSession(context, results::put)) {
            for (int index = 0; index < SLOW_REQUEST_COUNT; index++) {
                session.requestDocument(index, slowUrls.apply(index), FetchPriority.NORMAL);
            }
            session.requestDocument(SLOW_REQUEST_COUNT, workingOrigin + "/other/profile", FetchPriority.NORMAL);
            session.flushRequests();

            await().atMost(TIMEOUT).until(() -> results.containsKey(SLOW_REQUEST_COUNT));
            assertThat(results.get(SLOW_REQUEST_COUNT)).isEqualTo(new FetchResult.Absent(404));
            assertThat(executor.fetcher.getQueuedRequestCount())
                    .as("requests that admission counts as delay")
                    .isZero();
            assertThat(podFetcher.getOpenDocumentCount()).isGreaterThan(RequestWindow.OWNER_CAPACITY);
        }
    }

    /** Returns the origin of the new server. */
    private String startServer(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
        servers.add(server);
        server.createContext("/", handler);
        server.start();
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
