package io.ltq.system.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.ErrorCode;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.RdfTerm;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed with a block list on real processes. Each test has pods of its own, whose responses it can hold back. */
@Tag("slow")
class FeedTest {
    private static final String FEED = """
            PREFIX : <urn:ex:>
            SELECT ?text { ?me :follows ?author . ?author :posted ?text
                           FILTER NOT EXISTS { ?me :blockList [ :blocks ?author ] } }""";

    private static final Map<String, String> DOCUMENTS = Map.of(
            "me", "<me> :follows <ann>, <troll>, <slow> ; :blockList <blocks> .",
            "blocks", "<blocks> :blocks <troll> .",
            "ann", "<ann> :posted 'hello' .",
            "troll", "<troll> :posted 'abuse' .",
            "slow", "");

    private static final Map<String, CompletableFuture<Integer>> STATUSES_BY_PATH = new ConcurrentHashMap<>();
    private static final List<String> REQUESTED_PATHS = new CopyOnWriteArrayList<>();
    private static HttpServer pods;

    @AutoClose
    private static TestCluster cluster;

    private final String key = UUID.randomUUID().toString();
    private final String podPath = "/" + key + "/";

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        pods = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        pods.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            REQUESTED_PATHS.add(path);
            STATUSES_BY_PATH
                    .getOrDefault(path, CompletableFuture.completedFuture(200))
                    .thenAccept(status -> sendDocument(exchange, status));
        });
        pods.start();
        cluster = TestCluster.start(
                directory,
                3,
                List.of(
                        "--allowed-origins-only",
                        "--allow-origin=" + getOrigin(),
                        "--pod-pattern=" + getOrigin() + "/*/"));
    }

    @AfterAll
    static void stopPods() {
        pods.stop(0);
    }

    @Test
    void showsNoBlockedPostWhileBlockListIsOnItsWay() {
        CompletableFuture<Integer> blockList = holdResponse("blocks");
        CompletableFuture<Integer> slowPod = holdResponse("slow");
        try (QueryStream stream = cluster.createClient().submitQuery(createRequest())) {
            for (QueryEvent event = stream.readEvent();
                    !(event instanceof QueryEvent.Progress progress && progress.documentsRead() == 3);
                    event = stream.readEvent()) {
                assertThat(event).isInstanceOfAny(QueryEvent.Accepted.class, QueryEvent.Progress.class);
            }

            blockList.complete(200);
            assertThat(readEvent(stream, QueryEvent.Preview.class).rows()).containsExactly(createRow("hello"));

            slowPod.complete(500);
            assertThat(readEvent(stream, QueryEvent.Row.class).bindings()).isEqualTo(createRow("hello"));
            QueryEvent.End end = readEvent(stream, QueryEvent.End.class);
            assertThat(end.rowCount()).isOne();
            assertThat(end.incompletePatterns()).anyMatch(loss -> loss.pattern().equals("?author :posted ?text"));
        }
    }

    @Test
    void givesNoRowIfBlockListFails() {
        holdResponse("blocks").complete(500);

        List<QueryEvent> events =
                PromiseAssertions.readEvents(cluster.createClient().submitQuery(createRequest()));

        assertThat(events).noneMatch(event -> event instanceof QueryEvent.Row || event instanceof QueryEvent.Preview);
        assertThat(events).last().isInstanceOfSatisfying(QueryEvent.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE);
            assertThat(failure.detail()).contains(getOrigin() + podPath + "blocks", "HTTP 500");
        });
    }

    @Test
    void traversesOnceForRepeatedRequestsAcrossCrashes() throws IOException {
        List<ClusterProcess> nodes = cluster.getNodes();
        CompletableFuture<Integer> slowPod = holdResponse("slow");
        List<String> ids = Threads.runConcurrently(6, index -> submitQuery(List.of(nodes.get(index % 3))));
        String id = ids.get(0);
        Conditions.waitUntil("every document is requested", () -> countRequests("") >= DOCUMENTS.size());
        assertThat(ids).containsOnly(id);
        assertThat(countRequests("me")).isOne();

        ClusterProcess executor = cluster.findExecutor(cluster.createClient(), id);
        executor.killProcess();
        assertThat(submitQuery(nodes)).as("after the executor's crash").isEqualTo(id);
        slowPod.complete(200);
        assertThat(PromiseAssertions.readRows(cluster.createClient().submitQuery(createRequest(), key)))
                .hasSize(1);
        long requestCount = countRequests("");

        ClusterProcess.killProcesses(nodes);
        for (ClusterProcess node : nodes) {
            node.startProcess();
        }
        cluster.waitUntilReady();
        assertThat(submitQuery(List.of(executor)))
                .as("after every node's crash")
                .isEqualTo(id);
        assertThat(countRequests("")).isEqualTo(requestCount);
    }

    private String submitQuery(List<ClusterProcess> nodes) {
        try (QueryStream stream = TestCluster.createClient(nodes).submitQuery(createRequest(), key)) {
            return readEvent(stream, QueryEvent.Accepted.class).id();
        }
    }

    private QueryRequest createRequest() {
        return QueryRequest.newBuilder(FEED)
                .setParameters(Map.of("me", RdfTerm.ofIri(getOrigin() + podPath + "me")))
                .setRequired(":blockList")
                .setTimeoutMs(120_000)
                .setFetchTimeoutMs(60_000)
                .build();
    }

    private CompletableFuture<Integer> holdResponse(String name) {
        return STATUSES_BY_PATH.computeIfAbsent(podPath + name, path -> new CompletableFuture<>());
    }

    private long countRequests(String namePrefix) {
        return REQUESTED_PATHS.stream()
                .filter(path -> path.startsWith(podPath + namePrefix))
                .count();
    }

    private static <T extends QueryEvent> T readEvent(QueryStream stream, Class<T> type) {
        return Stream.generate(stream::readEvent)
                .filter(event -> event == null || type.isInstance(event))
                .map(type::cast)
                .findFirst()
                .orElseThrow();
    }

    private static Map<String, RdfTerm> createRow(String text) {
        return Map.of("text", RdfTerm.ofLiteral(text, null, null));
    }

    private static void sendDocument(HttpExchange exchange, int status) {
        String path = exchange.getRequestURI().getPath();
        try (exchange) {
            exchange.getResponseHeaders().add("Content-Type", "text/turtle");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody()
                    .write(("PREFIX : <urn:ex:> " + DOCUMENTS.get(path.substring(path.lastIndexOf('/') + 1)))
                            .getBytes(UTF_8));
        } catch (IOException nodeWasKilled) {
            // Its successor sends the request again.
        }
    }

    private static String getOrigin() {
        return "http://127.0.0.1:" + pods.getAddress().getPort();
    }
}
