package io.ltq.simulator;

import io.ltq.simulator.content.PodContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The node options with which an engine reads a simulation and contacts no other origin.
 *
 * @param caFile the certificate that the pods' TLS certificates chain to; null for plain HTTP
 */
public record EngineSettings(
        List<String> podPatterns,
        List<String> allowedOrigins,
        List<String> bearerOrigins,
        List<String> http2Origins,
        String issuer,
        @Nullable Path caFile) {

    public static EngineSettings of(PodContent content, @Nullable Path caFile) {
        List<String> origins = content.getOriginPatterns();
        String issuer = content.getLayout().getIssuer();
        return new EngineSettings(
                origins.stream()
                        .map(origin -> origin + content.getPodPathPattern())
                        .toList(),
                Stream.concat(origins.stream(), Stream.of(issuer)).toList(),
                origins,
                content.getLayout().usesTls() ? List.of() : origins,
                issuer,
                caFile);
    }

    /** Returns all pods' origins: a simulated public document is the same for every reader. */
    public List<String> getUniformOrigins() {
        return bearerOrigins;
    }

    /** Returns settings with which an engine uses HTTP/1.1 toward plain HTTP origins. */
    public EngineSettings withoutHttp2() {
        return new EngineSettings(podPatterns, allowedOrigins, bearerOrigins, List.of(), issuer, caFile);
    }

    /** Returns the options as arguments of {@code ltq node} or {@code ltq cluster start}. */
    public List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        getValuesByOption()
                .forEach((name, values) -> values.forEach(value -> arguments.add("--" + name + "=" + value)));
        return arguments;
    }

    /** Writes the options as a node configuration file. */
    public void writeProperties(Path file) throws IOException {
        List<String> lines = new ArrayList<>();
        getValuesByOption()
                .forEach((name, values) ->
                        lines.add(name + "=" + String.join(",", values).replace("\\", "\\\\")));
        Files.write(file, lines);
    }

    private Map<String, List<String>> getValuesByOption() {
        Map<String, List<String>> values = new LinkedHashMap<>();
        values.put("issuer", List.of(issuer));
        values.put("allowed-origins-only", List.of("true"));
        values.put(
                "pod-ca-file",
                caFile == null ? List.of() : List.of(caFile.toAbsolutePath().toString()));
        values.put("pod-pattern", podPatterns);
        values.put("allow-origin", allowedOrigins);
        values.put("bearer-origin", bearerOrigins);
        values.put("uniform-origin", getUniformOrigins());
        values.put("http2-origin", http2Origins);
        values.values().removeIf(List::isEmpty);
        return values;
    }
}
