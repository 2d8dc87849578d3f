import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.cli.cluster.ClusterLayout;
import io.ltq.cli.cluster.LocalCluster;
import io.ltq.embedded.EmbeddedEngine;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;

/** Times large results of one document through every interface and format, at two sizes. */
public final class ResultTimings {
    private static final int SMALL_ROW_COUNT = 20_000;
    private static final int LARGE_ROW_COUNT = 10 * SMALL_ROW_COUNT;
    private static final String PATTERN = "{ <index/> <" + CatalogServer.VOCABULARY + "book> ?book }";
    private static final List<String> RESULT_TYPES = List.of(
            "application/sparql-results+json", "application/sparql-results+xml", "text/csv", "text/tab-separated-values");
    private static final List<String> GRAPH_TYPES =
            List.of("text/turtle", "application/n-triples", "application/rdf+xml", "application/ld+json");

    private final CatalogServer catalogs;
    private final EmbeddedEngine engine;
    private final LtqClient client;
    private final Commands commands;

    private ResultTimings(CatalogServer catalogs, EmbeddedEngine engine, URI server) {
        this.catalogs = catalogs;
        this.engine = engine;
        client = LtqClient.newBuilder(List.of(server)).build();
        commands = new Commands(server, "");
    }

    /** Takes a seed and the cluster's base port. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory("ltq-interfaces");
        try (CatalogServer catalogs = new CatalogServer(Long.parseLong(arguments[0]));
                EmbeddedEngine engine = catalogs.createEngine()) {
            ClusterLayout layout = new ClusterLayout(directory, 3, 1, Integer.parseInt(arguments[1]));
            LocalCluster cluster = new LocalCluster(layout, List.of("-Xmx3g"), catalogs.listFetchOptions());
            try {
                new ResultTimings(catalogs, engine, cluster.startProcesses().listNodeUrls().get(0)).printTimings();
            } finally {
                cluster.killProcesses();
                FileUtils.deleteQuietly(directory.toFile());
            }
        }
    }

    private void printTimings() throws Exception {
        List<Map<String, Callable<?>>> casesBySize = List.of(listCases(SMALL_ROW_COUNT), listCases(LARGE_ROW_COUNT));
        System.out.printf(Locale.ROOT, "%-42s %,8d %,8d%n", "rows", SMALL_ROW_COUNT, LARGE_ROW_COUNT);
        for (String name : casesBySize.get(0).keySet()) {
            System.out.printf("%-42s", name);
            for (Map<String, Callable<?>> cases : casesBySize) {
                InterfaceTimings.printElapsedTime(cases.get(name));
            }
            System.out.println();
        }
    }

    private Map<String, Callable<?>> listCases(int rowCount) throws Exception {
        String base = "BASE <" + catalogs.formatBaseIri(rowCount, "ttl") + "> ";
        String select = base + "SELECT * " + PATTERN + " ORDER BY DESC(?book)";
        String construct = base + "CONSTRUCT WHERE " + PATTERN;
        QueryRequest request = QueryRequest.newBuilder(select).build();
        String body = Json.MAPPER.writeValueAsString(request);
        QueryStream warmup = client.submitQuery(request);
        String path = "/v1/queries/" + ((QueryEvent.Accepted) warmup.readEvent()).id();
        InterfaceTimings.readToEnd(warmup);

        Map<String, Callable<?>> cases = new LinkedHashMap<>();
        cases.put("embedded", () -> InterfaceTimings.readToEnd(engine.submitQuery(request)));
        cases.put("/v1", () -> commands.runCurl("/v1/queries", "--data-binary", body));
        cases.put("/v1, resume", () -> commands.runCurl(path + "/results"));
        cases.put("/v1, last page", () -> commands.runCurl(path + "/rows?start=" + (rowCount - 20)));
        cases.put("Java client", () -> InterfaceTimings.readToEnd(client.submitQuery(request)));
        cases.put("TypeScript client", () -> commands.runTypeScriptClient("query", body));
        cases.put("command --server", () -> commands.runProcess("bin/ltq", "query", select, "--server=" + commands.server()));
        for (String format : List.of("json", "ndjson")) {
            cases.put("command, " + format, () -> runEmbeddedCommand(select, format));
        }
        RESULT_TYPES.forEach(type -> cases.put("/sparql, " + type, () -> callProtocol(select, type)));
        GRAPH_TYPES.forEach(type -> cases.put("/sparql, " + type, () -> callProtocol(construct, type)));
        return cases;
    }

    private int runEmbeddedCommand(String sparql, String format) throws Exception {
        List<String> command = new ArrayList<>(List.of("bin/ltq", "query", sparql, "--format=" + format));
        command.addAll(catalogs.listFetchOptions());
        return commands.runProcess(command.toArray(String[]::new));
    }

    private int callProtocol(String sparql, String mediaType) throws Exception {
        return commands.runCurl("/sparql", "-H", "Accept: " + mediaType, "--data-urlencode", "query=" + sparql);
    }
}
