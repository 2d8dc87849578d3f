package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.ORIGIN;
import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Access;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Two nodes, each of which sees the other as a later release during a rolling upgrade. A relay between them raises the highest
 * version, appends a field to every frame that may have one, and precedes each with a frame of an unknown type.
 */
class LaterReleaseTest {
    private static final byte UNKNOWN_TYPE = 127;
    private static final byte[] UNKNOWN_FIELD = {-1, -1, -1, -1, -1, -1, -1};
    private static final Set<Byte> TYPES_READ_TO_THEIR_END =
            Set.of(Frames.REQUESTS, Frames.FOLLOWED_LINKS, Frames.BODY_CHUNK);

    private final PeerTestCluster cluster = new PeerTestCluster();
    private final ScriptedFetcher ownerPods = new ScriptedFetcher();
    private final ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final ExecutorService relayThreads = Executors.newCachedThreadPool();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Set<Byte> extendedTypes = ConcurrentHashMap.newKeySet();
    private Node owner;
    private Node executor;

    LaterReleaseTest() throws IOException {}

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
        relay.close();
        relayThreads.shutdownNow();
    }

    @Test
    void ignoresAddedFieldsAndFrames() throws Exception {
        startNodes(Frames.VERSIONS.maxVersion());
        cluster.connectNodes();
        cluster.setOwners(shard -> owner.getSelf());
        BlockingQueue<FetchResult> results = new LinkedBlockingQueue<>();
        long nowNanos = executor.getNanos();
        FetchSession session = executor.fetcher.openSession(
                new FetchContext("user", null, nowNanos, nowNanos + TIMEOUT.toNanos(), 3000, 0),
                (requestId, result) -> results.add(result));

        int requestId = 0;
        for (FetchResult expected : List.of(
                createDocument(100), new FetchResult.Absent(404), createDocument(3 * BodyDownloader.CHUNK_BYTES))) {
            session.requestDocument(requestId++, ORIGIN + "/alice/profile", FetchPriority.NORMAL);
            session.flushRequests();
            ownerPods.takeRequest().complete(expected);

            assertThat(results.poll(TIMEOUT.toSeconds(), SECONDS))
                    .usingRecursiveComparison()
                    .ignoringFields("sentAtNanos")
                    .isEqualTo(expected);
        }
        session.close();

        await().atMost(TIMEOUT).until(() -> ownerPods.openSessionCount.get() == 0);
        assertThat(executor.fetcher.getPeerLoads().get(owner.getSelf()).report())
                .containsExactly(100);
        assertThat(extendedTypes)
                .contains(Frames.OPEN_SESSION, Frames.RESULT, Frames.LARGE_RESULT, Frames.CLOSE_SESSION);
        assertThat(connectionCount).hasValue(1);
    }

    @Test
    void refusesReleaseWithoutCommonVersion() throws IOException {
        startNodes(Frames.VERSIONS.maxVersion() + 1);

        cluster.setMembers(List.of(owner, executor));

        await().atMost(TIMEOUT).until(() -> connectionCount.get() > 2);
        assertThat(executor.fetcher.getConnectionCount()).isZero();
        assertThat(owner.fetcher.getConnectionCount()).isZero();
    }

    private void startNodes(int minVersion) throws IOException {
        PeerConfig config = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);
        owner = cluster.startNode(config, ownerPods, 1);
        owner.advertisePort(relay.getLocalPort());
        executor = cluster.startNode(config, new ScriptedFetcher(), 1);
        var unused = relayThreads.submit(() -> acceptConnections(minVersion));
    }

    private Void acceptConnections(int minVersion) throws IOException {
        while (true) {
            Socket executorSocket = relay.accept();
            Socket ownerSocket = new Socket(relay.getInetAddress(), owner.fetcher.getPort());
            connectionCount.incrementAndGet();
            relayThreads.execute(() -> relayFrames(executorSocket, ownerSocket, minVersion));
            relayThreads.execute(() -> relayFrames(ownerSocket, executorSocket, minVersion));
        }
    }

    private void relayFrames(Socket source, Socket target, int minVersion) {
        try (source;
                target) {
            DataInputStream input = new DataInputStream(source.getInputStream());
            DataOutputStream output = new DataOutputStream(target.getOutputStream());
            byte[] hello = input.readNBytes(input.readInt());
            ByteBuffer.wrap(hello).position(1).putInt(minVersion).putInt(Frames.VERSIONS.maxVersion() + 1);
            writeFrame(output, hello);
            while (true) {
                byte[] frame = input.readNBytes(input.readInt());
                writeFrame(output, new byte[] {UNKNOWN_TYPE});
                writeFrame(output, frame);
            }
        } catch (IOException expected) {
            // A node has closed the connection.
        }
    }

    private void writeFrame(DataOutputStream output, byte[] frame) throws IOException {
        boolean isExtended = !TYPES_READ_TO_THEIR_END.contains(frame[0]);
        output.writeInt(frame.length + (isExtended ? UNKNOWN_FIELD.length : 0));
        output.write(frame);
        if (isExtended) {
            extendedTypes.add(frame[0]);
            output.write(UNKNOWN_FIELD);
        }
    }

    private FetchResult createDocument(int length) {
        Random random = new Random(length);
        byte[] body = new byte[length];
        byte[] hash = new byte[32];
        random.nextBytes(body);
        random.nextBytes(hash);
        return new FetchResult.Fetched(body, "text/turtle", hash, Access.ANONYMOUS, 42, owner.getNanos(), 0);
    }
}
