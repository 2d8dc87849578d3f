import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.api.client.LtqClient;
import io.ltq.cli.cluster.ClusterLayout;
import io.ltq.cli.cluster.LocalCluster;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.fetch.FetchPolicy;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;

/** Times one homepage, and the reading of its results, through every interface. The script {@code run} starts it. */
public final class InterfaceTimings {
    private static final int MAX_DOCUMENTS = 80_000;
    private static final int TIMEOUT_MILLIS = 120_000;
    private static final String REQUIRED_PATH = "sn:followList";

    private final Path directory;
    private final URI server;
    private final String sparql;
    private final String viewer;
    private final String token;
    private final LtqClient client;
    private final Commands commands;

    private InterfaceTimings(Path directory, URI server, WorkloadQuery query, String token) {
        this.directory = directory;
        this.server = server;
        sparql = query.sparql();
        viewer = query.seed();
        this.token = token;
        commands = new Commands(server, token);
        client = LtqClient.newBuilder(List.of(server)).setTokenSupplier(() -> token).build();
    }

    public static void main(String[] arguments) throws Exception {
        String size = arguments[0];
        long seed = Long.parseLong(arguments[1]);
        Path directory = Files.createTempDirectory("ltq-interfaces");
        int followLimit = size.equals("small") ? 2 : 0;
        WorldSettings world = new WorldSettings(seed, 2_000_000, Set.of(Variant.HEALTHY), followLimit);
        try (Simulator simulator = Simulator.start(world)) {
            EngineSettings settings = simulator.getEngineSettings();
            settings.writeProperties(directory.resolve("node.properties"));
            QueryShape shape = size.equals("large") ? QueryShape.HUB : QueryShape.ORDERED;
            WorkloadQuery query = new Workload(simulator.getWorld()).sampleQuery(shape, new Random(seed), 0);
            String token = simulator.getTokenIssuer().mintToken(query.viewer(), Instant.now().plusSeconds(3_600));
            ClusterLayout layout = new ClusterLayout(directory, 3, 1, Integer.parseInt(arguments[2]));
            LocalCluster cluster = new LocalCluster(layout, List.of("-Xmx3g"), settings.toArguments());
            try (EmbeddedEngine engine = createEngine(settings)) {
                URI server = cluster.startProcesses().listNodeUrls().get(0);
                new InterfaceTimings(directory, server, query, token).printTimings(engine);
            } finally {
                cluster.killProcesses();
                FileUtils.deleteQuietly(directory.toFile());
            }
        }
    }

    private static EmbeddedEngine createEngine(EngineSettings pods) {
        return new EmbeddedEngine(new FetchPolicy(
                pods.podPatterns(), pods.allowedOrigins(), pods.bearerOrigins(), pods.http2Origins(), true)
                .withUniformOrigins(pods.getUniformOrigins()));
    }

    private void printTimings(EmbeddedEngine engine) throws Exception {
        QueryStream warmup = client.submitQuery(newRequestBuilder(sparql).build());
        String queryId = ((QueryEvent.Accepted) warmup.readEvent()).id();
        printCounts(readToEnd(warmup));
        measureCases(listTraversalCases(engine), 1);
        measureCases(listReadCases(queryId), 3);
        measureCases(listFeedCases(engine), 1);
    }

    private Map<String, Callable<?>> listTraversalCases(EmbeddedEngine engine) throws IOException {
        QueryRequest request = newRequestBuilder(sparql).build();
        QueryRequest embeddedRequest = newRequestBuilder(sparql).setPodCredential(new PodCredential.Bearer(token)).build();
        String body = Json.MAPPER.writeValueAsString(request);
        String parameters = "?maxAgeSeconds=0&maxDocuments=" + MAX_DOCUMENTS + "&timeoutMs=" + TIMEOUT_MILLIS;
        Map<String, Callable<?>> cases = new LinkedHashMap<>();
        cases.put("query, embedded", () -> readToEnd(engine.submitQuery(embeddedRequest)));
        cases.put("query, command", () -> runQueryCommand(sparql, "--config=" + directory.resolve("node.properties")));
        cases.put("query, command --server", () -> runQueryCommand(sparql, "--server=" + server));
        cases.put("query, /v1", () -> commands.runCurl("/v1/queries", "--data-binary", body));
        cases.put("query, /sparql", () -> commands.runCurl("/sparql" + parameters, "--data-urlencode", "query=" + sparql));
        cases.put("query, Java client", () -> readToEnd(client.submitQuery(request)));
        cases.put("query, TypeScript client", () -> commands.runTypeScriptClient("query", body));
        return cases;
    }

    /** The same query as an app sends it: with {@code demand}, a parameter, {@code required} and an idempotency key. */
    private Map<String, Callable<?>> listFeedCases(EmbeddedEngine engine) throws IOException {
        QueryRequest request = newFeedRequestBuilder().build();
        QueryRequest embeddedRequest = newFeedRequestBuilder().setPodCredential(new PodCredential.Bearer(token)).build();
        String body = Json.MAPPER.writeValueAsString(request);
        printCounts(readToEnd(client.submitQuery(request)));
        Map<String, Callable<?>> cases = new LinkedHashMap<>();
        cases.put("feed, embedded", () -> readToEnd(engine.submitQuery(embeddedRequest)));
        cases.put("feed, command", () -> runFeedCommand("--config=" + directory.resolve("node.properties")));
        cases.put("feed, command --server", () -> runFeedCommand("--server=" + server));
        String keyHeader = "Idempotency-Key: " + UUID.randomUUID();
        Callable<?> submission = () -> commands.runCurl("/v1/queries", "-H", keyHeader, "--data-binary", body);
        cases.put("feed, /v1", submission);
        cases.put("feed, /v1, repeated key", submission);
        cases.put("feed, Java client", () -> readToEnd(client.submitQuery(request)));
        cases.put("feed, TypeScript client", () -> commands.runTypeScriptClient("query", body));
        return cases;
    }

    private Map<String, Callable<?>> listReadCases(String id) {
        Map<String, Callable<?>> cases = new LinkedHashMap<>();
        cases.put("resume, /v1", () -> commands.runCurl("/v1/queries/" + id + "/results?offset=0"));
        cases.put("resume, Java client", () -> readToEnd(client.resumeQuery(id, 0)));
        cases.put("resume, TypeScript client", () -> commands.runTypeScriptClient("resume", id));
        cases.put("resume, command", () -> commands.runProcess("bin/ltq", "query", "--server=" + server, "--resume=" + id));
        cases.put("page, /v1", () -> commands.runCurl("/v1/queries/" + id + "/rows?start=20&limit=20"));
        cases.put("manifest, /v1", () -> commands.runCurl("/v1/queries/" + id + "/manifest"));
        cases.put("manifest, Java client", () -> client.getManifest(id));
        cases.put("manifest, TypeScript client", () -> commands.runTypeScriptClient("manifest", id));
        cases.put("manifest, command", () -> commands.runProcess("bin/ltq", "manifest", "--server=" + server, id));
        return cases;
    }

    private static void measureCases(Map<String, Callable<?>> cases, int runCount) throws Exception {
        for (Map.Entry<String, Callable<?>> entry : cases.entrySet()) {
            System.out.printf("%-30s", entry.getKey());
            for (int run = 0; run < runCount; run++) {
                printElapsedTime(entry.getValue());
            }
            System.out.println();
        }
    }

    private static void printCounts(QueryEvent.End end) {
        System.out.println(end.rowCount() + " rows, documents: " + end.counts());
    }

    static void printElapsedTime(Callable<?> call) throws Exception {
        long startNanos = System.nanoTime();
        call.call();
        System.out.printf(Locale.ROOT, " %6.2f s", (System.nanoTime() - startNanos) / 1e9);
    }

    private String formatFeedQuery() {
        return sparql.replace("<" + viewer + ">", "?viewer");
    }

    private QueryRequest.Builder newFeedRequestBuilder() {
        return newRequestBuilder(formatFeedQuery())
                .setParameters(Map.of("viewer", RdfTerm.ofIri(viewer)))
                .setRequired(REQUIRED_PATH)
                .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND));
    }

    private static QueryRequest.Builder newRequestBuilder(String query) {
        return QueryRequest.newBuilder(query)
                .setMaxAgeSeconds(0)
                .setMaxDocuments(MAX_DOCUMENTS)
                .setTimeoutMs(TIMEOUT_MILLIS);
    }

    static QueryEvent.End readToEnd(QueryStream stream) {
        try (stream) {
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.End end) {
                    return end;
                }
            }
        }
        throw new IllegalStateException("the stream has no end event");
    }

    private int runFeedCommand(String option) throws IOException {
        String parameter = "--parameter=viewer=<" + viewer + ">";
        return runQueryCommand(formatFeedQuery(), option, parameter, "--rule=demand", "--required=" + REQUIRED_PATH);
    }

    private int runQueryCommand(String query, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of("bin/ltq", "query", query, "--max-age-seconds=0"));
        command.addAll(List.of("--max-documents=" + MAX_DOCUMENTS, "--timeout-ms=" + TIMEOUT_MILLIS));
        command.addAll(List.of(options));
        return commands.runProcess(command.toArray(String[]::new));
    }
}
