package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
        server.createContext("/", exchange -> {
            try (exchange) {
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
