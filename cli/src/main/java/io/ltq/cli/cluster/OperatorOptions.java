package io.ltq.cli.cluster;

import io.ltq.api.Json;
import io.ltq.cli.TextFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The options that reach a cluster as its operator, and the calls made with them. */
final class OperatorOptions {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    @Option(
            names = "--server",
            split = ",",
            paramLabel = "URL",
            description = "Nodes of the cluster; the first that answers is used.")
    private List<URI> servers = new ArrayList<>();

    @Option(
            names = "--operator-token-file",
            paramLabel = "FILE",
            description = "A file with the operator token, or with an operator's JWT.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The directory of 'ltq cluster start', in place of the two options above.")
    private @Nullable Path dataDirectory;

    /** Sends a GET, or a PUT if there is a {@code body}. */
    <T> T sendCall(String path, @Nullable Object body, Class<T> responseType) throws IOException, InterruptedException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder().timeout(CALL_TIMEOUT).header("Authorization", "Bearer " + readToken());
        if (body != null) {
            request.header("Content-Type", "application/json")
                    .PUT(HttpRequest.BodyPublishers.ofByteArray(Json.encodeValue(body)));
        }
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        List<String> failures = new ArrayList<>();
        for (URI server : listServers()) {
            try {
                HttpResponse<byte[]> response = client.send(
                        request.uri(URI.create(server.toString().replaceFirst("/*$", path)))
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray());
                if (response.statusCode() == 200) {
                    return Json.MAPPER.readValue(response.body(), responseType);
                }
                failures.add(server + " answered " + response.statusCode() + ": "
                        + Json.MAPPER.readTree(response.body()).path("detail").asText());
                if (response.statusCode() < 500) {
                    break;
                }
            } catch (IOException e) {
                failures.add("no answer from " + server + ": " + e);
            }
        }
        throw new IllegalStateException(String.join("\n", failures));
    }

    private String readToken() {
        Path file = tokenFile != null && !isOverridden("--operator-token-file")
                ? tokenFile
                : resolveLocalFile(ClusterLayout.OPERATOR_TOKEN_FILE);
        String token = TextFiles.readText(file).strip();
        // An operator token may be a passphrase. The HTTP client would quote an invalid one in its error.
        if (!token.matches("\\p{Print}+")) {
            throw new IllegalArgumentException(file + " must hold one line of ASCII text");
        }
        return token;
    }

    private List<URI> listServers() throws IOException {
        return servers.isEmpty() || isOverridden("--server")
                ? Json.MAPPER
                        .readValue(
                                TextFiles.readText(resolveLocalFile(ClusterLayout.DESCRIPTION_FILE)),
                                ClusterDescription.class)
                        .listNodeUrls()
                : servers;
    }

    /** Returns whether {@code --data-dir} on the command line replaces a value from the environment or a file. */
    private boolean isOverridden(String optionName) {
        ParseResult arguments = Objects.requireNonNull(command).commandLine().getParseResult();
        return arguments.hasMatchedOption("--data-dir") && !arguments.hasMatchedOption(optionName);
    }

    private Path resolveLocalFile(String name) {
        if (dataDirectory == null) {
            throw new IllegalArgumentException("give either --data-dir, or --server and --operator-token-file");
        }
        return dataDirectory.resolve(name);
    }
}
