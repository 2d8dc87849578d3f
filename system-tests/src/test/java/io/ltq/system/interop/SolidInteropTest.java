package io.ltq.system.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.ECKey;
import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.cli.ExitCodes;
import io.ltq.fetch.credential.DpopSignIn;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.jena.graph.Graph;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.http.QueryExecHTTP;
import org.apache.jena.sparql.exec.http.QuerySendMode;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Community Solid Server as pod server and issuer of a cluster, queried by ltq's own clients and by stock ones. */
@EnabledIfSystemProperty(
        named = "ltq.interop",
        matches = "true",
        disabledReason = "needs npm packages; run .ci/interop")
class SolidInteropTest {
    private static final int TIMEOUT_MS = 120_000;
    private static final List<String> ANONYMOUS_HOMEPAGE_OF_ALICE = List.of("carol at the café", "bob at the café");
    private static final Map<String, List<String>> HOMEPAGES_BY_VIEWER = Map.of(
            "alice", List.of("bob to friends", "carol at the café", "bob at the café"),
            "bob", List.of("carol to friends", "alice to friends", "carol at the café", "alice at the café"),
            "carol", List.of("bob to friends", "bob at the café", "alice at the café"));

    @TempDir
    private static Path directory;

    @AutoClose
    private static SolidServer server;

    @AutoClose
    private static TestCluster cluster;

    private static SocialNetwork network;

    private record Answer(List<String> texts, Manifest manifest) {}

    private record CommandResult(int exitCode, String output, String errorOutput) {}

    @BeforeAll
    static void startServers() throws IOException {
        server = new SolidServer(directory.resolve("solid"), SocialNetwork.USER_NAMES);
        network = new SocialNetwork(server);
        cluster = TestCluster.start(
                directory.resolve("cluster"),
                2,
                List.of(
                        "--issuer=" + server.getUrl(""),
                        "--audience=solid",
                        "--allow-anonymous",
                        "--allowed-origins-only",
                        "--allow-origin=" + server.getOrigin(),
                        "--bearer-origin=" + server.getOrigin()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"login_token", "bearer", "dpop", "client_credentials"})
    void clusterReturnsHomepageOfEachUser(String credentialType) throws Exception {
        for (String viewer : SocialNetwork.USER_NAMES) {
            QueryRequest.Builder request = QueryRequest.newBuilder(network.formatHomepageQuery(viewer));
            // A podCredential comes from an anonymous client, so that nothing else can grant access.
            Answer answer = credentialType.equals("login_token")
                    ? runQuery(createClient(viewer), request)
                    : runQuery(
                            cluster.createClient(), request.setPodCredential(fetchCredential(viewer, credentialType)));
            assertThat(answer.manifest().status()).as("%s", answer).isEqualTo(Completeness.COMPLETE);
            assertThat(answer.texts()).as("%s", answer).isEqualTo(HOMEPAGES_BY_VIEWER.get(viewer));
        }
    }

    @Test
    void dpopTokenSignsInOncePerProofAndReadsPodsOnlyWithItsKey() throws Exception {
        PodCredential.Dpop credential = network.getUser("alice").fetchDpopCredential();
        String url = cluster.getNodes().get(0).getUrl() + "/v1/queries";
        QueryRequest.Builder query = QueryRequest.newBuilder(network.formatHomepageQuery("alice"))
                .setTimeoutMs(TIMEOUT_MS)
                .setFetchTimeoutMs(TIMEOUT_MS);
        HttpRequest.Builder request =
                SolidServer.createRequest(url).header("Authorization", "DPoP " + credential.token());
        ECKey key = ECKey.parse(credential.privateJwk());

        request.setHeader("DPoP", SolidUser.createProof(key, url))
                .POST(BodyPublishers.ofByteArray(Json.encodeValue(query.build())));
        assertThat(SolidServer.sendRequest(request))
                .contains("bob at the café", "credential_withheld")
                .doesNotContain("bob to friends");
        assertThatThrownBy(() -> SolidServer.sendRequest(request)).hasMessageContaining("used before");

        request.setHeader("DPoP", SolidUser.createProof(key, url))
                .POST(BodyPublishers.ofByteArray(
                        Json.encodeValue(query.setPodCredential(credential).build())));
        assertThat(SolidServer.sendRequest(request)).contains("bob to friends", "\"complete\"");
    }

    @Test
    void javaClientSignsInWithDpopAndReadsPrivatePosts() throws Exception {
        SolidUser alice = network.getUser("alice");
        PodCredential.Dpop credential = alice.fetchDpopCredential();

        for (DpopSignIn signIn : List.of(
                DpopSignIn.ofSession(() -> credential),
                DpopSignIn.ofClientCredentials(
                        alice.getClientCredentials(),
                        HttpClient.newBuilder()
                                .version(HttpClient.Version.HTTP_1_1)
                                .build()))) {
            Answer answer = runQuery(
                    cluster.createClient().withSignIn(signIn),
                    QueryRequest.newBuilder(network.formatHomepageQuery("alice")));

            assertThat(answer.texts()).as("%s", answer).isEqualTo(HOMEPAGES_BY_VIEWER.get("alice"));
        }
    }

    @Test
    void dpopReadsPathsThatTheServerEncodesDifferently() throws Exception {
        SolidUser alice = network.getUser("alice");
        List<String> paths = List.of("drafts/2027-01-08T10:00:00Z", "drafts/me@home+1,2");
        for (String path : paths) {
            alice.putDocument(path, "text/turtle", "<> <urn:example:draft> '" + path + "' .");
        }

        Answer answer = runQuery(
                cluster.createClient(),
                QueryRequest.newBuilder("SELECT ?text { ?post <urn:example:draft> ?text }")
                        .setSeeds(paths.stream().map(alice::getUrl).toList())
                        .setPodCredential(alice.fetchDpopCredential()));

        assertThat(answer.texts()).as("%s", answer).containsExactlyInAnyOrderElementsOf(paths);
    }

    @Test
    void manifestExplainsMissingPostToItsUserOnly() throws IOException {
        Manifest manifest = runQuery(
                        createClient("alice"), QueryRequest.newBuilder(network.formatHomepageQuery("alice")))
                .manifest();
        assertThat(manifest.documents())
                .extracting(ManifestEntry::url, ManifestEntry::outcome, ManifestEntry::httpStatus)
                .contains(
                        tuple(server.getUrl("carol/friends/"), Outcome.DENIED, 403),
                        tuple(server.getUrl("carol/public/photo.png"), Outcome.NOT_RDF, null));
        LtqClient otherClient = createClient("bob");
        assertThatThrownBy(() -> otherClient.getManifest(manifest.id()))
                .isInstanceOfSatisfying(
                        LtqException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.QUERY_NOT_FOUND));
    }

    @Test
    void nextQuerySeesRevokedAccess() throws IOException {
        LtqClient client = createClient("alice");
        QueryRequest.Builder request = QueryRequest.newBuilder(network.formatHomepageQuery("alice"));
        assertThat(runQuery(client, request).texts()).contains("bob to friends");
        network.setFriends("bob", List.of("carol"));
        try {
            assertThat(runQuery(client, request).texts()).isEqualTo(ANONYMOUS_HOMEPAGE_OF_ALICE);
        } finally {
            network.restoreFriends("bob");
        }
    }

    @Test
    void invalidPodTokenMakesAnswerPartial() {
        Answer answer = runQuery(
                cluster.createClient(),
                QueryRequest.newBuilder(network.formatHomepageQuery("alice"))
                        .setPodCredential(new PodCredential.Bearer("invalid", PodCredential.MAX_EXPIRY)));
        assertThat(answer.texts()).isEqualTo(ANONYMOUS_HOMEPAGE_OF_ALICE);
        assertThat(answer.manifest().status()).isEqualTo(Completeness.PARTIAL);
        assertThat(answer.manifest().documents())
                .extracting(ManifestEntry::reason)
                .contains(Reason.CREDENTIAL_REJECTED);
    }

    /** The server converts both documents to TriG or Turtle if a request allows it, and labels both as Turtle. */
    @Test
    void readsNamedGraphsAndContextThatTheServerCouldConvert() throws IOException {
        SolidUser bob = network.getUser("bob");
        bob.putDocument("formats/graphs", "application/trig", "<#graph> { <#it> <urn:example:text> 'in a graph' }");
        bob.putDocument("formats/context", "application/ld+json", """
                {"@context": {"text": "urn:example:text"}}""");
        bob.putDocument("formats/note", "application/json", """
                {"@context": "context", "@id": "#it", "text": "with a context"}""");

        Answer answer = runQuery(
                createClient("bob"),
                QueryRequest.newBuilder("SELECT ?text { ?it <urn:example:text> ?text } ORDER BY ?text")
                        .setSeeds(List.of(server.getUrl("bob/formats/graphs"), server.getUrl("bob/formats/note"))));

        assertThat(answer.texts()).as("%s", answer).containsExactly("in a graph", "with a context");
    }

    @Test
    void ownerReadsWholePodWithFilesOfOtherTypes() throws IOException {
        SolidUser carol = network.getUser("carol");
        carol.putDocument("files/draft", "application/n-triples", "<urn:example:draft> <urn:example:text> \"draft\" .");
        carol.putDocument("files/note.txt", "text/plain", "a note");
        carol.putDocument("files/page.html", "text/html", "<p>a page");
        carol.putDocument("files/settings.json", "application/json", "{\"theme\": \"dark\"}");
        Answer answer = runQuery(
                createClient("carol"),
                QueryRequest.newBuilder("SELECT ?text { ?post <urn:example:text> ?text }")
                        .setSeeds(List.of(carol.getUrl("")))
                        .setReachability(Reachability.ofRule(Reachability.Rule.SOLID)));
        assertThat(answer.manifest().status()).as("%s", answer).isEqualTo(Completeness.COMPLETE);
        assertThat(answer.texts()).containsExactlyInAnyOrder("draft", "carol to friends", "carol at the café");
    }

    @Test
    void storageDiscoveryGivesEachPodOfHostItsOwnLimit() throws IOException {
        // Absent documents need no setup, and a 404 names the storage as any other response does.
        List<String> seeds = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            seeds.add(server.getUrl("alice/public/absent-" + index));
            seeds.add(server.getUrl("bob/public/absent-" + index));
        }
        // An overloaded server may not reach 11 requests per second in one query; a shared limit never would.
        Conditions.waitUntil("the host receives more than 10 requests in a second", () -> {
            Answer answer = runQuery(
                    cluster.createClient(),
                    QueryRequest.newBuilder("SELECT * { ?s ?p ?text }").setSeeds(seeds));
            assertThat(answer.manifest().documents())
                    .extracting(ManifestEntry::outcome)
                    .containsOnly(Outcome.ABSENT);
            return countMaxRequestsPerSecond("/absent-") > 10;
        });
        assertThat(countMaxRequestsPerSecond("/alice/public/absent-")).isLessThanOrEqualTo(10);
        assertThat(countMaxRequestsPerSecond("/bob/public/absent-")).isLessThanOrEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"alice, bearer", "bob, dpop", "carol, client_credentials"})
    void embeddedCommandPrintsHomepage(String viewer, String credentialType) throws Exception {
        Path credentialFile = directory.resolve(viewer + ".json");
        Json.MAPPER.writeValue(credentialFile.toFile(), fetchCredential(viewer, credentialType));
        assertCommandPrintsHomepage(
                viewer,
                "--credential-file=" + credentialFile,
                "--allowed-origins-only",
                "--allow-origin=" + server.getOrigin(),
                "--bearer-origin=" + server.getOrigin());
    }

    @Test
    void remoteCommandPrintsHomepage() throws IOException {
        Path tokenFile = Files.writeString(
                directory.resolve("token"), network.getUser("bob").fetchBearerToken());
        assertCommandPrintsHomepage(
                "bob", "--server=" + cluster.getNodes().get(1).getUrl(), "--token-file=" + tokenFile);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dpop", "client_credentials"})
    void remoteCommandSignsInWithDpop(String credentialType) throws Exception {
        Path credentialFile = directory.resolve("sign-in.json");
        Json.MAPPER.writeValue(credentialFile.toFile(), fetchCredential("bob", credentialType));
        assertCommandPrintsHomepage(
                "bob",
                "--server=" + cluster.getNodes().get(1).getUrl(),
                "--credential-file=" + credentialFile,
                "--sign-in");
    }

    @Test
    void firstQueryOnLocalhostNamesMissingOption() throws IOException {
        String query = "SELECT ?o { <" + network.getUser("alice").getWebId() + "> ?p ?o }";
        CommandResult blocked = runQueryCommand(query);
        assertThat(blocked.exitCode()).as("%s", blocked).isEqualTo(ExitCodes.PARTIAL);
        assertThat(blocked.errorOutput()).contains("add --allow-origin " + server.getOrigin());

        CommandResult allowed = runQueryCommand(query, "--allow-origin", server.getOrigin());
        assertThat(allowed.exitCode()).as("%s", allowed).isZero();
        assertThat(parseValues(allowed.output()))
                .contains(network.getUser("bob").getWebId());
    }

    @Test
    void curlReceivesRowsLabelAndManifestLink() throws IOException {
        String response = Commands.runCommand(
                "curl",
                "--silent",
                "--show-error",
                "--include",
                getSparqlUrl(),
                "--oauth2-bearer",
                network.getUser("alice").fetchBearerToken(),
                "--header",
                "Accept: text/csv",
                "--data-urlencode",
                "query=" + network.formatHomepageQuery("alice"));
        assertThat(response)
                .containsIgnoringCase("Ltq-Status: complete")
                .contains("/manifest>; rel=\"describedby\"")
                .endsWith("\r\n\r\ntext\r\n" + String.join("\r\n", HOMEPAGES_BY_VIEWER.get("alice")) + "\r\n");
    }

    @ParameterizedTest
    @CsvSource({
        "asGetAlways, application/sparql-results+json",
        "asPostForm, application/sparql-results+xml",
        "asPost, text/tab-separated-values"
    })
    void jenaSelectsRowsInFinalOrder(QuerySendMode sendMode, String mediaType) throws IOException {
        try (QueryExec execution = QueryExecHTTP.service(getSparqlUrl())
                .query(network.formatHomepageQuery("bob"))
                .sendMode(sendMode)
                .acceptHeader(mediaType)
                .httpHeader("Authorization", "Bearer " + network.getUser("bob").fetchBearerToken())
                .build()) {
            assertThat(execution.select().stream().map(row -> row.get("text").getLiteralLexicalForm()))
                    .containsExactlyElementsOf(HOMEPAGES_BY_VIEWER.get("bob"));
        }
    }

    @Test
    void jenaRunsOtherQueryForms() {
        String post = "<" + server.getUrl("alice/public/caf%C3%A9") + ">";
        assertThat(QueryExecHTTP.service(getSparqlUrl())
                        .query("ASK { " + post + " ?p ?o }")
                        .ask())
                .isTrue();
        Graph constructed = QueryExecHTTP.service(getSparqlUrl())
                .query("CONSTRUCT WHERE { " + post + " ?p ?o }")
                .construct();
        Graph described =
                QueryExecHTTP.service(getSparqlUrl()).query("DESCRIBE " + post).describe();
        assertThat(constructed.stream())
                .hasSize(2)
                .hasSameElementsAs(described.stream().toList());
    }

    @Test
    void comunicaDetectsEndpointAndSelectsRows() throws IOException {
        String results = Commands.runCommand(
                "node",
                "--no-warnings",
                "--require=" + SolidServer.TOOLS_DIRECTORY.resolve("loopback-only.cjs"),
                SolidServer.TOOLS_DIRECTORY
                        .resolve("comunica/node_modules/@comunica/query-sparql/bin/query.js")
                        .toString(),
                getSparqlUrl(),
                "--outputType=application/sparql-results+json",
                "--query=" + network.formatHomepageQuery("alice"));
        assertThat(parseValues(results)).isEqualTo(ANONYMOUS_HOMEPAGE_OF_ALICE);
    }

    private static String getSparqlUrl() {
        return cluster.getNodes().get(0).getUrl() + "/sparql?timeoutMs=" + TIMEOUT_MS + "&fetchTimeoutMs=" + TIMEOUT_MS;
    }

    private static LtqClient createClient(String userName) throws IOException {
        String token = network.getUser(userName).fetchBearerToken();
        return cluster.createClient().withTokenSupplier(() -> token);
    }

    private static PodCredential fetchCredential(String userName, String type) throws IOException, JOSEException {
        SolidUser user = network.getUser(userName);
        return switch (type) {
            case "bearer" -> new PodCredential.Bearer(user.fetchBearerToken());
            case "dpop" -> user.fetchDpopCredential();
            case "client_credentials" -> user.getClientCredentials();
            default -> throw new IllegalArgumentException("unknown credential type " + type);
        };
    }

    private static Answer runQuery(LtqClient client, QueryRequest.Builder request) {
        try (QueryStream events = client.submitQuery(
                request.setTimeoutMs(TIMEOUT_MS).setFetchTimeoutMs(TIMEOUT_MS).build())) {
            String id = ((QueryEvent.Accepted) events.readEvent()).id();
            List<String> texts = new ArrayList<>();
            for (QueryEvent event : events) {
                if (event instanceof QueryEvent.Row row) {
                    texts.add(row.rank(), row.bindings().get("text").value());
                }
            }
            return new Answer(texts, client.getManifest(id));
        }
    }

    private static void assertCommandPrintsHomepage(String viewer, String... options) throws IOException {
        CommandResult result = runQueryCommand(network.formatHomepageQuery(viewer), options);
        assertThat(result.exitCode()).as("%s", result).isZero();
        assertThat(parseValues(result.output())).isEqualTo(HOMEPAGES_BY_VIEWER.get(viewer));
    }

    private static CommandResult runQueryCommand(String query, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("query", query, "--timeout-ms=" + TIMEOUT_MS, "--fetch-timeout-ms=" + TIMEOUT_MS));
        arguments.addAll(List.of(options));
        Path outputFile = directory.resolve("stdout");
        Path errorFile = directory.resolve("stderr");
        Process process = Commands.createLtqProcess(arguments)
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        return new CommandResult(
                process.onExit().join().exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    }

    private static List<String> parseValues(String sparqlJson) throws IOException {
        return Json.MAPPER.readTree(sparqlJson).findValues("value").stream()
                .map(JsonNode::asText)
                .toList();
    }

    private static long countMaxRequestsPerSecond(String pathPart) throws IOException {
        long[] arrivalNanos = server.listArrivalNanos(pathPart);
        return Arrays.stream(arrivalNanos)
                .map(start -> Arrays.stream(arrivalNanos)
                        .filter(arrival -> arrival >= start && arrival - start < TimeUnit.SECONDS.toNanos(1))
                        .count())
                .max()
                .orElseThrow();
    }
}
