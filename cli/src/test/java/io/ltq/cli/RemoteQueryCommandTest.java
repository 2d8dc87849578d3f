package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code ltq query --server} against a server with a fixed response. */
class RemoteQueryCommandTest {
    private static final String ACCEPTED_EVENT = """
            {"type":"accepted","id":"q1","form":"select","variables":["x"],"seeds":[],"reachability":{"rule":"all"}}
            """;

    @TempDir
    private Path directory;

    private HttpServer server;
    private volatile String authorizationHeader;
    private volatile String requestPath;
    private volatile Headers requestHeaders;
    private volatile String requestBody;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"429, busy, 4", "401, invalid_token, 1", "400, unsupported_query, 2"})
    void mapsProblemToExitCode(int httpStatus, String code, int expectedExitCode) {
        setResponse(httpStatus, "application/problem+json", "{\"code\":\"" + code + "\",\"detail\":\"a\\u001Bb\"}");

        CommandResult result = runQuery();

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.errorOutput()).contains("ltq: " + code, "a\\u001Bb");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void failsIfTheIssuerStallsInItsResponse() throws IOException {
        server.createContext("/issuer/", exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().flush();
        });
        String issuer = "http://127.0.0.1:" + server.getAddress().getPort() + "/issuer/";
        Path file = Files.write(
                directory.resolve("credential"),
                Json.encodeValue(new PodCredential.ClientCredentials(issuer, "id", "secret")));

        assertThat(runQuery("--sign-in", "--credential-file=" + file).errorOutput())
                .containsIgnoringCase("timeout");
    }

    @Test
    void expandsParameterWithPrefixOfQuery() {
        setResponse(429, "application/problem+json", "{\"code\":\"busy\",\"detail\":\"x\"}");

        CommandResult.runCommand(List.of(
                "query",
                "PREFIX ex: <urn:app:> ASK { ?s a ?class }",
                "--parameter=class=ex:Person",
                "--server=http://127.0.0.1:" + server.getAddress().getPort()));

        assertThat(requestBody).contains("urn:app:Person");
    }

    @Test
    void sendsEachRefreshOptionAsItsRequestField() throws IOException {
        setResponse(400, "application/problem+json", "{\"code\":\"invalid_request\",\"detail\":\"x\"}");
        Path prefetchFile = Files.writeString(
                directory.resolve("prefetch"), "\uFEFFhttp://pods.test/b\r\n\r\nhttp://pods.test/c\r\n");

        runQuery(
                "--prefetch=http://pods.test/a",
                "--prefetch-file=" + prefetchFile,
                "--retain-documents",
                "--previous=q0",
                "--reuse-seconds=60",
                "--changed=http://pods.test/d/",
                "--settle-ms=250",
                "--priority=batch");

        assertThat(Json.MAPPER.readTree(requestBody).properties())
                .containsAll(Json.MAPPER.readTree("""
                        {"prefetch": ["http://pods.test/a", "http://pods.test/b", "http://pods.test/c"],
                         "retainDocuments": true, "previous": "q0", "reuseSeconds": 60,
                         "changed": ["http://pods.test/d/"], "settleMs": 250, "priority": "batch"}
                        """).properties());
    }

    @Test
    void prefersDataDirectoryToOperatorVariables() throws IOException {
        setResponse(409, "application/problem+json", "{\"detail\":\"x\"}");
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        Files.writeString(directory.resolve("operator-token"), "local");
        Files.writeString(
                directory.resolve("cluster.json"), "{\"nodes\":[{\"url\":\"" + url + "/local\"}],\"coordinators\":[]}");
        Path otherToken = Files.writeString(directory.resolve("other-token"), "other");

        LtqCommand.createCommandLine(
                        Map.of("LTQ_SERVER", url + "/other", "LTQ_OPERATOR_TOKEN_FILE", otherToken.toString()))
                .execute("cluster", "policy", "--data-dir=" + directory);

        assertThat(requestPath).startsWith("/local/");
        assertThat(authorizationHeader).isEqualTo("Bearer local");
    }

    @Test
    void keepsTokenWhileItsFileIsRewritten() throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "secret");
        setResponse(429, "application/problem+json", "{\"code\":\"busy\",\"detail\":\"x\"}");
        server.createContext("/v1/queries", exchange -> {
            server.removeContext("/v1/queries");
            Files.writeString(file, "");
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
        });

        assertThat(runQuery("--token-file=" + file).errorOutput()).contains("busy");
        assertThat(authorizationHeader).isEqualTo("Bearer secret");
    }

    @Test
    void writesNoResultDocumentAfterErrorEvent() {
        setResponse(
                201,
                "application/x-ndjson",
                ACCEPTED_EVENT + "{\"type\":\"error\",\"code\":\"memory_limit_exceeded\",\"detail\":\"x\"}\n");

        CommandResult result = runQuery();

        assertThat(result.exitCode()).isEqualTo(ExitCodes.ERROR);
        assertThat(result.errorOutput()).contains("Query q1", "memory_limit_exceeded");
        assertThat(result.output()).isEmpty();
    }

    @Test
    void sendsTokenWithoutByteOrderMarkAndLineEnding() throws IOException {
        setResponse(429, "application/problem+json", "{\"code\":\"busy\",\"detail\":\"x\"}");

        runQuery("--token-file=" + Files.writeString(directory.resolve("token"), "\uFEFFsecret\r\n"));

        assertThat(authorizationHeader).isEqualTo("Bearer secret");
    }

    @Test
    void signsInWithClientCredentialsAndSendsSecretOnlyToIssuer() throws IOException, ParseException {
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        setResponse(429, "application/problem+json", "{\"code\":\"busy\",\"detail\":\"x\"}");
        setResponse("/issuer/", 200, "application/json", "{\"token_endpoint\":\"" + url + "/token\"}");
        setResponse("/token", 200, "application/json", "{\"token_type\":\"DPoP\",\"access_token\":\"issued\"}");
        Path file = Files.write(
                directory.resolve("credential"),
                Json.encodeValue(new PodCredential.ClientCredentials(url + "/issuer/", "id", "secret")));

        assertThat(runQuery("--sign-in", "--credential-file=" + file).errorOutput())
                .contains("busy");

        assertThat(authorizationHeader).isEqualTo("DPoP issued");
        assertThat(SignedJWT.parse(requestHeaders.getFirst("DPoP"))
                        .getJWTClaimsSet()
                        .getClaims())
                .containsEntry("htm", "POST")
                .containsEntry("htu", url + "/v1/queries");
        assertThat(requestBody).contains("\"token\":\"issued\"", "privateJwk").doesNotContain("secret");
        assertThat(requestHeaders).doesNotContainKey(PodCredential.HEADER_NAME);
    }

    @ParameterizedTest
    @CsvSource({"--credential-file, {\"type\":secret}", "--credential-file, null", "--token-file, 'secret\nsecret'"})
    void rejectsMalformedSecretWithoutQuotingIt(String option, String content) throws IOException {
        CommandResult result = runQuery(option + "=" + Files.writeString(directory.resolve("input"), content));

        assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(result.errorOutput()).contains("input must hold").doesNotContain("secret");
    }

    @ParameterizedTest
    @CsvSource({
        "--allowed-origins-only, has no effect with --server",
        "--request-rate=https://pods.test=100, has no effect with --server",
        "--sign-in, needs a --credential-file of type dpop or client_credentials",
        "--server=/relative, must start with http://"
    })
    void rejectsInvalidOption(String option, String expectedMessage) {
        CommandResult result = runQuery(option);

        assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(result.errorOutput()).contains(expectedMessage);
    }

    @Test
    void rejectsMalformedOperatorTokenWithoutQuotingIt() throws IOException {
        Path file = Files.writeString(directory.resolve("input"), "secret\nsecret");

        CommandResult result = CommandResult.runCommand(List.of(
                "cluster",
                "status",
                "--server=http://127.0.0.1:" + server.getAddress().getPort(),
                "--operator-token-file=" + file));

        assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(result.errorOutput()).contains("input must hold").doesNotContain("secret");
    }

    @Test
    void sendsOperatorCallBelowPathOfServerUrl() throws IOException {
        setResponse(200, "application/json", "{}");

        CommandResult.runCommand(List.of(
                "cluster",
                "policy",
                "--server=http://127.0.0.1:" + server.getAddress().getPort() + "/ltq/",
                "--operator-token-file=" + Files.writeString(directory.resolve("token"), "secret")));

        assertThat(requestPath).isEqualTo("/ltq/v1/cluster/policy");
    }

    private void setResponse(int httpStatus, String contentType, String body) {
        setResponse("/", httpStatus, contentType, body);
    }

    private void setResponse(String path, int httpStatus, String contentType, String body) {
        server.createContext(path, exchange -> {
            try (exchange) {
                requestHeaders = exchange.getRequestHeaders();
                requestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
                requestPath = exchange.getRequestURI().getPath();
                authorizationHeader = exchange.getRequestHeaders().getFirst("Authorization");
                exchange.getResponseHeaders().set("Content-Type", contentType);
                exchange.sendResponseHeaders(httpStatus, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
    }

    private CommandResult runQuery(String... options) {
        return CommandResult.runCommand(Stream.concat(
                        Stream.of(
                                "query",
                                "ASK {}",
                                "--server=http://127.0.0.1:"
                                        + server.getAddress().getPort()),
                        Stream.of(options))
                .toList());
    }
}
