package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerCallsTest {
    private static final PeerConfig CONFIG = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);

    @AutoClose
    private final PeerTestCluster cluster = new PeerTestCluster();

    private final Map<Byte, CompletableFuture<byte[]>> repliesByRequest = new ConcurrentHashMap<>();
    private Node caller;
    private Node callee;

    @BeforeEach
    void startNodes() throws IOException {
        caller = cluster.startNode(CONFIG, new ScriptedFetcher(), 1);
        callee = cluster.startNode(CONFIG, new ScriptedFetcher(), 1);
        cluster.connectNodes();
        callee.fetcher.serveCalls(
                request -> repliesByRequest.computeIfAbsent(request[0], key -> new CompletableFuture<>()));
    }

    @Test
    void matchesRepliesThatArriveInAnotherOrder() {
        CompletableFuture<byte[]> first = sendCall(1);
        CompletableFuture<byte[]> second = sendCall(2);

        awaitRequest(2).complete(new byte[] {20});
        assertThat(second).succeedsWithin(TIMEOUT).isEqualTo(new byte[] {20});
        awaitRequest(1).complete(new byte[0]);
        assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(new byte[0]);
    }

    @Test
    void failsOnlyTheCallWhoseHandlerFailsOrThrows() {
        CompletableFuture<byte[]> failed = sendCall(1);
        CompletableFuture<byte[]> malformed = caller.fetcher.sendCall(callee.getSelf(), new byte[0]);
        CompletableFuture<byte[]> answered = sendCall(2);

        awaitRequest(1).completeExceptionally(new IllegalStateException("abstention"));
        assertFailure(failed, "refused");
        assertFailure(malformed, "refused");
        awaitRequest(2).complete(new byte[] {20});
        assertThat(answered).succeedsWithin(TIMEOUT).isEqualTo(new byte[] {20});
    }

    @Test
    void refusesCallsBeforeAHandlerIsSet() {
        assertFailure(callee.fetcher.sendCall(caller.getSelf(), new byte[1]), "refused");
    }

    @Test
    void failsAnOverdueCallAndIgnoresItsReply() {
        CompletableFuture<byte[]> overdue = sendCall(1);
        long advancedOffsetNanos = caller.clockOffsetNanos + ClusterTimes.SILENCE_TIMEOUT.toNanos();
        caller.clockOffsetNanos = advancedOffsetNanos;
        assertFailure(overdue, "not replied");

        CompletableFuture<byte[]> next = sendCall(2);
        awaitRequest(1).complete(new byte[] {10});
        awaitRequest(2).complete(new byte[] {20});

        assertThat(next).succeedsWithin(TIMEOUT).isEqualTo(new byte[] {20});
    }

    @Test
    void failsOpenAndLaterCallsWhenTheConnectionCloses() {
        CompletableFuture<byte[]> open = sendCall(1);
        awaitRequest(1);

        callee.fetcher.close();
        cluster.setMembers(List.of(caller));

        assertFailure(open, "closed");
        await().atMost(TIMEOUT).until(() -> caller.fetcher.getConnectionCount() == 0);
        assertFailure(sendCall(2), "no peer connection");
    }

    private CompletableFuture<byte[]> sendCall(int request) {
        return caller.fetcher.sendCall(callee.getSelf(), new byte[] {(byte) request});
    }

    private CompletableFuture<byte[]> awaitRequest(int request) {
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> repliesByRequest.containsKey((byte) request));
        return repliesByRequest.get((byte) request);
    }

    private static void assertFailure(CompletableFuture<byte[]> reply, String expectedDetail) {
        assertThat(reply).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining(expectedDetail);
    }
}
