package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.ErrorCode;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.ApiClient.Reply;
import io.ltq.server.TestCluster.TestNode;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who may start from an earlier query, and on which node. */
class PreviousQueryTest {
    private static final int NOT_USED = -1;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private TestNode executor;
    private TestNode peer;

    @BeforeEach
    void startNodes() {
        cluster.maxEndedBytes = 1 << 20;
        executor = cluster.startNode();
        peer = cluster.startNode();
    }

    @Test
    void reusesDocumentsThroughAnyNode() {
        String id = runRetainingQuery(executor.client(), null);
        assertThat(countReused(executor.client(), id, null)).isEqualTo(2);
        Reply reply = peer.client().runQuery(createRefresh(id));
        assertThat(countReused(reply)).isEqualTo(2);
        assertThat(reply.getEvents("settled")).hasSize(1);
        JsonNode manifest =
                peer.client().get(reply.getHeader("Location") + "/manifest").getJson();
        assertThat(manifest.path("documents"))
                .hasSize(2)
                .allMatch(entry -> entry.path("reused").asBoolean());
    }

    @Test
    void requiresSameUserAndClient() {
        String id = runRetainingQuery(signIn(executor, "alice", "feed"), null);
        for (TestNode node : List.of(executor, peer)) {
            assertThat(countReused(signIn(node, "alice", "feed"), id, null)).isEqualTo(2);
            for (ApiClient other : List.of(
                    signIn(node, "alice", "chat"),
                    signIn(node, "bob", "feed"),
                    node.client(),
                    node.client().withToken(null))) {
                assertThat(countReused(other, id, null)).isEqualTo(NOT_USED);
            }
        }
    }

    @Test
    void requiresSamePodCredential() {
        PodCredential credential = new PodCredential.Bearer(cluster.issuer.mintToken("carol"));
        PodCredential otherCredential = new PodCredential.Bearer(cluster.issuer.mintToken("dave"));
        for (ApiClient client : List.of(peer.client(), peer.client().withToken(null))) {
            String id = runRetainingQuery(executor.client().withToken(client.token()), credential);
            assertThat(countReused(client, id, credential)).isEqualTo(2);
            assertThat(countReused(client, id, otherCredential)).isEqualTo(NOT_USED);
            assertThat(countReused(client, id, null)).isEqualTo(NOT_USED);
            assertThat(countReused(client, runRetainingQuery(client, null), credential))
                    .isEqualTo(NOT_USED);
        }
    }

    @Test
    void keepsAnonymousQueryAmongAnonymousCallers() {
        String id = runRetainingQuery(executor.client().withToken(null), null);
        assertThat(countReused(peer.client().withToken(null), id, null)).isEqualTo(2);
        assertThat(countReused(peer.client(), id, null)).isEqualTo(NOT_USED);
    }

    @Test
    void dropsDocumentsWhenResumeBringsAnotherClientsToken() {
        OpenStream stream =
                executor.client().startQuery(selectValues("1", "absent", "held").setRetainDocuments(true));
        stream.awaitEvent("row");
        signIn(executor, "alice", "chat").resumeQuery(stream.path()).awaitEvent("row");
        assertThat(countReused(executor.client(), stream.getQueryId(), null)).isZero();
    }

    @Test
    void usesLogOfPreviousQueryAfterItsNodeIsLost() {
        String id = runRetainingQuery(executor.client(), null);
        cluster.members.remove(executor.member());
        assertThat(countReused(peer.client(), id, null)).isZero();
    }

    @Test
    void ignoresUnknownAndExpiredIds() {
        assertThat(countReused(peer.client(), "no such id", null)).isEqualTo(NOT_USED);
        String id = runRetainingQuery(executor.client(), null);
        assertThat(executor.engine().getStatistics().getRetainedDocumentBytes()).isPositive();
        await().until(() -> executor.localQueries().listRunningQueries().isEmpty());
        cluster.clock.advanceTime(TestCluster.RETENTION.plusSeconds(1));
        assertThat(countReused(peer.client(), id, null)).isEqualTo(NOT_USED);
        await().until(() -> executor.engine().getStatistics().getRetainedDocumentBytes() == 0);
    }

    @Test
    void replaysPreviousUsedForRepeatedKey() {
        String id = runRetainingQuery(executor.client(), null);
        Reply first = peer.client().runQuery(createRefresh(id), "Idempotency-Key", "key");
        cluster.members.remove(executor.member());
        Reply repeated = peer.client().runQuery(createRefresh(id), "Idempotency-Key", "key");
        assertThat(repeated.getEvents("accepted")).isEqualTo(first.getEvents("accepted"));
        assertThat(countReused(repeated)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "prefetch|\"https://pod.invalid/\"",
                "prefetch|[null]",
                "changed|[1]",
                "retainDocuments|\"true\"",
                "retainDocuments|1",
                "previous|7",
                "reuseSeconds|5",
                "settleMs|\"600\"",
                "settleMs|0.5",
                "priority|\"low\""
            })
    void namesInvalidField(String name, String json) {
        executor.client()
                .send("POST", "/v1/queries", "{\"query\":\"ASK {}\",\"" + name + "\":" + json + "}")
                .assertProblem(ErrorCode.INVALID_REQUEST, name);
    }

    private ApiClient signIn(TestNode node, String subject, String clientId) {
        return node.client()
                .withToken(cluster.issuer.signClaims(
                        claims -> claims.subject(subject).claim("client_id", clientId)));
    }

    private static String runRetainingQuery(ApiClient client, PodCredential credential) {
        return client.runQuery(
                        selectValues("1", "absent").setRetainDocuments(true).setPodCredential(credential))
                .getEvents("accepted")
                .get(0)
                .path("id")
                .asText();
    }

    private static QueryRequest.Builder createRefresh(String previousId) {
        return selectValues("1", "absent").setPrevious(previousId).setReuseSeconds(3_600);
    }

    private static int countReused(ApiClient client, String previousId, PodCredential credential) {
        return countReused(client.runQuery(createRefresh(previousId).setPodCredential(credential)));
    }

    private static int countReused(Reply reply) {
        assertThat(reply.getEvents("row")).as(reply.body()).hasSize(1);
        int reusedCount =
                reply.getEvents("end").get(0).path("counts").get("reused").asInt();
        if (reply.getEvents("accepted").get(0).get("previousUsed").asBoolean()) {
            return reusedCount;
        }
        assertThat(reusedCount).isZero();
        return NOT_USED;
    }
}
