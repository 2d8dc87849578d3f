package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The effect of a wait for a connection or a body buffer on deadlines and on admission. */
class PoolDelayTest extends LoopbackFixture {
    private static final int DOCUMENT_COUNT = 3000;
    private static final int INITIAL_WINDOW_BYTES = 128 * 1024;
    /** Above a twelfth of the heap, so it is also the size of the body budget. */
    private static final int MAX_DOCUMENT_BYTES = 1 << 30;

    @Test
    void extendsDeadlineButReportsNoWidespreadBacklogForOneOrigin() {
        setLimits(10_000, 8);
        long startNanos = System.nanoTime();
        FetchSession session = requestDocuments(startSlowServer());

        await().atMost(30, SECONDS)
                .failFast(this::hasWidespreadBacklog)
                .until(() -> session.getFaultDelayNanos() > MILLISECONDS.toNanos(1500));
        assertThat(session.getFaultDelayNanos())
                .as("concurrent waits count once")
                .isLessThan(System.nanoTime() - startNanos);
        assertThat(session.hasPoolDelay()).isTrue();
    }

    /** The requests wait for the server to accept connections, or for the connections that its slow responses occupy. */
    @ParameterizedTest
    @ValueSource(ints = {64, 10_000})
    void extendsNoDeadlineForServerThatBlocksItsEventLoop(int maxConnectionCount) {
        setLimits(10_000, maxConnectionCount);
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            LockSupport.parkNanos(MILLISECONDS.toNanos(10));
            call.sendTurtle();
        });
        FetchSession session = requestDocuments(server);

        await().atMost(30, SECONDS).until(() -> server.calls.size() >= 400);

        assertThat(session.getFaultDelayNanos()).isZero();
    }

    @Test
    void reportsWidespreadBacklogUntilItsQueriesEnd() {
        setLimits(10_000, 8);
        List<TestServer> servers = List.of(startSlowServer(), startSlowServer());
        servers.forEach(server -> fetchDocument(server.getOrigin() + "/first/doc"));
        servers.forEach(this::requestDocuments);
        await().atMost(30, SECONDS).until(this::hasWidespreadBacklog);

        sessions.forEach(FetchSession::close);
        await().until(() -> !hasWidespreadBacklog() && getFetcher().getOpenDocumentCount() == 0);
    }

    /** Each request waits for a connection of its own, so the queue is never empty although no wait is long. */
    @Test
    void reportsNoBacklogForHealthyServersWithoutKeepAlive() throws InterruptedException {
        resolverDelayMs = 200;
        List<String> origins = startServersWithoutKeepAlive();
        List<CompletableFuture<FetchResult>> results = new ArrayList<>();

        for (int podIndex = 0; podIndex < 200; podIndex++) {
            String path = "/" + podIndex + "/doc";
            results.addAll(
                    startQuery(origins.stream().map(origin -> origin + path).toList(), null));
            Thread.sleep(20);
            assertThat(hasWidespreadBacklog()).as("backlog at pod %d", podIndex).isFalse();
        }

        assertThat(results).map(CompletableFuture::join).hasOnlyElementsOfType(FetchResult.Fetched.class);
    }

    @Test
    void reportsBacklogWhenConnectionsOpenTooSlowly() {
        resolverDelayMs = 1000;
        for (String origin : startServersWithoutKeepAlive()) {
            startQuery(createUrls(DOCUMENT_COUNT, index -> origin + "/" + index + "/doc"), null);
        }

        await().atMost(30, SECONDS).until(this::hasWidespreadBacklog);
    }

    @Test
    void extendsNoDeadlineForHangingOriginAndDropsItsAbandonedRequests() {
        setLimits(10_000, 8);
        TestServer server = startServer(Protocol.HTTP_1, call -> {});
        policy = new FetchPolicy(policy.allowedOrigins(), policy.allowedOrigins(), List.of(), List.of(), true);
        startQuery(createUrls(9, index -> server.getOrigin() + "/" + index), null);
        await().until(() -> server.calls.size() >= 7);
        startQuery(List.of(server.getOrigin() + "/abandoned"), null);
        await().pollDelay(300, MILLISECONDS).until(() -> getFetcher().getOpenDocumentCount() == 10);

        sessions.get(1).close();
        await().until(() -> getFetcher().getOpenDocumentCount() == 9);
        assertThat(sessions.get(0).getFaultDelayNanos()).isZero();
    }

    /** The wait after the server's reaction is 1.5 s. No owner would have had a response before that reaction. */
    @Test
    void extendsDeadlineWhileRequestWaitsBehindThoseOfAFormerOwner() throws Exception {
        addFormerOwner();
        fetchTimeoutMs = 20_000;
        try (ServerSocket pausedServer = new ServerSocket(0, 50, NetUtil.LOCALHOST4)) {
            String origin = "http://127.0.0.1:" + pausedServer.getLocalPort();
            setPodOrigins(List.of(origin));
            startQuery(List.of(origin + "/pod/doc"), null);

            Thread.sleep(3000);
            long resumedNanos = System.nanoTime();
            Thread resumedServer = new Thread(() -> closeConnections(pausedServer));
            resumedServer.start();

            await().atMost(30, SECONDS).until(() -> sessions.get(0).getFaultDelayNanos() > SECONDS.toNanos(1));
            assertThat(sessions.get(0).getFaultDelayNanos()).isLessThan(System.nanoTime() - resumedNanos);
        }
    }

    @Test
    void extendsNoDeadlineForSilentServerAfterChangeOfOwner() throws IOException {
        addFormerOwner();
        fetchTimeoutMs = 1000;
        try (ServerSocket silentServer = new ServerSocket(0, 50, NetUtil.LOCALHOST4)) {
            String origin = "http://127.0.0.1:" + silentServer.getLocalPort();
            setPodOrigins(List.of(origin));

            assertMissed(fetchDocument(origin + "/pod/doc"), Reason.TIMEOUT);

            assertThat(sessions.get(0).getFaultDelayNanos()).isZero();
        }
    }

    /** The first body reserves half of the budget, the second takes its exemption, and the third is blocked. */
    @ParameterizedTest
    @EnumSource
    void extendsDeadlineOnlyOfQueryWhoseBodyWaitsForBuffer(Protocol protocol) {
        TestServer server = startServerOfStalledBodies(protocol);
        long startNanos = System.nanoTime();
        createUrls(3, index -> server.getOrigin() + "/" + index + "/doc")
                .forEach(url -> startQuery(List.of(url), null));

        await().atMost(10, SECONDS).until(() -> listFaultDelayNanos().get(2) > SECONDS.toNanos(2));

        List<Long> delayNanos = listFaultDelayNanos();
        assertThat(delayNanos.get(2)).isLessThan(System.nanoTime() - startNanos);
        assertThat(delayNanos.subList(0, 2))
                .as("delays of the queries that wait for their pods")
                .allMatch(nanos -> nanos < delayNanos.get(2) / 2);
    }

    /** Two bodies at a time hold the buffers until their timeout, so the last ones wait for three timeouts. */
    @ParameterizedTest
    @EnumSource
    void stopsExtendingDeadlineOnceOwnLargeBodyHasTimedOut(Protocol protocol) {
        fetchTimeoutMs = 500;
        TestServer server = startServerOfStalledBodies(protocol);
        List<CompletableFuture<FetchResult>> results =
                startQuery(createUrls(8, index -> server.getOrigin() + "/" + index + "/doc"), null);
        await().atMost(30, SECONDS)
                .until(() -> results.stream().filter(CompletableFuture::isDone).count() > 2);
        long delayNanos = sessions.get(0).getFaultDelayNanos();

        assertThat(results).map(CompletableFuture::join).hasOnlyElementsOfType(FetchResult.Missed.class);
        assertThat(sessions.get(0).getFaultDelayNanos()).isEqualTo(delayNanos);
    }

    private TestServer startServerOfStalledBodies(Protocol protocol) {
        setLimits(MAX_DOCUMENT_BYTES, 8);
        return startServer(protocol, call -> {
            call.context().write(Call.createHead(200, MAX_DOCUMENT_BYTES / 2));
            call.context()
                    .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[INITIAL_WINDOW_BYTES])));
        });
    }

    /** Returns the sessions' delays in ascending order. */
    private List<Long> listFaultDelayNanos() {
        return sessions.stream().map(FetchSession::getFaultDelayNanos).sorted().toList();
    }

    /** Returns the origins of two servers. */
    private List<String> startServersWithoutKeepAlive() {
        List<String> origins = Stream.generate(
                        () -> startServer(Protocol.HTTP_1, call -> call.sendTurtle("connection", "close")))
                .limit(2)
                .map(server -> "http://pod.test:" + server.getPort())
                .toList();
        setPodOrigins(origins);
        return origins;
    }

    private TestServer startSlowServer() {
        return startServer(
                Protocol.HTTP_1,
                call -> call.context().executor().schedule(() -> call.sendTurtle(), 100, MILLISECONDS));
    }

    private FetchSession requestDocuments(TestServer server) {
        startQuery(createUrls(DOCUMENT_COUNT, index -> server.getOrigin() + "/" + index + "/doc"), null);
        return sessions.get(sessions.size() - 1);
    }

    private boolean hasWidespreadBacklog() {
        return getFetcher().getBacklogExtent() == BacklogExtent.WIDESPREAD;
    }

    private static void closeConnections(ServerSocket server) {
        try {
            while (true) {
                server.accept().close();
            }
        } catch (IOException e) {
            // The test has closed the server.
        }
    }

    private void addFormerOwner() {
        authority = new SendAuthority() {
            @Override
            public PermitGrant getPermitGrant(int shard, long nowNanos) {
                return PermitGrant.ALL;
            }

            @Override
            public boolean hasFormerOwners(long nowNanos) {
                return true;
            }

            @Override
            public int countFormerRequests(int shard, long sinceNanos) {
                return 1;
            }
        };
    }
}
