package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.TestCluster.TestNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls for a query whose executor has left, while its log is slow to read or does not fit. */
@Timeout(120)
class InterruptedLogTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final CompletableFuture<Void> firstRecovery = new CompletableFuture<>();
    private final AtomicInteger recoveryCount = new AtomicInteger();
    private TestNode peer;
    private OpenStream stream;

    @BeforeEach
    void interruptQuery() {
        cluster.maxEndedBytes = 1 << 20;
        TestNode executor = cluster.startNode();
        peer = cluster.startNode();
        stream = executor.client().startHeldQuery(null);
        cluster.members.remove(executor.member());
    }

    @Test
    void servesStatusFromReadThatOutlastedItsCall() {
        cluster.recoveryDelay = () -> recoveryCount.incrementAndGet() == 1 ? firstRecovery : new CompletableFuture<>();
        peer.client().get(stream.path()).assertProblem(ErrorCode.UNAVAILABLE, "not yet readable");

        firstRecovery.complete(null);

        assertThat(getState(peer)).isEqualTo("interrupted");
        assertThat(peer.client()
                        .withToken(cluster.issuer.mintToken("bob"))
                        .get(stream.path())
                        .status())
                .isEqualTo(404);
    }

    @Test
    void ignoresCachedQueryAfterTakeover() {
        TestNode successor = cluster.startNode();
        assertThat(getState(peer)).isEqualTo("interrupted");
        cluster.pods.releaseHeldDocument();

        successor.client().resumeQuery(stream.path()).awaitEvent("end");
        cluster.members.remove(successor.member());

        assertThat(getState(peer)).isEqualTo("ended");
    }

    @Test
    void dropsQueuedLookupsOfCallsThatTimedOut() {
        LtqException failure = new LtqException(ErrorCode.UNAVAILABLE, "the ledger is unreadable");
        cluster.recoveryDelay =
                () -> recoveryCount.incrementAndGet() == 1 ? firstRecovery : CompletableFuture.completedFuture(null);
        for (int index = 0; index < 2; index++) {
            peer.client().get(stream.path() + "/results").assertProblem(ErrorCode.UNAVAILABLE, "not yet readable");
        }

        firstRecovery.completeExceptionally(failure);

        assertThat(getState(peer)).isEqualTo("interrupted");
        assertThat(recoveryCount).hasValue(2);
    }

    @Test
    void renewsRetentionWhileOtherQueriesLeaveNoRoom() {
        exhaustLogMemory();

        peer.client().get(stream.path() + "/results").assertProblem(ErrorCode.UNAVAILABLE, "retry on any node");

        assertThat(cluster.renewedQueryIds).containsExactly(stream.getQueryId());
    }

    @Test
    void renewsRetentionWhileNoLogCanBeWritten() {
        cluster.isLogWritable = false;

        peer.client().get(stream.path() + "/results").assertProblem(ErrorCode.UNAVAILABLE, "to replicate");

        assertThat(cluster.renewedQueryIds).containsExactly(stream.getQueryId());
    }

    @Test
    void servesEndedQueryWhileNoLogCanBeWritten() {
        endQueryOnRemovedNode();
        cluster.isLogWritable = false;

        assertThat(getState(peer)).isEqualTo("ended");
    }

    @Test
    void doesNotRenewRetentionForAnotherUser() {
        exhaustLogMemory();

        peer.client()
                .withToken(cluster.issuer.mintToken("bob"))
                .get(stream.path() + "/results")
                .assertProblem(ErrorCode.UNAVAILABLE, "needs memory");

        assertThat(cluster.renewedQueryIds).isEmpty();
    }

    @Test
    void doesNotRenewRetentionForEndedQuery() {
        endQueryOnRemovedNode();
        exhaustLogMemory();

        peer.client().get(stream.path() + "/results").assertProblem(ErrorCode.UNAVAILABLE, "needs memory");

        assertThat(cluster.renewedQueryIds).isEmpty();
    }

    private void endQueryOnRemovedNode() {
        TestNode successor = cluster.startNode();
        OpenStream resumed = successor.client().resumeQuery(stream.path());
        cluster.pods.releaseHeldDocument();
        resumed.awaitEvent("end");
        cluster.members.remove(successor.member());
        cluster.renewedQueryIds.clear();
    }

    private void exhaustLogMemory() {
        assertThatThrownBy(() -> {
                    while (true) {
                        peer.engine().openLogReservation().addRecordBytes(1);
                    }
                })
                .isInstanceOf(LtqException.class);
    }

    private String getState(TestNode node) {
        return node.client().get(stream.path()).getJson().path("state").asText();
    }
}
