package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static io.ltq.server.idempotency.IdempotencyKey.FIRST_ATTEMPT_HEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.ErrorCode;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.Member;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.ApiClient.Reply;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.idempotency.IdempotencyKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IdempotencyTest {
    private static final String HEADER = IdempotencyKey.HEADER;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final List<TestNode> nodes = startNodes(3);
    private final ApiClient client = nodes.get(0).client();
    private final String key = UUID.randomUUID().toString();

    @Test
    void replaysQueryOfDrainingNode() {
        String location = getLocation(runQuery(client));
        nodes.get(0).readiness().startDraining();

        assertThat(getLocation(runQuery(nodes.get(1).client()))).isEqualTo(location);
    }

    @Test
    void replaysEndedQueryOnEveryNodeWithoutFetching() {
        Reply first = runQuery(client);

        for (TestNode node : nodes) {
            Reply repeated = node.client().runQuery(selectValues("3"), HEADER, "\"" + key + "\"");
            assertThat(getLocation(repeated)).isEqualTo(getLocation(first));
            assertThat(repeated.getEvents("row")).hasSize(3).isEqualTo(first.getEvents("row"));
        }
        assertThat(cluster.pods.contexts).hasSize(1);
    }

    @Test
    void startsOneQueryForSimultaneousRequests() {
        sendSimultaneousRequests(false);

        assertThat(cluster.pods.contexts).hasSize(20);
    }

    @Test
    void acceptsOneQueryAlthoughEveryRequestClaimsToBeFirst() {
        sendSimultaneousRequests(true);

        await().until(() -> nodes.stream()
                .allMatch(node -> node.localQueries().listRunningQueries().isEmpty()));
        assertThat(cluster.logs.values())
                .filteredOn(log -> log.testBoundaryRecords((first, last) -> true))
                .hasSize(20);
    }

    @Test
    void fetchesButAcceptsNoFirstAttemptWithoutMajorityOfRegistrars() {
        List<Member> members = List.copyOf(cluster.members);
        await().until(() -> nodes.stream().allMatch(cluster::hasCaughtUp));
        IntStream.of(1, 2).forEach(index -> cluster.members.set(index, createUnreachableMember(members.get(index))));

        client.runQuery(selectValues("3"), HEADER, key, FIRST_ATTEMPT_HEADER, "true")
                .assertProblem(ErrorCode.UNAVAILABLE, "too few of the nodes");

        assertThat(cluster.pods.contexts).hasSize(1);
        assertThat(cluster.logs.values()).noneMatch(log -> log.testBoundaryRecords((first, last) -> true));
    }

    private void sendSimultaneousRequests(boolean isFirstAttempt) {
        for (int round = 0; round < 20; round++) {
            String sharedKey = key + round;
            List<CompletableFuture<Reply>> replies = IntStream.range(0, 6)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> nodes.get(index % 3)
                                    .client()
                                    .runQuery(
                                            selectValues("3"),
                                            HEADER,
                                            sharedKey,
                                            FIRST_ATTEMPT_HEADER,
                                            String.valueOf(isFirstAttempt)),
                            task -> new Thread(task).start()))
                    .toList();

            assertThat(replies.stream().map(reply -> getLocation(reply.join())).distinct())
                    .hasSize(1);
            assertThat(replies)
                    .allSatisfy(
                            reply -> assertThat(reply.join().getEvents("row")).hasSize(3));
        }
    }

    @Test
    void takesOverQueryOfLostNodeWithNewCredential() {
        QueryRequest.Builder request =
                selectValues("3", "held").setPodCredential(new PodCredential.Bearer("first", PodCredential.MAX_EXPIRY));
        OpenStream stream = client.startQuery(request, HEADER, key);
        stream.awaitEvent("row");
        cluster.members.remove(nodes.get(0).member());

        OpenStream repeated = nodes.get(1)
                .client()
                .startQuery(
                        request.setPodCredential(new PodCredential.Bearer("second", PodCredential.MAX_EXPIRY)),
                        HEADER,
                        key);

        assertThat(repeated.path()).isEqualTo(stream.path());
        assertThat(repeated.awaitEvent("row").path("offset").asInt()).isZero();
        assertThat(cluster.getClaimCount(stream.getQueryId())).isOne();
        assertThat(cluster.pods.contexts.get(1).credential())
                .isEqualTo(new PodCredential.Bearer("second", PodCredential.MAX_EXPIRY));
    }

    @Test
    void keepsKeysWhileEveryNodeIsReplaced() {
        String location = getLocation(runQuery(client));

        TestNode successor = nodes.get(0);
        for (TestNode node : nodes) {
            cluster.members.remove(node.member());
            successor = cluster.startNode();
            TestNode started = successor;
            await().until(() -> cluster.hasCaughtUp(started));
        }

        assertThat(getLocation(runQuery(successor.client()))).isEqualTo(location);
    }

    @Test
    void keepsKeysWhileSeveralNodesJoinTogether() {
        String location = getLocation(runQuery(client));

        for (TestNode joining : cluster.startJoiningNodes(nodes.get(0))) {
            assertThat(getLocation(runQuery(joining.client()))).isEqualTo(location);
            joining.client()
                    .runQuery(selectValues("2"), HEADER, key)
                    .assertProblem(ErrorCode.IDEMPOTENCY_KEY_REUSED, "another body");
        }
        assertThat(cluster.pods.contexts).hasSize(1);
    }

    @Test
    void refusesKeyWithAnotherBodyOnEveryNode() {
        runQuery(client);

        for (TestNode node : nodes) {
            node.client()
                    .runQuery(selectValues("3").setMaxDocuments(7), HEADER, key)
                    .assertProblem(ErrorCode.IDEMPOTENCY_KEY_REUSED, "another body");
        }
    }

    @Test
    void scopesKeyToItsUser() {
        ApiClient anonymous = client.withToken(null);
        List<String> locations = Stream.of(
                        client, client.withToken(cluster.issuer.mintToken("bob")), anonymous, anonymous)
                .map(sender -> getLocation(runQuery(sender)))
                .toList();

        assertThat(Set.copyOf(locations)).hasSize(3);
        assertThat(locations.get(3)).isEqualTo(locations.get(2));
    }

    @Test
    void refusalBindsNoKeyAndRepetitionIsNeverBusy() {
        client.runQuery(QueryRequest.newBuilder("SELCT"), HEADER, key).assertProblem(ErrorCode.INVALID_QUERY, "SELCT");
        String location = getLocation(runQuery(client));
        // An idle node refuses nothing, and a node may pass a query to a peer.
        Set<String> executorIds = new HashSet<>();
        await().until(() -> {
            nodes.forEach(node -> executorIds.add(
                    client.get(node.client().startHeldQuery(null).path())
                            .getJson()
                            .path("node")
                            .asText()));
            return executorIds.size() == nodes.size();
        });
        cluster.membersWithoutMemory.addAll(cluster.members);
        await().until(() -> nodes.stream()
                .allMatch(node -> node.client().runQuery(selectValues("1")).status() == 429));

        client.runQuery(selectValues("1"), HEADER, key + "new").assertProblem(ErrorCode.BUSY, "fill its memory");
        nodes.forEach(node -> assertThat(getLocation(runQuery(node.client()))).isEqualTo(location));

        List<Member> members = List.copyOf(cluster.members);
        IntStream.of(1, 2).forEach(index -> cluster.members.set(index, createUnreachableMember(members.get(index))));
        client.runQuery(selectValues("1"), HEADER, key + "undecided")
                .assertProblem(ErrorCode.UNAVAILABLE, "too few of the nodes");
        IntStream.of(1, 2).forEach(index -> cluster.members.set(index, members.get(index)));

        cluster.membersWithoutMemory.clear();
        await().until(() ->
                client.runQuery(selectValues("2"), HEADER, key + "new").status() == 201);
    }

    @Test
    void startsNewQueryAfterRetention() {
        String location = getLocation(runQuery(client));
        cluster.clock.advanceTime(TestCluster.RETENTION.plusSeconds(1));

        String newLocation = getLocation(nodes.get(1).client().runQuery(selectValues("2"), HEADER, key));

        assertThat(newLocation).isNotEqualTo(location);
        assertThat(getLocation(client.runQuery(selectValues("2"), HEADER, key))).isEqualTo(newLocation);
    }

    @Test
    void needsMajorityOfRegistrarsAndReplacesBindingOfQueryThatNeverStarted() {
        List<Member> members = List.copyOf(cluster.members);
        await().until(() -> nodes.stream().allMatch(cluster::hasCaughtUp));
        cluster.members.set(1, createUnreachableMember(members.get(1)));
        assertThat(client.runQuery(selectValues("3"), HEADER, key + "other").status())
                .isEqualTo(201);

        cluster.members.set(2, createUnreachableMember(members.get(2)));
        runQuery(client).assertProblem(ErrorCode.UNAVAILABLE, "too few of the nodes");

        IntStream.of(1, 2).forEach(index -> cluster.members.set(index, members.get(index)));
        assertThat(getLocation(runQuery(client)))
                .isEqualTo(getLocation(runQuery(nodes.get(2).client())));
        assertThat(cluster.pods.contexts).hasSize(2);
    }

    @Test
    void refusesMalformedOrGuessableKey() {
        client.runQuery(selectValues("3"), HEADER, "a".repeat(256))
                .assertProblem(ErrorCode.INVALID_REQUEST, "1 to 255");
        client.runQuery(selectValues("3"), HEADER, "a", HEADER, "b").assertProblem(ErrorCode.INVALID_REQUEST, "once");
        client.withToken(null)
                .runQuery(selectValues("3"), HEADER, "feed-1")
                .assertProblem(ErrorCode.INVALID_REQUEST, "128 random bits");
        assertThat(client.runQuery(selectValues("3"), HEADER, "feed-1").status())
                .isEqualTo(201);
    }

    @Test
    void hidesBindingsFromClients() {
        client.send("POST", "/internal/key-bindings", "{}").assertProblem(ErrorCode.NOT_FOUND, "only nodes");
    }

    private List<TestNode> startNodes(int count) {
        return Stream.generate(cluster::startNode).limit(count).toList();
    }

    private Reply runQuery(ApiClient sender) {
        return sender.runQuery(selectValues("3"), HEADER, key);
    }

    private static String getLocation(Reply reply) {
        assertThat(reply.status()).as(reply.body()).isEqualTo(201);
        return reply.getHeader("Location");
    }

    /** Nothing listens on the reserved port. */
    private static Member createUnreachableMember(Member member) {
        return new Member(
                member.nodeId(), member.incarnation(), member.host(), 0, TestPorts.reserveRange(), member.url());
    }
}
