package io.ltq.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.Json;
import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.fetch.pod.PodLocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command-line options for fetching: a picocli mixin for every command that contacts pods. */
public final class FetchOptions {
    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    @Option(
            names = "--pod-pattern",
            split = ",",
            paramLabel = "URL",
            description =
                    "URL prefix in which each * is one pod, such as 'https://host/*/' or 'https://*.host/'. Without one, a pod is a discovered Solid storage, else the whole origin.")
    private List<String> podPatterns = new ArrayList<>();

    @Option(
            names = "--allow-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description = "Origin that may be fetched although it uses plain HTTP or a non-public address.")
    private List<String> allowedOrigins = new ArrayList<>();

    @Option(
            names = "--bearer-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description = "Origin to which a user's bearer token may be sent.")
    private List<String> bearerOrigins = new ArrayList<>();

    @Option(
            names = "--uniform-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description =
                    "Origin at which a public document is the same for every reader, so that one anonymous request can serve all users.")
    private List<String> uniformOrigins = new ArrayList<>();

    @Option(
            names = "--http2-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description = "Plain HTTP origin that speaks HTTP/2. With TLS, the protocol is negotiated.")
    private List<String> http2Origins = new ArrayList<>();

    @Option(
            names = "--direct-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description = "HTTP/2 origin with no proxy in front of its pods, whose permits can then be reused sooner.")
    private List<String> directOrigins = new ArrayList<>();

    @Option(names = "--allowed-origins-only", description = "Block every origin that --allow-origin does not list.")
    private boolean allowedOriginsOnly;

    @Option(
            names = "--pod-ca-file",
            paramLabel = "FILE",
            description = "PEM file of certificates to trust toward pods, in addition to the JDK's.")
    private @Nullable Path caFile;

    @Option(
            names = "--json-ld-context",
            split = ",",
            paramLabel = "URL=FILE",
            description = "A JSON-LD context to read from FILE instead of fetching URL. Activity Streams is built in.")
    private Map<String, Path> contextFiles = new LinkedHashMap<>();

    @Option(
            names = "--cache-size-mib",
            paramLabel = "MIB",
            description = "Size of the response cache, and the maximum for each of a node's other document caches."
                    + " Default: 1/16 of the heap, at most 512.")
    private @Nullable Integer cacheSizeMib;

    @Option(
            names = "--max-document-size-mib",
            paramLabel = "MIB",
            description = "Largest document, after decompression. Default: 32.")
    private @Nullable Integer maxDocumentSizeMib;

    @Option(
            names = "--max-pod-connections",
            paramLabel = "COUNT",
            description = "Connections to all pod servers. Default: 7/8 of the file descriptor limit, at most 28000.")
    private @Nullable Integer maxConnections;

    @Option(
            names = "--pod-flush-interval-ms",
            paramLabel = "MS",
            description = "Longest time for which requests are collected under load. Default: 20.")
    private @Nullable Integer flushIntervalMs;

    @Option(
            names = "--hedge-delay-ms",
            paramLabel = "MS",
            description =
                    "Repeat an unanswered request after this time if its pod has spare permits; 0 for never. Default: 0.")
    private @Nullable Integer hedgeDelayMs;

    /** Returns the cluster-wide settings; a {@link ParameterException} names an invalid value. */
    public FetchPolicy toPolicy() {
        FetchPolicy policy = new FetchPolicy(
                List.copyOf(podPatterns),
                List.copyOf(allowedOrigins),
                List.copyOf(bearerOrigins),
                List.copyOf(http2Origins),
                allowedOriginsOnly,
                List.copyOf(uniformOrigins),
                /* issuers= */ List.of());
        try {
            return PodLocator.of(policy).getPolicy();
        } catch (IllegalArgumentException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    /** Returns this process's settings; a {@link ParameterException} names an invalid value. */
    public FetchConfig toConfig() {
        FetchConfig defaults = FetchConfig.DEFAULT;
        try {
            return new FetchConfig(
                            cacheSizeMib == null ? defaults.cacheBytes() : (long) cacheSizeMib * FetchConfig.MIB,
                            maxDocumentSizeMib == null
                                    ? defaults.maxDocumentBytes()
                                    : Math.multiplyExact(maxDocumentSizeMib, FetchConfig.MIB),
                            requireNonNullElse(maxConnections, defaults.maxConnections()),
                            flushIntervalMs == null ? defaults.maxFlushInterval() : Duration.ofMillis(flushIntervalMs),
                            hedgeDelayMs == null ? defaults.hedgeDelay() : Duration.ofMillis(hedgeDelayMs),
                            caFile == null ? List.of() : readCertificates(caFile),
                            directOrigins)
                    .withJsonLdContexts(readContexts());
        } catch (ArithmeticException e) {
            throw createError("Invalid --max-document-size-mib " + maxDocumentSizeMib + ": out of range");
        } catch (IllegalArgumentException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    private PreloadedContexts readContexts() {
        Map<String, byte[]> bodiesByUrl = new LinkedHashMap<>();
        contextFiles.forEach((url, file) -> {
            String prefix = "Invalid --json-ld-context '" + url + "=" + file + "': ";
            if (DocumentScope.findDocumentUrl(url) == null) {
                throw createError(prefix + "the URL must be an http(s) URL");
            }
            try {
                JsonNode document = Json.MAPPER.readTree(Files.readAllBytes(file));
                if (!document.has("@context")) {
                    throw createError(prefix + "the file must hold a JSON object with @context");
                }
                bodiesByUrl.put(url, Json.encodeValue(document));
            } catch (IOException e) {
                throw createError(prefix + e);
            }
        });
        return bodiesByUrl.isEmpty() ? PreloadedContexts.DEFAULT : new PreloadedContexts(bodiesByUrl);
    }

    private List<X509Certificate> readCertificates(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw createError("Invalid --pod-ca-file '" + file + "': it contains no certificate");
            }
            return certificates;
        } catch (IOException | CertificateException e) {
            throw createError("Cannot read certificates from --pod-ca-file '" + file + "': " + e);
        }
    }

    private ParameterException createError(String message) {
        return new ParameterException(requireNonNull(command).commandLine(), message);
    }
}
