package io.ltq.simulator;

import io.ltq.simulator.auth.AuthSettings;
import io.ltq.simulator.http.ServerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line form of {@link ServerSettings}. */
final class ServerOptions {
    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops, at most one per origin (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--tick-ms",
            paramLabel = "MS",
            description =
                    "Due responses are sent with one write per connection at this period (default: ${DEFAULT-VALUE}).")
    private long tickMillis = ServerSettings.DEFAULT.tickInterval().toMillis();

    @Option(names = "--idle-timeout-ms", paramLabel = "MS", description = "Closes idle connections (default: never).")
    private long idleTimeoutMillis;

    @Option(names = "--http1-only", description = "Offers HTTP/2 neither by ALPN nor by prior knowledge.")
    private boolean isHttp1Only;

    @Option(
            names = "--token-lifetime-seconds",
            paramLabel = "S",
            description = "Validity of tokens from the token endpoint (default: ${DEFAULT-VALUE}).")
    private long tokenLifetimeSeconds = AuthSettings.DEFAULT.tokenLifetime().toSeconds();

    @Option(names = "--dpop-nonce", description = "Requires a server nonce in DPoP proofs.")
    private boolean requiresNonce;

    @Option(
            names = "--dpop-signature-interval",
            paramLabel = "N",
            description =
                    "Verifies the signature of every Nth DPoP proof, and the claims of all (default: ${DEFAULT-VALUE}).")
    private int signatureCheckInterval = AuthSettings.DEFAULT.signatureCheckInterval();

    @Option(
            names = "--watch-pod",
            paramLabel = "POD",
            split = ",",
            description = "Counts this pod's requests per user, as for the celebrity and the hub.")
    private List<Integer> watchedPods = List.of();

    @Option(names = "--request-log", paramLabel = "DIR", description = "Logs every request there, in 24 bytes.")
    private @Nullable Path requestLogDirectory;

    ServerSettings toSettings() {
        return new ServerSettings(
                threadCount,
                Duration.ofMillis(tickMillis),
                Duration.ofMillis(idleTimeoutMillis),
                !isHttp1Only,
                new AuthSettings(Duration.ofSeconds(tokenLifetimeSeconds), requiresNonce, signatureCheckInterval),
                watchedPods,
                requestLogDirectory);
    }
}
