package io.ltq.system.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.Completeness;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.content.PodContent;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import io.ltq.system.harness.UserQuery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with a heap of 768 MiB reads several times that much, from compressed bodies that arrive together. */
@Tag("slow")
class LargeDocumentTest {
    private static final String JSON_LD = "application/ld+json";
    private static final String NAMES_QUERY = "SELECT ?name { ?s <urn:name> ?name }";
    private static final int OFFERED_QUERY_COUNT = 200;
    private static final ExecutorService POD_THREADS = Executors.newCachedThreadPool();

    private static HttpServer pods;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        pods = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
        pods.setExecutor(POD_THREADS);
        pods.start();
        cluster = TestCluster.start(
                directory,
                1,
                List.of(
                        "--allowed-origins-only",
                        "--allow-origin=" + getOrigin(),
                        "--pod-pattern=" + getOrigin() + "/*/"));
    }

    @AfterAll
    static void stopPods() {
        pods.stop(0);
        POD_THREADS.shutdownNow();
    }

    @Test
    void refusesDocumentsOfEmptyObjectsWhileOtherQueriesComplete() throws IOException {
        List<String> seeds = publishCopies(10, JSON_LD, "[" + "{},".repeat(7_000_000) + "{}]");
        List<String> otherSeeds = publishCopies(200, JSON_LD, createJsonLd(200));

        CompletableFuture<List<QueryRecord>> refused =
                CompletableFuture.supplyAsync(() -> Threads.runConcurrently(4, index -> runQuery(seeds)), POD_THREADS);
        do {
            assertComplete(runQuery(otherSeeds), otherSeeds.size());
        } while (!refused.isDone());

        assertThat(refused.join())
                .allSatisfy(
                        record -> assertThat(PromiseAssertions.getEnd(record).reasons())
                                .isEqualTo(Map.of(Reason.TOO_LARGE, seeds.size())));
    }

    @Test
    void readsJsonLdOfThirtyMegabytes() throws IOException {
        assertComplete(submitQuery(createRequest(publishCopies(3, JSON_LD, createJsonLd(300_000)))), 3);
    }

    @Test
    void readsManyTurtleDocumentsOfTwoMegabytes() throws IOException {
        String turtle = IntStream.range(0, 40_000)
                .mapToObj(index -> "<#item-%d> <urn:text> 'the text of item %d' .\n".formatted(index, index))
                .collect(Collectors.joining("", "<#it> <urn:name> 'Name' .\n", ""));

        assertComplete(submitQuery(createRequest(publishCopies(250, "text/turtle", turtle))), 250);
    }

    /** Twenty queries a second each read 60 MB of JSON-LD with a remote context, which the query's own thread parses. */
    @Test
    void refusesNewQueriesAndCompletesTheAcceptedOnesWhenBodiesWaitForThreads() throws IOException {
        int chainCount = 1_000;
        String directory = getOrigin() + "/" + UUID.randomUUID();
        String context = publishCopies(1, JSON_LD, "{\"@context\": {\"@vocab\": \"urn:\"}}")
                .get(0);
        // Every URL with this prefix has the same body, which links to the next document of its pod.
        publishBody(URI.create(directory).getPath(), JSON_LD, createLinkingJsonLd(context));

        List<QueryRecord> records = Threads.runConcurrently(OFFERED_QUERY_COUNT, queryIndex -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50L * queryIndex));
            String values = IntStream.range(0, chainCount)
                    .mapToObj(index -> "<%s-%d-%d/>".formatted(directory, queryIndex, index))
                    .collect(Collectors.joining(" "));
            return submitQuery(UserQuery.newRequestBuilder("SELECT (COUNT(*) AS ?count) { VALUES ?s { " + values
                            + " } ?s <urn:next>/<urn:next>/<urn:name> ?name }")
                    .setTimeoutMs(5_000)
                    .build());
        });

        assertThat(records).anyMatch(QueryRecord::wasRefusedAsBusy);
        assertThat(records)
                .filteredOn(record -> !record.wasRefusedAsBusy())
                .isNotEmpty()
                .allSatisfy(record -> {
                    assertComplete(record, 1);
                    assertThat(PromiseAssertions.getEnd(record).counts()).containsEntry(Outcome.READ, 3 * chainCount);
                });
    }

    private static String createLinkingJsonLd(String contextUrl) {
        return createJsonLd(200)
                .replace(
                        "{\"@vocab\": \"urn:\"}",
                        "\"" + contextUrl + "\", \"@id\": \"\", \"next\": {\"@id\": \"next/\"}");
    }

    /** Returns a document with one name and about 100 bytes per item. */
    private static String createJsonLd(int itemCount) {
        return IntStream.range(0, itemCount)
                .mapToObj(index ->
                        "{'@id': '#item-%06d', '@type': 'Note', 'text': '%s'}".formatted(index, "text ".repeat(9)))
                .collect(Collectors.joining(",\n", "{'@context': {'@vocab': 'urn:'}, 'name': 'Name', 'item': [", "]}"))
                .replace('\'', '"');
    }

    private static void assertComplete(QueryRecord record, int rowCount) {
        QueryEvent.End end = PromiseAssertions.getEnd(record);
        assertThat(end.status()).as("%s", end).isEqualTo(Completeness.COMPLETE);
        assertThat(end.rowCount()).isEqualTo(rowCount);
    }

    private static QueryRequest createRequest(List<String> seeds) {
        return UserQuery.newRequestBuilder(NAMES_QUERY)
                .setSeeds(seeds)
                .setTimeoutMs(60_000)
                .build();
    }

    /** Submits the query until it is accepted. */
    private static QueryRecord runQuery(List<String> seeds) {
        QueryRequest request = createRequest(seeds);
        return await().atMost(Conditions.TIMEOUT)
                .until(() -> submitQuery(request), record -> !record.wasRefusedAsBusy());
    }

    private static QueryRecord submitQuery(QueryRequest request) {
        return Deployment.recordQuery(cluster.createClient(), PodContent.ANONYMOUS, request, event -> {});
    }

    /** Serves {@code text} from {@code count} new pods, and returns the URLs. */
    private static List<String> publishCopies(int count, String contentType, String text) throws IOException {
        String prefix = "/" + UUID.randomUUID();
        publishBody(prefix, contentType, text);
        return IntStream.range(0, count)
                .mapToObj(index -> getOrigin() + prefix + "-" + index + "/document")
                .toList();
    }

    /** Serves {@code text} at every path that starts with {@code pathPrefix}. */
    private static void publishBody(String pathPrefix, String contentType, String text) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(text.getBytes(UTF_8));
        }
        byte[] body = compressed.toByteArray();
        pods.createContext(pathPrefix, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add("Content-Type", contentType);
                exchange.getResponseHeaders().add("Content-Encoding", "gzip");
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    private static String getOrigin() {
        return "http://127.0.0.1:" + pods.getAddress().getPort();
    }
}
