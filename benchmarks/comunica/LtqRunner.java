import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs queries on the embedded engine, in the protocol that engine-process.js describes. Takes a JSON FetchPolicy and
 * the request rate per pod.
 */
public final class LtqRunner {
    /** Longer than the timeout after which the caller kills this process. */
    private static final int TIMEOUT_MS = 3_600_000;

    private static final PrintStream OUTPUT = new PrintStream(System.out, true, UTF_8);

    record Query(String name, String sparql, String seed, Reachability.Rule rule, String token) {}

    private LtqRunner() {}

    public static void main(String[] arguments) throws IOException {
        FetchPolicy policy = Json.MAPPER.readValue(arguments[0], FetchPolicy.class);
        Map<String, Integer> requestRates = new HashMap<>();
        policy.allowedOrigins().forEach(origin -> requestRates.put(origin, Integer.valueOf(arguments[1])));
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (EmbeddedEngine engine = new EmbeddedEngine(policy, FetchConfig.DEFAULT, EngineConfig.DEFAULT, requestRates)) {
            printJson(Map.of("type", "ready"));
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                runQuery(engine, Json.MAPPER.readValue(line, Query.class));
            }
        }
    }

    private static void runQuery(EmbeddedEngine engine, Query query) throws IOException {
        QueryRequest request = QueryRequest.newBuilder(query.sparql())
                .setSeeds(List.of(query.seed()))
                .setReachability(Reachability.ofRule(query.rule()))
                .setPodCredential(query.token() == null ? null : new PodCredential.Bearer(query.token()))
                .setTimeoutMs(TIMEOUT_MS)
                .setMaxAgeSeconds(0)
                .setPreviewRows(0)
                .build();
        try (EmbeddedQuery events = engine.submitQuery(request)) {
            for (QueryEvent event : events) {
                printJson(event);
            }
        }
    }

    private static void printJson(Object value) throws IOException {
        OUTPUT.println(Json.MAPPER.writeValueAsString(value));
    }
}
