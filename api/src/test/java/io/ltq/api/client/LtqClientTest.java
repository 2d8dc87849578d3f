package io.ltq.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.RdfTerm;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LtqClientTest {
    private record Reply(int status, String body, boolean staysOpen) {}

    private record Request(int port, String line, String authorization, String body) {}

    private static final QueryRequest QUERY = QueryRequest.newBuilder("ASK {}").build();
    private static final String ACCEPTED = "{\"type\":\"accepted\",\"id\":\"q1\"}\n";
    private static final String END = "{\"type\":\"end\",\"status\":\"complete\"}\n";

    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();
    private final List<String> firstAttemptHeaders = new CopyOnWriteArrayList<>();
    private final List<String> ownerHeaders = new CopyOnWriteArrayList<>();
    private final List<HttpServer> servers = new ArrayList<>();
    private LtqClient.Builder builder;

    @BeforeEach
    void startServers() throws IOException {
        List<URI> urls = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.createContext("/", this::sendNextReply);
            server.start();
            servers.add(server);
            urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/"));
        }
        builder = LtqClient.newBuilder(urls).setResponseTimeout(Duration.ofSeconds(30));
    }

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void sendsTheCurrentCredentialWithEachAttemptOfAResume() {
        replies.addAll(List.of(createProblem(ErrorCode.UNAVAILABLE), new Reply(200, ACCEPTED + END, false)));

        createSignedInClient(() -> "token-" + requests.size())
                .resumeQuery("q1", 0)
                .close();

        assertThat(requests.get(1).body()).contains("token-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheStreamWhenARenewalFails(boolean failsInSession) {
        String progress = "{\"type\":\"progress\"}\n";
        replies.add(new Reply(201, ACCEPTED + progress + progress + formatRow(0) + END, false));
        Stream.generate(() -> createProblem(ErrorCode.QUERY_NOT_FOUND))
                .limit(10)
                .forEach(replies::add);
        AtomicInteger callCount = new AtomicInteger();
        LtqClient client = createSignedInClient(() -> {
            if (callCount.incrementAndGet() == 2 && failsInSession) {
                throw new IllegalStateException("the session cannot refresh its token");
            }
            return "token-" + callCount;
        });

        assertThat(describeEvents(client.submitQuery(QUERY)))
                .containsExactly("Accepted", "Progress", "Progress", "0", "End");
    }

    @Test
    void renewsTheCredentialForAReaderThatIsBehind() throws InterruptedException {
        replies.add(new Reply(201, ACCEPTED + formatRow(0) + formatRow(1) + END, false));
        replies.add(new Reply(200, ACCEPTED + END, false));
        try (QueryStream stream =
                createSignedInClient(() -> "token-" + requests.size()).submitQuery(QUERY)) {
            stream.readEvent();
            Thread.sleep(1_100);
            stream.readEvent();
        }

        assertThat(requests.get(1).body()).contains("token-1");
    }

    @Test
    void repeatsACallWhoseProofWasSpent() {
        replies.addAll(List.of(createProblem(ErrorCode.INVALID_TOKEN), new Reply(200, "{\"start\":20}", false)));

        assertThat(builder.build().getRows("q1", 20, 10).start()).isEqualTo(20);
    }

    @Test
    void namesTheQuerysCredentialIfTheTokenDoesNotFindIt() {
        replies.addAll(List.of(
                new Reply(201, ACCEPTED + END, false),
                createProblem(ErrorCode.QUERY_NOT_FOUND),
                new Reply(200, "{}", false)));
        LtqClient client = createSignedInClient(() -> "token-" + requests.size());
        client.submitQuery(QUERY).close();

        client.cancelQuery("q1");

        assertThat(ownerHeaders).containsExactly(null, null, "{\"type\":\"bearer\",\"token\":\"token-0\"}");
    }

    @Test
    void sendsTheQuerysCredentialAtOnceIfTheSessionHasNoHeaders() {
        replies.addAll(List.of(new Reply(201, ACCEPTED + END, false), new Reply(200, ACCEPTED + END, false)));
        LtqClient client = createSessionClient(Map.of(), () -> "token-" + requests.size());
        client.submitQuery(QUERY).close();

        client.resumeQuery("q1", 0).close();

        assertThat(ownerHeaders.get(1)).contains("token-0");
    }

    @Test
    void triesTheCurrentCredentialIfThatOfAResumeNoLongerFindsTheQuery() {
        replies.addAll(List.of(
                new Reply(200, ACCEPTED + END, false),
                createProblem(ErrorCode.QUERY_NOT_FOUND),
                createProblem(ErrorCode.QUERY_NOT_FOUND),
                new Reply(200, "{}", false)));
        LtqClient client = createSignedInClient(() -> requests.isEmpty() ? "expired" : "current");
        client.resumeQuery("q1", 0).close();

        client.cancelQuery("q1");

        assertThat(ownerHeaders.get(2)).contains("expired");
        assertThat(ownerHeaders.get(3)).contains("current");
    }

    @Test
    void stopsResumingOnceClosed() {
        replies.add(new Reply(201, ACCEPTED, false));
        Stream.generate(() -> createProblem(ErrorCode.UNAVAILABLE)).limit(1_000).forEach(replies::add);
        AtomicReference<QueryStream> stream = new AtomicReference<>();
        stream.set(builder.setRetryTimeout(Duration.ofSeconds(20))
                .build()
                .withObserver(attempt -> {
                    if (attempt.httpStatus() == 503) {
                        stream.get().close();
                    }
                })
                .submitQuery(QUERY));

        assertThat(describeEvents(stream.get())).containsExactly("Accepted");
        assertThat(requests).hasSize(2);
    }

    @Test
    void repeatsSubmissionWithItsKey() {
        replies.add(new Reply(503, "", false));
        Stream.generate(() -> new Reply(201, ACCEPTED + END, false)).limit(3).forEach(replies::add);
        LtqClient client = builder.build();

        client.submitQuery(QUERY).close();
        client.submitQuery(QUERY).close();
        client.submitQuery(QUERY, "feed-1").close();

        assertThat(idempotencyKeys.get(0))
                .matches("[0-9a-f]{32}")
                .isEqualTo(idempotencyKeys.get(1))
                .isNotEqualTo(idempotencyKeys.get(2));
        assertThat(firstAttemptHeaders).containsExactly("true", null, "true", null);
        assertThat(idempotencyKeys.get(3)).isEqualTo("feed-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"sub":"alice","exp":9000000000}           | {"sub":"alice"}           | true
            {"webid":"a","sub":"1","exp":9000000000}   | {"webid":"a","sub":"2"}   | true
            {"sub":"alice","exp":1}                    | {"sub":"alice"}           | true
            {"sub":"alice"}                            | {"sub":"alice","jti":"2"} | true
            {"sub":"alice"}                            | {"sub":"alice"}           | false
            {"sub":"alice","exp":9000000000}           | {"sub":"bob"}             | false
            {"iss":"a","sub":"alice","exp":9000000000} | {"iss":"b","sub":"alice"} | false
            no JSON                                    | also no JSON              | true
            """)
    void repeatsSubmissionWithCurrentTokenAndNamesTheUsersFirstAsOwner(
            String firstClaims, String nextClaims, boolean expectsOwnerHeader) {
        replies.addAll(List.of(
                new Reply(503, "", false),
                new Reply(201, ACCEPTED + END, false),
                createProblem(ErrorCode.QUERY_NOT_FOUND),
                new Reply(200, "{}", false)));
        List<String> tokens = Stream.of(firstClaims, nextClaims)
                .map(claims -> "e30." + Base64.getUrlEncoder().encodeToString(claims.getBytes(UTF_8)) + ".signature")
                .toList();
        LtqClient client = createSignedInClient(() -> tokens.get(requests.isEmpty() ? 0 : 1));

        client.submitQuery(QUERY).close();
        client.getStatus("q1");

        assertThat(requests.get(1).body()).contains(tokens.get(1));
        assertThat(ownerHeaders.get(1)).isEqualTo(expectsOwnerHeader ? ownerHeaders.get(3) : null);
        assertThat(ownerHeaders.get(3)).contains(tokens.get(expectsOwnerHeader ? 0 : 1));
    }

    @Test
    void addsNoCredentialToAQueryThatWasSubmittedWithoutOne() {
        replies.add(new Reply(201, ACCEPTED + formatRow(0), false));
        replies.addAll(Collections.nCopies(2, new Reply(200, ACCEPTED + END, false)));
        LtqClient client = createSignedInClient(() -> requests.isEmpty() ? null : "later");

        assertThat(describeEvents(client.submitQuery(QUERY))).containsExactly("Accepted", "0", "End");

        assertThat(requests)
                .extracting(Request::line)
                .containsExactly("POST /v1/queries", "GET /v1/queries/q1/results?offset=1");
    }

    @Test
    void resumesCutStreamOnAnotherServerWithCredentialAndRefreshedToken() {
        replies.add(new Reply(201, ACCEPTED + formatRow(0) + "{\"type\":\"row\",\"off", false));
        replies.add(new Reply(200, ACCEPTED + "{\"type\":\"future\"}\n" + formatRow(1) + END, false));
        AtomicInteger tokenCount = new AtomicInteger();
        LtqClient client = builder.setTokenSupplier(() -> "t" + tokenCount.incrementAndGet())
                .build();
        QueryRequest query = QueryRequest.newBuilder("ASK {}")
                .setPodCredential(new PodCredential.Bearer("pod"))
                .build();

        assertThat(describeEvents(client.submitQuery(query))).containsExactly("Accepted", "0", "1", "End");
        Request resume = requests.get(1);
        assertThat(resume.port()).isNotEqualTo(requests.get(0).port());
        assertThat(resume.line()).isEqualTo("POST /v1/queries/q1/results?offset=1");
        assertThat(resume.authorization()).isEqualTo("Bearer t2");
        assertThat(resume.body()).isEqualTo("{\"podCredential\":{\"type\":\"bearer\",\"token\":\"pod\"}}");
    }

    @Test
    void signsEachAttemptAndPassesRenewedCredentialToRunningQuery() {
        replies.add(new Reply(503, "", false));
        replies.add(new Reply(201, ACCEPTED + formatRow(0) + "{\"type\":\"progress\"}\n" + formatRow(1) + END, false));
        replies.add(new Reply(200, ACCEPTED + formatRow(1) + END, false));
        AtomicInteger attemptCount = new AtomicInteger();
        SignIn signIn = new SignIn() {
            @Override
            public Map<String, String> createHeaders(String method, URI url) {
                return Map.of("Authorization", attemptCount.incrementAndGet() + " " + method + " " + url.getPath());
            }

            @Override
            public PodCredential getPodCredential() {
                return new PodCredential.Bearer(attemptCount.get() < 2 ? "first" : "renewed");
            }
        };

        assertThat(describeEvents(builder.setSignIn(signIn).build().submitQuery(QUERY)))
                .containsExactly("Accepted", "0", "Progress", "1", "End");
        assertThat(requests)
                .extracting(Request::authorization)
                .containsExactly("1 POST /v1/queries", "2 POST /v1/queries", "3 POST /v1/queries/q1/results");
        assertThat(requests.get(1).body()).contains("first");
        assertThat(requests.get(2).body()).contains("renewed");
    }

    @Test
    void rejectsEndBeforeLastRow() {
        replies.add(new Reply(201, ACCEPTED + formatRow(0) + "{\"type\":\"end\",\"rowCount\":2}\n", false));

        assertThatThrownBy(() -> describeEvents(builder.build().submitQuery(QUERY)))
                .hasMessageContaining("ended the stream at offset 1, expected 2");
    }

    @Test
    void readsLiteralBeyondDefaultLimitOfJackson() {
        String value = "a".repeat(StreamReadConstraints.DEFAULT_MAX_STRING_LEN + 1);
        String row = "{\"type\":\"row\",\"bindings\":{\"x\":{\"value\":\"" + value + "\"}}}\n";
        replies.add(new Reply(201, ACCEPTED + row + END, false));
        LtqClient client = builder.setSilenceTimeout(Duration.ofMinutes(1)).build();

        assertThat(describeEvents(client.submitQuery(QUERY))).containsExactly("Accepted", "0", "End");
    }

    @Test
    void resumesSilentStreamThroughUnavailableReplies() {
        replies.add(new Reply(201, ACCEPTED + formatRow(0), true));
        replies.add(createProblem(ErrorCode.UNAVAILABLE));
        replies.add(new Reply(200, ACCEPTED + END, false));
        List<ConnectionAttempt> attempts = new ArrayList<>();

        assertThat(describeEvents(builder.build().withObserver(attempts::add).submitQuery(QUERY)))
                .containsExactly("Accepted", "0", "End");
        assertThat(attempts).extracting(ConnectionAttempt::httpStatus).containsExactly(201, 503, 200);
        assertThat(requests.get(2).line()).isEqualTo("GET /v1/queries/q1/results?offset=1");
    }

    @Test
    void limitsFirstAttemptOfResumeToSilenceTimeout() throws IOException {
        try (ServerSocket pausedServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            LtqClient client = LtqClient.newBuilder(
                            List.of(URI.create("http://127.0.0.1:" + pausedServer.getLocalPort())))
                    .setResponseTimeout(Duration.ofHours(1))
                    .setSilenceTimeout(Duration.ofMillis(200))
                    .setRetryTimeout(Duration.ZERO)
                    .build();

            assertThat(CompletableFuture.supplyAsync(() -> client.resumeQuery("q1", 0)))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withMessageContaining("no answer from");
        }
    }

    @Test
    void rejectsRepeatedOffset() {
        replies.add(new Reply(200, ACCEPTED + formatRow(3) + formatRow(3) + END, false));

        assertThatThrownBy(() -> describeEvents(builder.build().resumeQuery("q1", 3)))
                .hasMessageContaining("offset 3, expected 4");
    }

    @Test
    void retriesBusyUnlessBusyTimeoutIsZero() {
        replies.addAll(List.of(
                createProblem(ErrorCode.BUSY), createProblem(ErrorCode.BUSY), new Reply(201, ACCEPTED + END, false)));

        LtqClient defaultClient = builder.build();

        assertThatThrownBy(() -> builder.setBusyTimeout(Duration.ZERO).build().submitQuery(QUERY))
                .isInstanceOfSatisfying(
                        LtqException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY));
        assertThat(describeEvents(defaultClient.submitQuery(QUERY))).containsExactly("Accepted", "End");
    }

    @Test
    void namesThePredecessorOfARefreshAndANextPageAndInheritsNothingThatConcernedOnlyIt() {
        Stream.of("q1", "q2", "q3").forEach(id -> replies.add(createAnswer(id)));
        RdfTerm first = RdfTerm.ofIri("urn:first");
        RdfTerm second = RdfTerm.ofIri("urn:second");
        List<String> urls = List.of("https://pod.example/");
        QueryRequest base = QUERY.toBuilder()
                .setParameters(Map.of("me", first, "until", first))
                .build();

        builder.build()
                .submitQuery(base.toBuilder().setPrefetch(urls).build())
                .collectResult()
                .refresh(urls, 5)
                .collectResult()
                .loadNextPage(Map.of("until", second))
                .close();

        assertThat(requests.subList(1, 3))
                .extracting(request -> Json.MAPPER.readValue(request.body(), QueryRequest.class))
                .containsExactly(
                        base.toBuilder()
                                .setRetainDocuments(true)
                                .setPrevious("q1")
                                .setReuseSeconds(5)
                                .setChanged(urls)
                                .build(),
                        base.toBuilder()
                                .setRetainDocuments(true)
                                .setPrevious("q2")
                                .setReuseSeconds(60)
                                .setParameters(Map.of("me", first, "until", second))
                                .build());
    }

    @Test
    void watchesThroughAnUnchangedAnswerAndABusyClusterUntilClosed() {
        Reply manifest = new Reply(200, "{\"documents\":[]}", false);
        Reply oneRow = new Reply(201, ACCEPTED + formatRow(0) + "{\"type\":\"end\",\"rowCount\":1}\n", false);
        replies.addAll(List.of(
                createAnswer("q8"), manifest, createAnswer("q9"), createProblem(ErrorCode.BUSY), oneRow, manifest));
        replies.add(createProblem(ErrorCode.INVALID_REQUEST));
        LtqClient client = builder.setBusyTimeout(Duration.ZERO).build();
        QueryWatch watch = client.submitQuery(QUERY).collectResult().watch(Duration.ofMillis(1));

        WatchUpdate update = watch.readUpdate();

        assertThat(update.result().id()).isEqualTo("q1");
        assertThat(update.addedRows()).containsExactly(Map.of());
        assertThat(requests.get(4).body()).contains("\"previous\":\"q9\"");
        assertThatThrownBy(watch::readUpdate).hasMessage("cause");
        watch.close();
        assertThat(watch.readUpdate()).isNull();
    }

    @Test
    void collectsNoResultFromAFailedOrPartlyReadStream() {
        replies.add(
                new Reply(201, ACCEPTED + "{\"type\":\"error\",\"code\":\"cancelled\",\"detail\":\"cause\"}\n", false));
        replies.add(new Reply(201, ACCEPTED + formatRow(0) + formatRow(1) + END, false));
        LtqClient client = builder.build();

        assertThatThrownBy(client.submitQuery(QUERY)::collectResult).hasMessage("cause");
        SubmittedQuery query = client.submitQuery(QUERY);
        query.readEvent();
        query.readEvent();
        assertThatThrownBy(query::collectResult).hasMessageContaining("1 rows were read before");
    }

    @Test
    void throwsProblemDetailWithoutRetry() {
        replies.add(createProblem(ErrorCode.QUERY_NOT_FOUND));

        assertThatThrownBy(() -> builder.build().getStatus("q1"))
                .isInstanceOf(LtqException.class)
                .hasMessage("cause");
        assertThat(requests).hasSize(1);
    }

    @Test
    void omitsMalformedTokenFromException() {
        assertThatThrownBy(() ->
                        builder.setTokenSupplier(() -> "secret\nx").build().getStatus("q1"))
                .isInstanceOf(LtqException.class)
                .hasMessageNotContaining("secret")
                .hasNoCause();
    }

    @Test
    void encodesParametersOfPlainCalls() {
        replies.addAll(List.of(
                new Reply(200, "{\"rowCount\":7}", false),
                new Reply(200, "{\"start\":20}", false),
                new Reply(202, "{}", false)));
        LtqClient client = builder.build();

        assertThat(client.getManifest("q1", Outcome.NOT_RDF, "a&b").rowCount()).isEqualTo(7);
        assertThat(client.getRows("q1", 20, 10).start()).isEqualTo(20);
        client.cancelQuery("q1");
        assertThat(requests)
                .extracting(Request::line)
                .containsExactly(
                        "GET /v1/queries/q1/manifest?outcome=not_rdf&urlPrefix=a%26b",
                        "GET /v1/queries/q1/rows?start=20&limit=10", "DELETE /v1/queries/q1");
    }

    private void sendNextReply(HttpExchange exchange) throws IOException {
        requests.add(new Request(
                exchange.getLocalAddress().getPort(),
                exchange.getRequestMethod() + " " + exchange.getRequestURI(),
                exchange.getRequestHeaders().getFirst("Authorization"),
                new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
        idempotencyKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
        Reply reply = replies.remove();
        exchange.getResponseHeaders().add("Retry-After", "0");
        exchange.getResponseHeaders()
                .add("WWW-Authenticate", reply.status() == 401 ? "DPoP error=\"invalid_dpop_proof\"" : "");
        firstAttemptHeaders.add(exchange.getRequestHeaders().getFirst("Ltq-First-Attempt"));
        ownerHeaders.add(exchange.getRequestHeaders().getFirst(PodCredential.HEADER_NAME));
        exchange.sendResponseHeaders(reply.status(), 0);
        exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
        exchange.getResponseBody().flush();
        if (!reply.staysOpen()) {
            exchange.close();
        }
    }

    private LtqClient createSignedInClient(Supplier<String> podTokens) {
        return createSessionClient(Map.of("Authorization", "Bearer token"), podTokens);
    }

    private LtqClient createSessionClient(Map<String, String> headers, Supplier<String> podTokens) {
        return builder.setSignIn(new SignIn() {
                    @Override
                    public Map<String, String> createHeaders(String method, URI url) {
                        return headers;
                    }

                    @Override
                    public PodCredential getPodCredential() {
                        String token = podTokens.get();
                        return token == null ? null : new PodCredential.Bearer(token);
                    }
                })
                .build();
    }

    private static Reply createProblem(ErrorCode code) {
        return new Reply(code.getHttpStatus(), "{\"code\":\"" + code.getWireName() + "\",\"detail\":\"cause\"}", false);
    }

    private static Reply createAnswer(String id) {
        return new Reply(201, ACCEPTED.replace("q1", id) + END, false);
    }

    private static String formatRow(int offset) {
        return "{\"type\":\"row\",\"offset\":" + offset + ",\"rank\":0,\"bindings\":{}}\n";
    }

    private static List<String> describeEvents(QueryStream stream) {
        List<String> descriptions = new ArrayList<>();
        try (stream) {
            for (QueryEvent event : stream) {
                descriptions.add(
                        event instanceof QueryEvent.Row row
                                ? String.valueOf(row.offset())
                                : event.getClass().getSimpleName());
            }
        }
        return descriptions;
    }
}
