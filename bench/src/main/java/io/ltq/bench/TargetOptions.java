package io.ltq.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.Json;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.load.CounterProbe;
import io.ltq.bench.record.Counter;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the cluster under test. */
@SuppressWarnings("FieldCanBeFinal") // picocli assigns the fields.
final class TargetOptions {
    /** Where queries are sent, and how the CPU time of each engine process is read. */
    record Target(List<URI> servers, List<CounterProbe> probes) {
        LtqClient createClient() {
            // Delivering chunks on the selector thread saves a thread switch for each (journal/benchmark-method.md).
            HttpClient httpClient = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .executor(Runnable::run)
                    .build();
            // A retry would hide a refusal from the record.
            return LtqClient.newBuilder(servers)
                    .setHttpClient(httpClient)
                    .setBusyTimeout(Duration.ZERO)
                    .build();
        }
    }

    @Option(names = "--cluster", paramLabel = "FILE", description = "The cluster.json of a cluster on this machine.")
    private @Nullable File clusterFile;

    @Option(
            names = "--server",
            paramLabel = "URL",
            split = ",",
            description = "Every node of a cluster on any machines.")
    private List<URI> servers = List.of();

    @Option(
            names = "--coordinator-metrics",
            paramLabel = "URL",
            split = ",",
            description = "With --server: the metrics endpoint of each coordinator, whose CPU time then counts too.")
    private List<URI> coordinators = List.of();

    Target resolveTarget() throws IOException {
        if (servers.isEmpty() == (clusterFile == null)) {
            throw new IllegalArgumentException("name the cluster with either --cluster FILE or --server URL[,URL...]");
        }
        List<URI> urls = new ArrayList<>(servers);
        List<CounterProbe> probes = new ArrayList<>();
        if (clusterFile == null) {
            servers.forEach(url -> probes.add(CounterProbe.ofMetrics(Counter.NODE_CPU_MICROS, url)));
            coordinators.forEach(url -> probes.add(CounterProbe.ofMetrics(Counter.COORDINATOR_CPU_MICROS, url)));
        } else {
            JsonNode cluster = Json.MAPPER.readTree(clusterFile);
            for (JsonNode node : cluster.required("nodes")) {
                urls.add(URI.create(node.required("url").asText()));
                probes.add(CounterProbe.ofProcess(
                        Counter.NODE_CPU_MICROS, node.required("pid").asLong()));
            }
            for (JsonNode coordinator : cluster.required("coordinators")) {
                probes.add(CounterProbe.ofProcess(
                        Counter.COORDINATOR_CPU_MICROS,
                        coordinator.required("pid").asLong()));
            }
        }
        return new Target(urls, probes);
    }
}
