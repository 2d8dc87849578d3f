package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.Member;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.engine.execution.LogReadBudget;
import io.ltq.engine.spi.FetchContext;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.ApiClient.Reply;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.admission.LoadReport;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forwarding, takeover and retention between two nodes. */
class QueryRoutingTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    private final TestNode executor = cluster.startNode();
    private final TestNode peer = cluster.startNode();

    @Test
    void takesOverAQueryThatAnUnreadyMemberAbandoned() {
        OpenStream stream = executor.client().startHeldQuery(null);
        executor.readiness().startDraining();
        executor.service().abandonQueries("test");
        await().until(() -> executor.localQueries().listRunningQueries().isEmpty());
        cluster.pods.releaseHeldDocument();

        assertLastRowAndEnd(peer.client().get(stream.path() + "/results?offset=3"));
    }

    @Test
    void leavesARunningQueryOnAnUnreadyMember() {
        OpenStream stream = executor.client().startHeldQuery(null);
        executor.readiness().startDraining();

        peer.client().resumeQuery(stream.path()).awaitEvent("row");

        assertThat(cluster.getClaimCount(stream.getQueryId())).isZero();
    }

    @Test
    @Timeout(60)
    void answersUnavailableWhileTheLogDoesNotRespond() {
        OpenStream stream = executor.client().startHeldQuery(null);
        CompletableFuture<Reply> resume;
        synchronized (cluster.getStoredLog(stream.getQueryId())) {
            resume = resumeAsync(peer, stream);
            await().atMost(Duration.ofSeconds(30)).until(resume::isDone);
        }

        resume.join().assertProblem(ErrorCode.UNAVAILABLE, "retry");
    }

    @Test
    void returnsValidTraceParentOnceAndCriticalPathFromAnyNode() {
        String traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
        Reply reply = executor.client().runQuery(ApiClient.selectValues("1"), "traceparent", traceParent);
        assertThat(reply.getHeader("traceparent")).isEqualTo(traceParent);

        String path = reply.getHeader("Location");
        Reply status = peer.client().get(path, "traceparent", traceParent);
        assertThat(status.headers().allValues("traceparent")).containsExactly(traceParent);
        assertThat(status.getJson().at("/criticalPath/end/0/url").asText()).isEqualTo(FakePods.ORIGIN + "1");
        for (String invalid :
                List.of(traceParent + "-x", traceParent.replace("b7ad6b7169203331", "0".repeat(16)), "text")) {
            assertThat(peer.client().get(path, "traceparent", invalid).getHeader("traceparent"))
                    .isNull();
        }
    }

    @Test
    void forwardsCallsToTheLiveExecutor() {
        OpenStream stream = executor.client().startHeldQuery(null);
        assertThat(peer.client().get(stream.path()).getJson().path("node").asText())
                .isEqualTo(executor.member().nodeId());
        cluster.pods.releaseHeldDocument();
        assertLastRowAndEnd(peer.client().get(stream.path() + "/results?offset=3"));
        assertThat(cluster.getClaimCount(stream.getQueryId())).isZero();
    }

    @Test
    void answersUnavailableWhileOtherLogsFillTheReadBudget() {
        OpenStream stream = executor.client().startHeldQuery(null);
        cluster.members.remove(executor.member());
        List<LogReadBudget.Reservation> reservations = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (true) {
                        reservations.add(peer.engine().openLogReservation());
                        reservations.get(reservations.size() - 1).addRecordBytes(1);
                    }
                })
                .isInstanceOf(LtqException.class);

        assertThat(peer.client().get(stream.path()).status()).isEqualTo(503);

        reservations.forEach(LogReadBudget.Reservation::close);
        assertThat(peer.client().get(stream.path()).status()).isEqualTo(200);
    }

    @Test
    void takesOverOnceForConcurrentResumes() {
        OpenStream stream = executor.client().startHeldQuery(null);
        TestNode thirdNode = cluster.startNode();
        cluster.members.remove(executor.member());
        List<CompletableFuture<Reply>> resumes = Stream.of(peer, thirdNode, peer, thirdNode)
                .map(node -> resumeAsync(node, stream))
                .toList();
        await().until(() -> cluster.getClaimCount(stream.getQueryId()) > 0);
        cluster.pods.releaseHeldDocument();
        resumes.forEach(resume -> assertLastRowAndEnd(resume.join()));
        assertThat(cluster.getClaimCount(stream.getQueryId())).isEqualTo(1);
        assertThat(stream.events())
                .toIterable()
                .as("the fenced executor's stream")
                .allMatch(event -> event.path("type").asText().equals("progress"));
    }

    @Test
    void formerExecutorServesTheManifestOfItsSuccessor() {
        OpenStream stream = executor.client().startHeldQuery(null);
        cluster.members.remove(executor.member());
        peer.client().send("DELETE", stream.path(), "");

        assertThat(executor.client()
                        .get(stream.path() + "/manifest")
                        .getJson()
                        .path("status")
                        .asText())
                .isEqualTo("partial");
    }

    @Test
    void holdsAResumeUntilAnUnresponsiveExecutorIsRemoved() {
        OpenStream stream = executor.client().startHeldQuery(null);
        CompletableFuture<HttpServerRequest> forwarded = new CompletableFuture<>();
        Member paused = redirectForwardPort(forwarded::complete);
        CompletableFuture<Reply> resume = resumeAsync(peer, stream);
        await().until(forwarded::isDone);
        assertThat(resume).isNotDone();
        cluster.members.remove(paused);
        await().until(() -> cluster.getClaimCount(stream.getQueryId()) > 0);
        cluster.pods.releaseHeldDocument();
        assertLastRowAndEnd(resume.join());
    }

    @Test
    void keepsAForwardedStreamWhoseExecutorIsRemovedButResponds() {
        String path = executor.client().startHeldQuery(null).path();
        OpenStream forwarded = peer.client().resumeQuery(path);
        cluster.members.remove(executor.member());

        // Several heartbeats span a liveness check of the forwarding node.
        for (int count = 0; count < 3; count++) {
            forwarded.awaitEvent("progress");
        }
        cluster.pods.releaseHeldDocument();

        assertThat(forwarded.awaitEvent("end").path("status").asText()).isEqualTo("complete");
    }

    @Test
    void closesAForwardedStreamThatStalls() {
        OpenStream stream = executor.client().startHeldQuery(null);
        redirectForwardPort(request -> request.response().write("{"));
        assertThatThrownBy(resumeAsync(peer, stream)::join).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void closesAForwardedStreamThatItsExecutorResets() {
        OpenStream stream = executor.client().startHeldQuery(null);
        redirectForwardPort(request -> request.response()
                .write("{")
                .onSuccess(unused -> request.response().reset()));
        assertThatThrownBy(resumeAsync(peer, stream)::join).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void resumesAQueryThatItsLiveExecutorAbandoned() {
        OpenStream stream = executor.client().startHeldQuery(null);
        executor.service().abandonQueries("test");
        assertThat(stream.events())
                .toIterable()
                .allMatch(event -> event.path("type").asText().equals("progress"));
        cluster.pods.releaseHeldDocument();
        assertLastRowAndEnd(peer.client().get(stream.path() + "/results?offset=3"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hidesAQueryFromOtherUsers(boolean executorLost) {
        OpenStream stream = executor.client().startHeldQuery(null);
        if (executorLost) {
            cluster.members.remove(executor.member());
        }
        String expectedBody = peer.client().get("/v1/queries/unknown").body();
        for (ApiClient stranger : List.of(
                peer.client().withToken(cluster.issuer.mintToken("bob")),
                peer.client().withToken(null))) {
            for (String suffix : List.of("", "/results", "/manifest", "/rows")) {
                assertThat(stranger.get(stream.path() + suffix).body()).isEqualTo(expectedBody);
            }
            assertThat(stranger.send("DELETE", stream.path(), "").body()).isEqualTo(expectedBody);
        }
        assertThat(cluster.getClaimCount(stream.getQueryId())).isZero();
    }

    @Test
    void requiresThePodCredentialForATakeover() {
        OpenStream stream =
                executor.client().startHeldQuery(new PodCredential.Bearer("first", PodCredential.MAX_EXPIRY));
        cluster.members.remove(executor.member());
        peer.client().get(stream.path() + "/results").assertProblem(ErrorCode.INVALID_REQUEST, "podCredential");
        cluster.pods.releaseHeldDocument();
        assertLastRowAndEnd(peer.client()
                .send(
                        "POST",
                        stream.path() + "/results?offset=3",
                        "{\"podCredential\": {\"type\": \"bearer\", \"token\": \"second\", \"expiresAt\": \""
                                + PodCredential.MAX_EXPIRY + "\"}}"));
        assertThat(cluster.pods.contexts)
                .last()
                .extracting(FetchContext::credential)
                .isEqualTo(new PodCredential.Bearer("second", PodCredential.MAX_EXPIRY));
    }

    @Test
    void reportsTheTimeLostToTheEngineInTheStatus() {
        cluster.pods.faultDelayNanos = Duration.ofSeconds(2).toNanos();
        String path = executor.client().runQuery(selectValues("1")).getHeader("Location");

        JsonNode delay = executor.client().get(path).getJson().path("delay");
        // On a busy machine, the body also waits for the query's thread.
        assertThat(delay.path("msByCause").toString()).matches("\\{\"cluster\":2000(,\"parsers\":[1-9]\\d*)?}");
        assertThat(delay.path("totalMs").asLong())
                .isBetween(2000L, 2001 + delay.at("/msByCause/parsers").asLong());
    }

    @Test
    void cancelsAnInterruptedQuery() {
        OpenStream stream = executor.client().startHeldQuery(null);
        cluster.members.remove(executor.member());
        assertThat(peer.client().get(stream.path()).getJson().path("state").asText())
                .isEqualTo("interrupted");
        JsonNode status = peer.client().send("DELETE", stream.path(), "").getJson();
        assertThat(status.path("status").asText()).isEqualTo("partial");
        assertThat(status.path("rowCount").asInt()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesAnEndedQueryFromItsLogUntilRetentionEnds(boolean executorLost) {
        Reply original = executor.client().runQuery(selectValues("3"));
        String path = original.getHeader("Location");
        if (executorLost) {
            cluster.members.remove(executor.member());
        }
        await().until(executor.service()::isIdle);
        cluster.clock.advanceTime(TestCluster.RETENTION.minusMinutes(1));
        assertThat(peer.client().get(path + "/results").getEvents("row")).isEqualTo(original.getEvents("row"));
        assertThat(cluster.getClaimCount(original.getJson().path("id").asText()))
                .isZero();
        cluster.clock.advanceTime(Duration.ofMinutes(1));

        peer.client().get(path).assertProblem(ErrorCode.QUERY_NOT_FOUND, "retention");
    }

    @Test
    void expiresAQueryOnTimeWhileItsExecutorRuns() {
        Reply original = executor.client().runQuery(selectValues("3"));
        await().until(() -> executor.localQueries().listRunningQueries().isEmpty());
        cluster.underestimateLogAge(original.getJson().path("id").asText(), Duration.ofMinutes(1));

        cluster.clock.advanceTime(TestCluster.RETENTION);

        for (TestNode node : List.of(executor, peer)) {
            node.client().get(original.getHeader("Location")).assertProblem(ErrorCode.QUERY_NOT_FOUND, "retention");
        }
    }

    @Test
    void servesAResultForTheRetentionUnderWhichItWasAccepted() {
        Reply original = executor.client().runQuery(selectValues("3"));
        await().until(() -> executor.localQueries().listRunningQueries().isEmpty());
        cluster.setLogRetention(original.getJson().path("id").asText(), TestCluster.RETENTION.multipliedBy(2));
        cluster.members.remove(executor.member());

        cluster.clock.advanceTime(TestCluster.RETENTION);
        assertThat(peer.client().get(original.getHeader("Location")).status()).isEqualTo(200);

        cluster.clock.advanceTime(TestCluster.RETENTION);
        peer.client().get(original.getHeader("Location")).assertProblem(ErrorCode.QUERY_NOT_FOUND, "retention");
    }

    @Test
    void takesTheAgeOfAnEndedQueryFromItsLogAfterAnOutage() {
        Reply original = executor.client().runQuery(selectValues("3"));
        await().until(() -> executor.localQueries().listRunningQueries().isEmpty());
        cluster.underestimateLogAge(original.getJson().path("id").asText(), Duration.ofMinutes(1));

        executor.localQueries().recordOutage();
        cluster.clock.advanceTime(TestCluster.RETENTION);

        assertThat(executor.client().get(original.getHeader("Location")).status())
                .isEqualTo(200);
    }

    @Test
    void resumesAnInterruptedQueryForAsLongAsItsLogExists() {
        OpenStream stream = executor.client().startHeldQuery(null);
        cluster.members.remove(executor.member());
        cluster.clock.advanceTime(Duration.ofHours(2));

        assertThat(peer.client().get(stream.path()).status()).isEqualTo(200);
    }

    @Test
    void retainsAQueryThroughAStepOfTheWallClock() {
        String path = executor.client().runQuery(selectValues("3")).getHeader("Location");
        await().until(executor.service()::isIdle);
        cluster.clock.stepWallClock(Duration.ofHours(1));
        cluster.clock.advanceTime(Duration.ofMinutes(1));
        // Spans the eviction from memory, after which only the log has the query.
        await().during(Duration.ofMillis(600))
                .until(() -> executor.client().get(path).status() == 200);
        await().until(() -> {
            cluster.clock.advanceTime(TestCluster.RETENTION);
            return executor.client().get(path).status() == 404;
        });
    }

    @Test
    void triesALessLoadedNodeBeforeBusyAndNeverRefusesAResume() {
        OpenStream running = executor.client().startHeldQuery(null);
        cluster.membersWithoutMemory.add(executor.member());
        await().until(() -> executor.client().runQuery(selectValues("1")), reply -> reply.status() != 201)
                .assertProblem(ErrorCode.BUSY, "retry");
        cluster.peerLoads.put(
                peer.member(),
                new PeerLoad(
                        new LoadReport(0, 0, 0, 0, 40_000, 0, LoadReport.Load.NONE, LoadReport.Load.NONE).encodeBytes(),
                        0));
        String path = await().until(() -> executor.client().runQuery(selectValues("1")), reply -> reply.status() == 201)
                .getHeader("Location");
        assertThat(executor.client().get(path).getJson().path("node").asText())
                .isEqualTo(peer.member().nodeId());
        OpenStream interrupted = peer.client().startHeldQuery(null);
        cluster.members.remove(peer.member());
        CompletableFuture<Reply> resume = resumeAsync(executor, interrupted);
        await().until(() -> cluster.getClaimCount(interrupted.getQueryId()) > 0);
        cluster.pods.releaseHeldDocument();
        assertLastRowAndEnd(resume.join());
        running.awaitEvent("end");
    }

    @Test
    void answersUnavailableInsteadOfBusyIfSilentPeerMayRunTheQuery() {
        executor.client().startHeldQuery(null);
        cluster.membersWithoutMemory.add(executor.member());
        await().until(() -> executor.client().runQuery(selectValues("1")).status() == 429);
        int port = vertx.createHttpServer()
                .requestHandler(request -> {})
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Member silent = new Member("silent", 1, "127.0.0.1", 0, port, "unused");
        cluster.members.add(silent);
        cluster.peerLoads.put(
                silent,
                new PeerLoad(
                        new LoadReport(0, 0, 0, 0, 40_000, 0, LoadReport.Load.NONE, LoadReport.Load.NONE).encodeBytes(),
                        0));

        await().atMost(Duration.ofSeconds(30))
                .until(() -> executor.client().runQuery(selectValues("1")), reply -> reply.status() != 429)
                .assertProblem(ErrorCode.UNAVAILABLE, "silent");
    }

    @Test
    void cancelsQueryWithoutKeyWhoseClientDisconnectsBeforeAcceptance() throws IOException {
        cluster.pods.sessionGate = new CompletableFuture<>();
        byte[] body = Json.encodeValue(selectValues("held").build());
        URI url = URI.create(executor.client().baseUrl());
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            String head =
                    "POST /v1/queries HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(executor.client().token(), body.length);
            socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
            socket.getOutputStream().write(body);
            await().atMost(Duration.ofSeconds(30)).until(() -> !cluster.pods.contexts.isEmpty());
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        } finally {
            cluster.pods.sessionGate.complete(null);
        }

        await().atMost(Duration.ofSeconds(30)).until(executor.service()::isIdle);
    }

    @Test
    void answersBusyBeforeVerifyingTheTokenOrParsingTheBody() {
        executor.client().startHeldQuery(null);
        ApiClient unverified = executor.client().withToken("malformed");
        unverified.send("POST", "/v1/queries", "{").assertProblem(ErrorCode.INVALID_TOKEN, "JWT");
        cluster.membersWithoutMemory.add(executor.member());
        await().until(() -> unverified.send("POST", "/v1/queries", "{"), reply -> reply.status() != 401)
                .assertProblem(ErrorCode.BUSY, "retry");
    }

    @Test
    void refusesNewQueriesButEndsRunningOnesWhileDraining() {
        OpenStream stream = executor.client().startHeldQuery(null);
        executor.readiness().startDraining();
        executor.client().runQuery(selectValues("1")).assertProblem(ErrorCode.UNAVAILABLE, "shutting down");
        cluster.pods.releaseHeldDocument();
        assertThat(stream.awaitEvent("end").path("status").asText()).isEqualTo("complete");
    }

    @Test
    void forwardsOverMutualTlsAndRefusesOtherCertificates(@TempDir Path directory) throws IOException {
        ClusterCertificates certificates = ClusterCertificates.generate(directory.resolve("cluster"));
        ClusterCertificates foreign = ClusterCertificates.generate(directory.resolve("foreign"));
        Files.write(foreign.getAuthorityFile(), Files.readAllBytes(certificates.getAuthorityFile()));
        String path = cluster.startNode(certificates)
                .client()
                .runQuery(selectValues("3"))
                .getHeader("Location");
        assertThat(cluster.startNode(certificates).client().get(path).status()).isEqualTo(200);
        cluster.startNode(foreign).client().get(path).assertProblem(ErrorCode.UNAVAILABLE, "retry");
    }

    /** Answers no POST request, with which the peer imports idempotency keys. */
    private Member redirectForwardPort(Consumer<HttpServerRequest> getHandler) {
        int port = vertx.createHttpServer()
                .requestHandler(request -> {
                    if (request.method().equals(HttpMethod.GET)) {
                        getHandler.accept(request);
                    }
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Member member = executor.member();
        Member replacement = new Member(member.nodeId(), member.incarnation(), member.host(), 0, port, member.url());
        cluster.members.set(cluster.members.indexOf(member), replacement);
        return replacement;
    }

    private static CompletableFuture<Reply> resumeAsync(TestNode node, OpenStream stream) {
        return CompletableFuture.supplyAsync(
                () -> node.client().get(stream.path() + "/results?offset=3"), task -> new Thread(task).start());
    }

    private static void assertLastRowAndEnd(Reply reply) {
        assertThat(reply.getEvents("row"))
                .as(reply.body())
                .extracting(row -> row.path("offset") + ":"
                        + row.at("/bindings/value/value").asText())
                .containsExactly("3:0");
        assertThat(reply.getEvents("end").get(0).path("status").asText()).isEqualTo("complete");
    }
}
