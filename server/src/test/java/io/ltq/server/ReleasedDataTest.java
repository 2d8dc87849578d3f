package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.cluster.coordinator.CoordinatorConfig;
import io.ltq.server.ApiClient.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Starts a coordinator and a node on the data directories that each release left after SIGKILL. The archive, written
 * by {@code record_data.py}, also has the policy that an operator had set, and the events that a client had received of
 * three queries: one that ended, one that was interrupted, and one that was interrupted again after a takeover. The
 * last two were waiting for one document.
 */
@ParameterizedClass
@ValueSource(strings = {"f72c94a", "6a36ad67", "b095ab57"})
class ReleasedDataTest {
    private static final String OPERATOR_TOKEN = "operator-token-of-the-released-data-test";

    @TempDir
    private static Path parentDirectory;

    @Parameter
    String release;

    private static Path directory;

    private static Coordinator coordinator;
    private static Node node;
    private static ApiClient client;

    @BeforeParameterizedClassInvocation
    static void startNode(String release) throws Exception {
        directory = Files.createDirectory(parentDirectory.resolve(release));
        extractArchive("/released/" + release + ".zip");
        coordinator = Coordinator.start(CoordinatorConfig.createStandalone(directory.resolve("coordinator"), 0));
        NodeConfig config = CommandLine.populateCommand(
                        new NodeCommand(),
                        "--warm-up=0s",
                        "--node-id=only",
                        "--data-dir=" + directory.resolve("node"),
                        "--port=" + TestPorts.reserveRange(),
                        "--coordinators=" + coordinator.getConnectString(),
                        "--log-copies=1",
                        "--operator-token-file=" + Files.writeString(directory.resolve("token"), OPERATOR_TOKEN),
                        "--pod-pattern=https://pods.example/*/",
                        "--allowed-origins-only")
                .createConfig();
        node = Node.start(config);
        client = new ApiClient(config.self().url(), null);
        await().atMost(Duration.ofMinutes(1)).until(() -> client.get("/readyz").status() == 200);
    }

    @AfterParameterizedClassInvocation
    static void stopNode() {
        node.close();
        coordinator.close();
    }

    @Test
    void replaysQueryOfJournaledKey() throws IOException {
        assumeTrue(!release.equals("f72c94a"), "that release had no keys");
        String request = Files.readString(directory.resolve("ended-request.json"));

        Reply reply = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> client.send("POST", "/v1/queries", request, "Idempotency-Key", "key-of-the-ended-query"),
                        response -> response.status() != 503);

        assertThat(reply.getEvents("accepted")).isEqualTo(readOriginalEvents("ended", "accepted"));
    }

    @Test
    void servesEndedQueryUnchanged() throws IOException {
        Reply reply = fetchResource("ended", "results");

        for (String type : List.of("accepted", "row", "end")) {
            assertThat(reply.getEvents(type)).isNotEmpty().isEqualTo(readOriginalEvents("ended", type));
        }
        assertThat(fetchResource("ended", "manifest").getJson())
                .isEqualTo(ApiClient.parseJson(Files.readString(directory.resolve("ended-manifest.json"))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"interrupted", "claimed"})
    void resumesUnfinishedQuery(String queryName) throws IOException {
        Reply reply = fetchResource(queryName, "results");

        assertThat(reply.getEvents("row")).hasSize(2).isEqualTo(readOriginalEvents(queryName, "row"));
        assertThat(reply.getEvents("end").get(0).at("/counts/read").asInt()).isEqualTo(2);
        assertThat(reply.getEvents("end").get(0).at("/reasons/blocked_address").asInt())
                .isPositive();
    }

    /** The node's options are those of the first policy, without {@code --shards-per-origin}. */
    @Test
    void keepsPolicyThatOperatorSet() throws IOException {
        JsonNode expected = ApiClient.parseJson(Files.readString(directory.resolve("policy.json")));
        expected.withObject("policy").remove("shardsPerOrigin");

        JsonNode actual =
                client.withToken(OPERATOR_TOKEN).get("/v1/cluster/policy").getJson();

        assertThat(actual.get("version")).isEqualTo(expected.get("version"));
        assertThat(actual.get("policy").properties())
                .containsAll(expected.get("policy").properties());
    }

    private static Reply fetchResource(String queryName, String resource) throws IOException {
        String queryId =
                readOriginalEvents(queryName, "accepted").get(0).path("id").asText();
        return await().atMost(Duration.ofMinutes(1))
                .until(() -> client.get("/v1/queries/" + queryId + "/" + resource), reply -> reply.status() != 503);
    }

    private static List<JsonNode> readOriginalEvents(String queryName, String type) throws IOException {
        return Files.readAllLines(directory.resolve(queryName + ".ndjson")).stream()
                .map(ApiClient::parseJson)
                .filter(event -> event.path("type").asText().equals(type))
                .toList();
    }

    private static void extractArchive(String resource) throws IOException {
        try (ZipInputStream archive = new ZipInputStream(ReleasedDataTest.class.getResourceAsStream(resource))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(directory.resolve(entry.getName()));
                } else {
                    Files.copy(archive, directory.resolve(entry.getName()));
                }
            }
        }
    }
}
