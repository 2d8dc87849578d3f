package io.ltq.cli.query;

import io.ltq.api.client.LtqClient;
import io.ltq.cli.TextFiles;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a cluster and the user. */
final class ServerOptions {
    @Option(
            names = "--server",
            split = ",",
            paramLabel = "URL",
            description = "Nodes of a cluster. If one fails, the call goes on at another.")
    private List<URI> servers = new ArrayList<>();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file with the user's bearer token (default: the variable LTQ_TOKEN).")
    private @Nullable Path tokenFile;

    private @Nullable String lastToken;

    boolean hasServers() {
        return !servers.isEmpty();
    }

    LtqClient createClient() {
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("--server is required to look up a query by its id");
        }
        return LtqClient.newBuilder(servers).setTokenSupplier(this::readToken).build();
    }

    /** Reads a regular file on every call, so that a resume uses a token that was refreshed meanwhile. */
    @Nullable
    String readToken() {
        if (tokenFile == null) {
            lastToken = System.getenv("LTQ_TOKEN");
        } else if (lastToken == null || Files.isRegularFile(tokenFile)) {
            lastToken = TextFiles.readText(tokenFile);
        }
        if (lastToken == null || (tokenFile == null && lastToken.isBlank())) {
            return null;
        }
        // An empty file must not silently make the query anonymous, and the HTTP client would quote an invalid token.
        String token = lastToken.strip();
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException(
                    (tokenFile == null ? "LTQ_TOKEN" : tokenFile) + " must hold one token and nothing else");
        }
        return token;
    }
}
