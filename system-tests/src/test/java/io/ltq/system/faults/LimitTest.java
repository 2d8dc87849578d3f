package io.ltq.system.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ltq.api.ErrorCode;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStatus;
import io.ltq.api.QueryStream;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.content.PodContent;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query or document beyond a limit gets a clear refusal, and the node goes on serving others. */
@Tag("slow")
class LimitTest {
    private static final int MIB = 1 << 20;
    private static final String ALL_TRIPLES = "SELECT * { ?s ?p ?o }";

    private static HttpServer pod;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        pod = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        pod.start();
        cluster = TestCluster.start(directory, 1, List.of("--allowed-origins-only", "--allow-origin=" + getOrigin()));
    }

    @AfterAll
    static void stopPod() {
        pod.stop(0);
    }

    @AfterEach
    void assertNodeServes() {
        assertThat(PromiseAssertions.getEnd(runQuery(ALL_TRIPLES, publishNumbers(3)))
                        .rowCount())
                .isEqualTo(3);
    }

    @Test
    void refusesALongOrDeeplyNestedQuery() {
        for (String sparql : List.of(
                ALL_TRIPLES + " ".repeat(MIB),
                ALL_TRIPLES + " ".repeat(3 * MIB),
                "SELECT * " + "{".repeat(10_000) + "}".repeat(10_000))) {
            assertThat(runQuery(sparql, getOrigin()).failure().code()).isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
        }
    }

    @Test
    void refusesAQueryWhoseIrisExpandToGigabytes() {
        String sparql =
                "PREFIX p: <urn:" + "a".repeat(120_000) + "> ASK { VALUES ?v { " + "p:a ".repeat(30_000) + "} }";

        assertThat(runQuery(sparql, getOrigin()).failure().code()).isEqualTo(ErrorCode.REQUEST_TOO_LARGE);

        // Admission precedes compilation, so some of the burst may first get busy.
        LtqClient client = LtqClient.newBuilder(
                        List.of(cluster.getNodes().get(0).getUrl()))
                .setBusyTimeout(Conditions.TIMEOUT)
                .build();

        List<QueryRecord> records = Threads.runConcurrently(
                20,
                index -> Deployment.recordQuery(
                        client, PodContent.ANONYMOUS, createRequest(sparql, getOrigin()), event -> {}));

        assertThat(records).extracting(record -> record.failure().code()).containsOnly(ErrorCode.REQUEST_TOO_LARGE);
    }

    @Test
    void stopsAnEndlessEvaluationAtItsTimeoutOrOnCancel() {
        LtqClient client = cluster.createClient();
        QueryRequest.Builder request = QueryRequest.newBuilder(
                        "SELECT (COUNT(*) AS ?n) { ?s ?p ?a, ?b, ?c, ?d, ?e, ?f, ?g }")
                .setSeeds(List.of(publishNumbers(100)));

        assertThat(PromiseAssertions.readEvents(
                        client.submitQuery(request.setTimeoutMs(2_000).build())))
                .last()
                .asString()
                .contains("CPU_LIMIT_EXCEEDED", "timeoutMs=2000");

        try (QueryStream stream =
                client.submitQuery(request.setTimeoutMs(600_000).build())) {
            String id = ((QueryEvent.Accepted) stream.readEvent()).id();
            Conditions.waitUntil(
                    "the document is read", () -> client.getStatus(id).documentsRead() == 1);
            client.cancelQuery(id);
            assertThat(PromiseAssertions.readEvents(stream)).last().asString().contains("CANCELLED");
        }
    }

    @Test
    void endsConcurrentCrossProductsAtTheMemoryLimit() {
        String seed = publishNumbers(1_000);
        String sparql = "SELECT ?a ?b ?c (COUNT(*) AS ?count) { ?s ?p ?a, ?b, ?c } GROUP BY ?a ?b ?c";

        List<QueryRecord> records = Threads.runConcurrently(40, index -> runQuery(sparql, seed));

        assertThat(PromiseAssertions.requireAcceptedQueries(records).stream().map(LimitTest::getErrorCode))
                .containsOnly(ErrorCode.MEMORY_LIMIT_EXCEEDED);
    }

    /** The rows up to the limit are in the log, from which the node loads them again for each later call. */
    @Test
    void servesTheLogsOfCrossProductsThatStreamedRows() {
        LtqClient client = cluster.createClient();
        QueryRequest request = createRequest("SELECT ?a ?b ?c { ?s ?p ?a, ?b, ?c }", publishNumbers(1_000));
        List<String> ids = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            try (QueryStream stream = client.submitQuery(request)) {
                ids.add(((QueryEvent.Accepted) stream.readEvent()).id());
            }
            Conditions.waitUntil(
                    "the query has failed",
                    () -> client.getStatus(ids.get(ids.size() - 1)).state() == QueryStatus.State.FAILED);
        }

        List<QueryStatus> statuses = Threads.runConcurrently(ids.size(), index -> client.getStatus(ids.get(index)));

        assertThat(statuses).allMatch(status -> status.state() == QueryStatus.State.FAILED && status.rowCount() > 0);
    }

    @Test
    void survivesManyQueriesOfDistinctLargeDocuments() {
        String turtle = IntStream.range(0, 300_000)
                .mapToObj(index -> "<#s> <#p> <#object-with-a-name-of-ordinary-length-" + index + "> .\n")
                .collect(Collectors.joining());

        List<QueryRecord> records = Threads.runConcurrently(
                30, index -> runQuery("SELECT (COUNT(*) AS ?count) { ?s ?p ?o }", publishDocument(turtle, false)));

        for (QueryRecord record : PromiseAssertions.requireAcceptedQueries(records)) {
            assertThat(record.failure()).as("the client's failure").isNull();
            record.findEvent(QueryEvent.End.class)
                    .ifPresentOrElse(
                            end -> assertThat(end.reasons()).isEmpty(),
                            () -> assertThat(getErrorCode(record)).isEqualTo(ErrorCode.MEMORY_LIMIT_EXCEEDED));
        }
    }

    @Test
    void endsARunawayRegularExpression() {
        String seed = publishDocument("<#s> <#p> '" + "a".repeat(100) + "!' .", false);

        QueryRecord record = runQuery("SELECT * { ?s ?p ?o FILTER regex(?o, '^(.*a){30}\\\\1$') }", seed);

        assertThat(getErrorCode(record)).isEqualTo(ErrorCode.CPU_LIMIT_EXCEEDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsAnOversizedDocumentAsFailed(boolean isCompressed) {
        QueryEvent.End end = PromiseAssertions.getEnd(runQuery(
                ALL_TRIPLES, publishDocument("<#s> <#p> 1 ." + " ".repeat(40 * MIB), isCompressed)));

        assertThat(end.reasons()).isEqualTo(Map.of(Reason.TOO_LARGE, 1));
        assertThat(end.rowCount()).isZero();
    }

    @Test
    void listsADeeplyNestedDocumentAsFailed() {
        String seed = publishDocument("<#s> <#p> " + "(".repeat(100_000) + ")".repeat(100_000) + " .", false);

        assertThat(runQuery(ALL_TRIPLES, seed).manifest().documents())
                .extracting(ManifestEntry::outcome)
                .containsExactly(Outcome.FAILED);
    }

    @Test
    void endsAQueryWhoseReaderHasStalled() {
        LtqClient client = cluster.createClient();
        // About 30 MB of events, far more than the socket buffers hold.
        try (QueryStream stream =
                client.submitQuery(createRequest("SELECT ?a ?b { ?s ?p ?a, ?b }", publishNumbers(400)))) {
            String id = ((QueryEvent.Accepted) stream.readEvent()).id();

            Conditions.waitUntil(
                    "the query has ended", () -> client.getStatus(id).state() == QueryStatus.State.ENDED);
            assertNodeServes();

            assertThat(PromiseAssertions.readRows(stream).size()).isEqualTo(400 * 400);
        }
    }

    private static ErrorCode getErrorCode(QueryRecord record) {
        assertThat(record.failure()).as("the client's failure").isNull();
        return record.findEvent(QueryEvent.Failure.class).orElseThrow().code();
    }

    private static QueryRecord runQuery(String sparql, String seed) {
        return Deployment.recordQuery(
                cluster.createClient(), PodContent.ANONYMOUS, createRequest(sparql, seed), event -> {});
    }

    private static QueryRequest createRequest(String sparql, String seed) {
        return UserQuery.newRequestBuilder(sparql).setSeeds(List.of(seed)).build();
    }

    private static String publishNumbers(int count) {
        return publishDocument(
                IntStream.range(0, count)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(",", "<#s> <#p> ", " .")),
                false);
    }

    /** Serves {@code turtle} at a new URL, and returns that. */
    private static String publishDocument(String turtle, boolean isCompressed) {
        String path = "/" + UUID.randomUUID();
        pod.createContext(path, exchange -> {
            exchange.getResponseHeaders().add("Content-Type", "text/turtle");
            if (isCompressed) {
                exchange.getResponseHeaders().add("Content-Encoding", "gzip");
            }
            exchange.sendResponseHeaders(200, 0);
            try (OutputStream body =
                    isCompressed ? new GZIPOutputStream(exchange.getResponseBody()) : exchange.getResponseBody()) {
                body.write(turtle.getBytes(UTF_8));
            }
        });
        return getOrigin() + path;
    }

    private static String getOrigin() {
        return "http://127.0.0.1:" + pod.getAddress().getPort();
    }
}
