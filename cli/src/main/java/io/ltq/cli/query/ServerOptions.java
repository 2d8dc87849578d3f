package io.ltq.cli.query;

import io.ltq.api.PodCredential;
import io.ltq.api.client.LtqClient;
import io.ltq.api.client.SignIn;
import io.ltq.cli.TextFiles;
import io.ltq.fetch.credential.DpopSignIn;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
            description =
                    "A file with the user's bearer token, a JWT (default: the variable LTQ_TOKEN). Any other token needs --credential-file with expiresAt.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--sign-in",
            description =
                    "Sign in to --server with DPoP, as the user of --credential-file. A client secret stays in this process.")
    private boolean signsIn;

    private @Nullable String lastToken;

    boolean hasServers() {
        return !servers.isEmpty();
    }

    boolean signsIn() {
        return signsIn;
    }

    /** Returns the credential that calls must name. With {@code --sign-in} there is none, since the session has it. */
    @Nullable
    PodCredential readExplicitCredential(CredentialOption credentialOption) {
        return signsIn ? null : credentialOption.readCredential();
    }

    LtqClient createClient(CredentialOption credentialOption) {
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("--server is required to look up a query by its id");
        }
        SignIn signIn = signsIn ? createDpopSignIn(credentialOption) : SignIn.ofBearer(this::readToken);
        return LtqClient.newBuilder(servers)
                .setSignIn(signIn)
                .setBusyTimeout(Duration.ZERO)
                .build()
                .withPodCredential(readExplicitCredential(credentialOption));
    }

    private SignIn createDpopSignIn(CredentialOption credentialOption) {
        if (tokenFile != null) {
            throw new IllegalArgumentException("--sign-in and --token-file both name the user; pass one of them");
        }
        if (credentialOption.readCredential() instanceof PodCredential.ClientCredentials credentials) {
            return DpopSignIn.ofClientCredentials(
                    credentials,
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
        }
        return DpopSignIn.ofSession(() -> {
            if (credentialOption.readCredential() instanceof PodCredential.Dpop credential) {
                return credential;
            }
            throw new IllegalArgumentException(
                    "--sign-in needs a --credential-file of type dpop or client_credentials");
        });
    }

    /** Reads a regular file on every call, so that a resume uses a token that was refreshed meanwhile. */
    @Nullable
    String readToken() {
        if (tokenFile == null) {
            String text = System.getenv().getOrDefault("LTQ_TOKEN", "");
            return text.isBlank() ? null : parseToken(text, "LTQ_TOKEN");
        }
        if (lastToken == null || Files.isRegularFile(tokenFile)) {
            lastToken = TextFiles.rereadFile(
                    tokenFile, file -> parseToken(TextFiles.readText(file), file.toString()), lastToken);
        }
        return lastToken;
    }

    /** An empty file must not silently make the query anonymous, and the HTTP client would quote an invalid token. */
    private static String parseToken(String text, String sourceName) {
        String token = text.strip();
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException(sourceName + " must hold one token and nothing else");
        }
        return token;
    }
}
