package io.ltq.system.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStatus;
import io.ltq.api.QueryStream;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.verify.Check;
import io.ltq.bench.verify.QueryVerifier;
import io.ltq.simulator.auth.TokenIssuer;
import io.ltq.simulator.world.World;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that belongs to one user reaches another user, a disk, a log or a metric. */
@Tag("slow")
class IsolationTest {
    private static final List<Integer> VIEWERS = List.of(30_000, 30_001, 30_002, 30_003, 30_004, 30_005);

    @AutoClose
    private static Deployment deployment;

    @BeforeAll
    static void startDeployment(@TempDir Path directory) throws IOException {
        deployment = Deployment.start(directory, 3, FaultRun.WORLD, "--allow-anonymous");
    }

    @BeforeEach
    void restoreCluster() throws IOException {
        Faults.restoreCluster(deployment.cluster());
    }

    /** The verifier accepts a body or a denial only if this viewer could have received it in that second. */
    @Test
    void separatesViewersOfTheSameDocumentsAndStoresNoCredential() throws Exception {
        List<UserQuery> queries = VIEWERS.stream()
                .map(viewer -> new UserQuery(
                        viewer,
                        newPostsRequest()
                                .setPodCredential(createCredential(viewer))
                                .build()))
                .toList();

        List<QueryRecord> records = PromiseAssertions.assertPromisesKept(
                deployment,
                FaultRun.recordScenario(
                        deployment,
                        random -> queries.get(random.nextInt(queries.size())),
                        run -> run.findStreamingQuery().executor().killProcess()));

        assertThat(records.stream()
                        .flatMapToInt(record ->
                                World.findCanaryViewer(record.replayedRows().toString()).stream())
                        .distinct())
                .as("the viewers who read a text of their own")
                .hasSizeGreaterThan(1);
        Faults.restoreCluster(deployment.cluster());
        List<String> secrets =
                queries.stream().flatMap(IsolationTest::streamSecrets).toList();
        Map<String, String> outputs = readAllOutputs(deployment.cluster());
        assertThat(outputs.values().stream()
                        .anyMatch(text -> World.findCanaryViewer(text).isPresent()))
                .as("the search covers the query logs")
                .isTrue();
        outputs.forEach((name, text) ->
                assertThat(secrets).as("the secrets in %s", name).noneMatch(text::contains));
    }

    @Test
    void hidesAQueryFromOtherUsersOnEveryNode() {
        LtqClient owner = deployment.createClient(VIEWERS.get(0));
        String id = submitEndlessQuery(owner);

        assertHidden(id);
        deployment.cluster().findExecutor(owner, id).killProcess();
        assertHidden(id);
        assertThat(owner.getStatus(id).state()).isEqualTo(QueryStatus.State.INTERRUPTED);
        owner.cancelQuery(id);
        assertHidden(id);
    }

    @Test
    void resumesWithARefreshedTokenButNotWithAnExpiredOne() {
        int viewer = VIEWERS.get(0);
        LtqClient client = deployment.createClient(viewer);
        String id = submitEndlessQuery(client);
        deployment.cluster().findExecutor(client, id).killProcess();

        assertFailsWith(
                ErrorCode.INVALID_TOKEN,
                () -> createClient(viewer, Duration.ofHours(-1)).resumeQuery(id, 0));
        createClient(viewer, Duration.ofHours(1)).resumeQuery(id, 0).close();

        assertThat(client.getStatus(id).state()).isEqualTo(QueryStatus.State.RUNNING);
        client.cancelQuery(id);
    }

    /** At ten requests a second, the query outlasts its credential, and the default deadline. */
    @Test
    void listsPrivateDocumentsAsFailedOnceTheCredentialHasExpired() {
        int viewer = VIEWERS.get(0);
        QueryRequest request = UserQuery.newRequestBuilder("SELECT * { ?post <" + World.VOCABULARY + "text> ?text }")
                .setSeeds(UserQuery.listPostUrls(deployment.getWorld(), viewer, 80))
                .setTimeoutMs(20_000)
                .setPodCredential(new PodCredential.Bearer(mintToken(viewer, Duration.ofSeconds(4))))
                .build();

        QueryRecord record = Deployment.recordQuery(deployment.createClient(viewer), viewer, request, event -> {});

        assertThat(PromiseAssertions.getEnd(record).reasons()).containsOnlyKeys(Reason.CREDENTIAL_REJECTED);
        // The verifier assumes a valid credential, so it must object to these entries and to nothing else.
        assertThat(new QueryVerifier(deployment.getWorld()).verifyQuery(record))
                .isNotEmpty()
                .allMatch(violation -> violation.check() == Check.OUTCOME
                        && violation.detail().contains(Reason.CREDENTIAL_REJECTED.name()));
    }

    /** Returns a query for the posts in forty private pods. */
    private static QueryRequest.Builder newPostsRequest() {
        String authors = IntStream.range(40_000, 40_040)
                .mapToObj(pod -> "<" + deployment.getWorld().getWebId(pod) + ">")
                .collect(Collectors.joining(" "));
        return UserQuery.newRequestBuilder(
                "PREFIX sn: <%s> SELECT * { VALUES ?author { %s } ?author sn:post ?post . ?post sn:text ?text }"
                        .formatted(World.VOCABULARY, authors));
    }

    private static PodCredential createCredential(int viewer) {
        TokenIssuer issuer = deployment.simulator().getTokenIssuer();
        return switch (viewer % 3) {
            case 0 -> new PodCredential.Bearer(mintToken(viewer, Duration.ofHours(1)));
            case 1 -> issuer.createDpopCredential(viewer, Instant.now().plus(Duration.ofHours(1)));
            default -> issuer.getClientCredentials(viewer);
        };
    }

    private static Stream<String> streamSecrets(UserQuery query) {
        JsonNode credential = Json.MAPPER.valueToTree(query.request().podCredential());
        return Stream.concat(
                Stream.of(deployment.getToken(query.viewer())),
                Stream.of("token", "d", "clientSecret").flatMap(field -> credential.findValuesAsText(field).stream()));
    }

    /** Returns the content of every data file and log file, and each node's metrics, by name. */
    private static Map<String, String> readAllOutputs(TestCluster cluster) throws IOException, InterruptedException {
        Map<String, String> outputs = new HashMap<>();
        for (ClusterProcess node : cluster.getNodes()) {
            outputs.put(
                    "the metrics of " + node, node.fetchText("/metrics", null).orElseThrow());
        }
        ClusterProcess.killProcesses(cluster.listProcesses());
        try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                outputs.put(file.toString(), Files.readString(file, ISO_8859_1).replace("\0", ""));
            }
        }
        return outputs;
    }

    private static String submitEndlessQuery(LtqClient client) {
        String sparql = "SELECT * { <%s> <%snext>+ ?page }"
                .formatted(deployment.getWorld().getEndlessPageUrl(7), World.VOCABULARY);
        try (QueryStream stream = client.submitQuery(
                UserQuery.newRequestBuilder(sparql).setTimeoutMs(600_000).build())) {
            return ((QueryEvent.Accepted) stream.readEvent()).id();
        }
    }

    private static void assertHidden(String id) {
        List<Consumer<LtqClient>> calls = List.of(
                client -> client.getStatus(id),
                client -> client.resumeQuery(id, 0).close(),
                client -> client.getManifest(id),
                client -> client.getRows(id, 0, 1),
                client -> client.cancelQuery(id));
        deployment.cluster().getNodes().stream().filter(ClusterProcess::isAlive).forEach(node -> {
            for (LtqClient otherClient : List.of(
                    deployment.createClient(VIEWERS.get(1), List.of(node)), TestCluster.createClient(List.of(node)))) {
                calls.forEach(call -> assertFailsWith(ErrorCode.QUERY_NOT_FOUND, () -> call.accept(otherClient)));
            }
        });
    }

    private static LtqClient createClient(int viewer, Duration tokenLifetime) {
        return deployment.cluster().createClient().withTokenSupplier(() -> mintToken(viewer, tokenLifetime));
    }

    private static String mintToken(int viewer, Duration lifetime) {
        return deployment
                .simulator()
                .getTokenIssuer()
                .mintToken(viewer, Instant.now().plus(lifetime));
    }

    private static void assertFailsWith(ErrorCode code, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        LtqException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }
}
