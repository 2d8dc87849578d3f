package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.ErrorCode;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.cluster.coordinator.CoordinatorConfig;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.ApiClient.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** One whole node, with a real coordinator, bookie and pod connection. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NodeTest {
    private static final String OPERATOR_TOKEN = "0123456789abcdef";

    private static final ResourceStack RESOURCES = new ResourceStack();

    private static final CompletableFuture<Void> HELD_DOCUMENT_RELEASED = new CompletableFuture<>();
    private static final CompletableFuture<Void> HELD_DOCUMENT_REQUESTED = new CompletableFuture<>();
    private static Node node;
    private static ApiClient operator;
    private static String podOrigin;
    private static String forwardUrl;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        podOrigin = startPod();
        Coordinator coordinator = RESOURCES.addResource(
                Coordinator.start(CoordinatorConfig.createStandalone(directory.resolve("coordinator"), 0)));
        Path tokenFile = Files.writeString(directory.resolve("token"), "\uFEFF" + OPERATOR_TOKEN + "\r\n");
        NodeOptions options = CommandLine.populateCommand(
                new NodeOptions(),
                "--allow-origin",
                podOrigin,
                "--allowed-origins-only",
                "--retention",
                "2m",
                "--operator-token-file",
                tokenFile.toString());
        List<String> arguments = new ArrayList<>(options.toArguments());
        arguments.addAll(List.of(
                "--node-id=only",
                "--warm-up=0s",
                "--data-dir=" + directory.resolve("node"),
                "--port=" + TestPorts.reserveRange(),
                "--coordinators=" + coordinator.getConnectString(),
                "--log-copies=1"));
        NodeConfig config = CommandLine.populateCommand(new NodeCommand(), arguments.toArray(String[]::new))
                .createConfig();
        assertThat(config.log().retention()).hasMinutes(2);
        node = RESOURCES.addResource(Node.start(config));
        operator = new ApiClient(config.self().url(), OPERATOR_TOKEN);
        forwardUrl = "http://" + config.self().host() + ":" + config.self().forwardPort();
    }

    @AfterAll
    static void stopNode() {
        RESOURCES.close();
    }

    @BeforeEach
    void awaitReadiness() {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> operator.get("/readyz").status() == 200);
    }

    @Test
    void runsAQueryAndCountsItWithoutNamingThePod() {
        assertThat(operator.runQuery(createRequest("/profile")).getEvents("row"))
                .hasSize(1);
        await().untilAsserted(() -> assertThat(operator.get("/metrics").body())
                .contains(
                        "ltq_queries_total{outcome=\"complete\"} 1",
                        "ltq_documents_read_total 1",
                        "process_cpu_time",
                        "jvm_memory_used_bytes",
                        "ltq_log_records_total")
                .doesNotContain(podOrigin));
    }

    @Test
    void servesEveryDocumentedOperation() {
        assertThat(operator.get("/openapi.json").getJson()).isEqualTo(OpenApiContract.DOCUMENT);
        OpenApiContract.DOCUMENT
                .path("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("operationId")) {
                        Reply reply =
                                operator.send(method.toUpperCase(Locale.ROOT), path.replace("{id}", "unknown"), "");
                        assertThat(reply.body())
                                .as("%s %s", method, path)
                                .doesNotContain("\"not_found\"", "method_not_allowed");
                    }
                }));
    }

    @Test
    void reportsTheClusterToOperatorsOnly() {
        operator.withToken(null).get("/v1/cluster").assertProblem(ErrorCode.INVALID_TOKEN, "Authorization");
        operator.withToken("other").get("/v1/cluster/policy").assertProblem(ErrorCode.FORBIDDEN, "operator");
        JsonNode status = operator.get("/v1/cluster").getJson().at("/nodes/0");
        assertThat(status.path("id").asText()).isEqualTo("only");
        assertThat(status.has("load")).isTrue();
        assertThat(status.path("safeToStop").asBoolean()).isFalse();
    }

    @Test
    void restoresThePolicyOfALostClusterOrAnEarlierRelease() {
        String path = "/v1/cluster/policy";
        JsonNode current = operator.get(path).getJson();
        ObjectNode backup = current.deepCopy();
        backup.put("version", 1000).withObject("policy").remove(List.of("issuers", "uniformOrigins"));

        JsonNode restored = operator.send("PUT", path, backup.toString()).getJson();

        assertThat(restored.get("policy")).isEqualTo(current.get("policy"));
        await().untilAsserted(() -> assertThat(operator.get(path).getJson()).isEqualTo(restored));
    }

    @Test
    void declaresNoMemberDead() {
        String path = "/v1/cluster/dead-nodes/";
        operator.withToken("other").send("PUT", path + "gone", "").assertProblem(ErrorCode.FORBIDDEN, "operator");
        operator.send("PUT", path + "only", "").assertProblem(ErrorCode.INVALID_REQUEST, "is a member");

        assertThat(operator.send("PUT", path + "gone", "").body()).isEqualToIgnoringWhitespace("{\"released\":false}");
    }

    /** While the operator token changes, the asking node has another one. */
    @Test
    void reportsItsLoadToOtherNodesWithoutAToken() {
        operator.withToken(null).get("/v1/node").assertProblem(ErrorCode.INVALID_TOKEN, "Authorization");

        assertThat(new ApiClient(forwardUrl, null).get("/v1/node").status()).isEqualTo(200);
    }

    @Test
    void changesThePolicyOnlyFromItsCurrentVersion() {
        String path = "/v1/cluster/policy";
        String current = operator.get(path).body();
        String update = current.replace("\"bearerOrigins\":[]", "\"bearerOrigins\":[\"" + podOrigin + "\"]");
        operator.send("PUT", path, current.replace(podOrigin, "no origin"))
                .assertProblem(ErrorCode.INVALID_REQUEST, "no origin");
        operator.send("PUT", path, current.replace(",\"allowedOriginsOnly\":true", ""))
                .assertProblem(ErrorCode.INVALID_REQUEST, "every field");
        operator.send("PUT", path, current.replace("[]", "null")).assertProblem(ErrorCode.INVALID_REQUEST, "policy");
        operator.send("PUT", path, current.replace("\"issuers\":[]", "\"issuers\":[\"no issuer\"]"))
                .assertProblem(ErrorCode.INVALID_REQUEST, "no issuer");
        JsonNode updated = operator.send("PUT", path, update).getJson();
        await().untilAsserted(() -> assertThat(operator.get(path).getJson()).isEqualTo(updated));
        operator.send("PUT", path, current).assertProblem(ErrorCode.VERSION_CONFLICT, "version");
    }

    @Test
    void servesOnlyTheConsoleDirectory() {
        Reply script = operator.get("/fixture/example.js");
        assertThat(script.getHeader("Content-Type")).contains("javascript");
        assertThat(script.getHeader("Content-Security-Policy")).contains("default-src 'self'");
        operator.get("/../io/ltq/server/Node.class").assertProblem(ErrorCode.NOT_FOUND, "no resource");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void endsARunningQueryBeforeItStops() {
        OpenStream stream = operator.startQuery(createRequest("/held"));
        HELD_DOCUMENT_REQUESTED.orTimeout(60, TimeUnit.SECONDS).join();
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(node::close);
        await().until(() -> operator.get("/readyz").body().contains("shutting down"));
        HELD_DOCUMENT_RELEASED.complete(null);
        assertThat(stream.awaitEvent("end").path("status").asText()).isEqualTo("complete");
        stopped.join();
    }

    private static QueryRequest.Builder createRequest(String path) {
        return QueryRequest.newBuilder("SELECT * { <" + podOrigin + path + "> ?p ?o }")
                .setTimeoutMs(60_000)
                .setFetchTimeoutMs(60_000);
    }

    private static String startPod() throws IOException {
        HttpServer pod = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        pod.createContext("/", exchange -> {
            try (exchange) {
                if (exchange.getRequestURI().getPath().equals("/held")) {
                    HELD_DOCUMENT_REQUESTED.complete(null);
                    HELD_DOCUMENT_RELEASED.orTimeout(60, TimeUnit.SECONDS).join();
                }
                exchange.getResponseHeaders().add("Content-Type", "text/turtle");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("<> <name> 'Alice' .".getBytes(StandardCharsets.UTF_8));
            }
        });
        pod.start();
        RESOURCES.<AutoCloseable>addResource(() -> pod.stop(0));
        return "http://127.0.0.1:" + pod.getAddress().getPort();
    }
}
