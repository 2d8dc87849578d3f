package io.ltq.server;

import io.ltq.cluster.ClusterOptions;
import io.ltq.cluster.log.LogStoreConfig;
import io.ltq.fetch.FetchOptions;
import io.ltq.server.auth.AuthConfig;
import io.ltq.server.directory.QueryTracer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** The options that are the same on every node of a cluster, as a picocli mixin. */
public final class NodeOptions {
    @Mixin
    final FetchOptions fetch = new FetchOptions();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--issuer",
            paramLabel = "URL",
            split = ",",
            description =
                    "A trusted OpenID issuer of client tokens, or * for any issuer that the token's WebID names. Without one, every query is anonymous.")
    List<String> issuers = new ArrayList<>();

    @Option(
            names = "--audience",
            paramLabel = "AUD",
            split = ",",
            description =
                    "Accept only tokens whose aud claim names one of these (default: ltq, solid or no aud claim; any from a plain HTTP issuer on loopback).")
    List<String> audiences = new ArrayList<>();

    @Option(
            names = "--allow-anonymous",
            description = "Accept queries without a token although an issuer is configured.")
    boolean allowAnonymous;

    @Option(
            names = "--operator",
            paramLabel = "'ISSUER SUBJECT'",
            split = ",",
            description =
                    "A user, by issuer and WebID or subject, who may read the cluster's status and change its policy.")
    List<String> operators = new ArrayList<>();

    @Option(
            names = "--operator-token-file",
            paramLabel = "FILE",
            description = "A file with a secret bearer token that grants the same rights as --operator.")
    @Nullable
    Path operatorTokenFile;

    @Option(
            names = "--public-url",
            paramLabel = "URL",
            split = ",",
            description = "A base URL other than the node's own, such as a load balancer's, that DPoP proofs may name.")
    List<String> publicUrls = new ArrayList<>();

    @Option(
            names = "--cors-origin",
            paramLabel = "ORIGIN",
            split = ",",
            description = "An origin whose pages may call the API, or * for all.")
    List<String> corsOrigins = new ArrayList<>();

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long the results of an ended query stay readable (default: 5m).")
    Duration retention = LogStoreConfig.DEFAULT_RETENTION;

    @Option(
            names = "--drain-timeout",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long running queries may take to end after SIGTERM (default: 15s).")
    Duration drainTimeout = Duration.ofSeconds(15);

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description =
                    "How long a node runs generated queries before it joins, so that its first real ones are faster (default: 20s).")
    Duration warmUpDuration = Duration.ofSeconds(20);

    @Option(
            names = "--target-utilization",
            paramLabel = "SHARE",
            description = "The share of the CPU that admitted queries may use on average (default: 1).")
    double targetUtilization = 1;

    @Option(
            names = "--otlp-endpoint",
            paramLabel = "URL",
            description =
                    "The base URL of an OpenTelemetry collector's OTLP/HTTP receiver, such as http://localhost:4318, for each query's spans.")
    @Nullable
    String otlpEndpoint;

    /** Returns the arguments that give a node these options, in any working directory. */
    public List<String> toArguments() {
        CommandSpec defaults = CommandSpec.forAnnotatedObject(new NodeOptions());
        List<String> arguments = new ArrayList<>();
        for (OptionSpec option : CommandSpec.forAnnotatedObject(this).options()) {
            String name = option.longestName();
            Object value = option.getValue();
            if (value != null && !value.equals(defaults.findOption(name).getValue())) {
                listElements(value).forEach(element -> arguments.add(name + "=" + formatValue(element)));
            }
        }
        return arguments;
    }

    double getTargetUtilization() {
        if (!(targetUtilization > 0 && targetUtilization <= 1)) {
            throw new IllegalArgumentException("--target-utilization must be in (0, 1], got " + targetUtilization);
        }
        return targetUtilization;
    }

    /** Returns null without an endpoint, and then loads no class of the SDK. */
    @Nullable
    QueryTracer createTracer(String nodeId) {
        if (otlpEndpoint != null && !otlpEndpoint.matches("(?i)https?://[^\\s?#]+")) {
            throw new IllegalArgumentException(
                    "--otlp-endpoint must be a URL such as http://localhost:4318, got '" + otlpEndpoint + "'");
        }
        return otlpEndpoint == null ? null : new QueryTracer(otlpEndpoint, nodeId);
    }

    AuthConfig toAuthConfig(String nodeUrl) {
        return new AuthConfig(
                issuers,
                audiences,
                allowAnonymous,
                operators,
                operatorTokenFile == null ? null : readToken(operatorTokenFile),
                Stream.concat(publicUrls.stream(), Stream.of(nodeUrl)).toList());
    }

    private static String readToken(Path file) {
        try {
            return Files.readString(file).replace("\uFEFF", "").strip();
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    "cannot read --operator-token-file " + file + ": " + exception, exception);
        }
    }

    private static Collection<?> listElements(Object value) {
        if (value instanceof Map<?, ?> map) {
            return map.entrySet();
        }
        return value instanceof Collection<?> collection ? collection : List.of(value);
    }

    private static String formatValue(Object value) {
        if (value instanceof Map.Entry<?, ?> entry) {
            return entry.getKey() + "=" + formatValue(entry.getValue());
        }
        if (value instanceof Duration duration) {
            return duration.toMillis() + "ms";
        }
        return value instanceof Path path ? path.toAbsolutePath().toString() : value.toString();
    }
}
