package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.api.ErrorCode;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.cluster.coordinator.CoordinatorConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The effects of a node's options at and after its start. Each test has a node of its own. */
class NodeStartTest {
    private static final String OPERATOR_TOKEN = "0123456789abcdef";
    private static final String POLICY_PATH = "/v1/cluster/policy";

    private final ResourceStack resources = new ResourceStack();

    private NodeConfig config;

    @BeforeEach
    void startCoordinator(@TempDir Path directory) throws Exception {
        Coordinator coordinator = resources.addResource(
                Coordinator.start(CoordinatorConfig.createStandalone(directory.resolve("coordinator"), 0)));
        config = CommandLine.populateCommand(
                        new NodeCommand(),
                        "--node-id=only",
                        "--warm-up=0s",
                        "--allowed-origins-only",
                        "--operator-token-file=" + Files.writeString(directory.resolve("token"), OPERATOR_TOKEN),
                        "--data-dir=" + directory.resolve("node"),
                        "--port=" + TestPorts.reserveRange(),
                        "--coordinators=" + coordinator.getConnectString(),
                        "--log-copies=1")
                .createConfig();
    }

    @AfterEach
    void stopProcesses() {
        resources.close();
    }

    @Test
    void exitsBeforeItJoinsIfItsPortIsInUse() throws IOException {
        resources.addResource(new ServerSocket(
                config.api().port(), 1, InetAddress.getByName(config.api().bindAddress())));

        assertThatThrownBy(() -> Node.start(config))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(String.valueOf(config.api().port()));

        // Only a member starts its bookie.
        assertThat(config.log().directory().resolve("bookie")).doesNotExist();
    }

    @Test
    void keepsSignInOnWhenTheLastIssuerIsRemoved() throws IOException {
        resources.addResource(Node.start(config));
        ApiClient anonymous = new ApiClient(config.self().url(), null);
        anonymous.get("/v1/queries/unknown").assertProblem(ErrorCode.QUERY_NOT_FOUND, "unknown");

        setIssuers(config.self().url());
        setIssuers();

        anonymous.get("/v1/queries/unknown").assertProblem(ErrorCode.INVALID_TOKEN, "Authorization");
    }

    private void setIssuers(String... issuers) {
        ApiClient operator = new ApiClient(config.self().url(), OPERATOR_TOKEN);
        JsonNode update = operator.get(POLICY_PATH).getJson();
        Arrays.stream(issuers).forEach(((ObjectNode) update.path("policy")).putArray("issuers")::add);
        JsonNode updated = operator.send("PUT", POLICY_PATH, update.toString()).getJson();
        await().until(() -> operator.get(POLICY_PATH).getJson().equals(updated));
    }
}
