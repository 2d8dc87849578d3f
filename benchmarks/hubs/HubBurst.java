import io.ltq.api.Json;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.simulator.auth.TokenIssuer;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldDescriptor;
import java.io.File;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;

/** Submits fifty queries through the hub at once, and each again while it gets {@code busy}. The script {@code run} starts it. */
public final class HubBurst {
    private static final int QUERY_COUNT = 50;
    private static final Duration BUSY_TIMEOUT = Duration.ofMinutes(10);

    /** The times count from the start of the burst. */
    private record Result(long acceptedMillis, long endMillis, QueryEvent.End end) {}

    /** Takes the simulator's world.json, the nodes' comma-separated URLs and the Unix time of the burst. */
    public static void main(String[] arguments) throws Exception {
        WorldDescriptor descriptor = Json.MAPPER.readValue(new File(arguments[0]), WorldDescriptor.class);
        World world = new World(descriptor.settings(), descriptor.layout());
        List<URI> servers = Arrays.stream(arguments[1].split(",")).map(URI::create).toList();
        long startMillis = 1_000 * Long.parseLong(arguments[2]);
        List<Callable<Result>> queries = createQueries(world, servers, startMillis);
        Thread.sleep(Math.max(0, startMillis - System.currentTimeMillis()));
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Future<Result>> futures = threads.invokeAll(queries);
        threads.shutdown();
        List<Result> results = new ArrayList<>();
        for (Future<Result> future : futures) {
            results.add(future.get());
        }
        printDistribution("ms until accepted", results, Result::acceptedMillis);
        printDistribution("ms until the end", results, Result::endMillis);
        printDistribution("documents read", results, result -> result.end().counts().get(Outcome.READ));
        for (Reason reason : List.of(Reason.DEADLINE, Reason.POD_RATE_LIMIT)) {
            printDistribution(reason.getWireName(), results, result -> result.end().reasons().getOrDefault(reason, 0));
        }
    }

    private static List<Callable<Result>> createQueries(World world, List<URI> servers, long startMillis) {
        LtqClient client = LtqClient.newBuilder(servers).setBusyTimeout(BUSY_TIMEOUT).build();
        TokenIssuer issuer = new TokenIssuer(world);
        Workload workload = new Workload(world);
        SplittableRandom random = new SplittableRandom(startMillis);
        List<Callable<Result>> queries = new ArrayList<>();
        for (int index = 0; index < QUERY_COUNT; index++) {
            WorkloadQuery query = workload.sampleQuery(QueryShape.HUB, random, startMillis);
            String token = issuer.mintToken(query.viewer(), Instant.now().plus(Duration.ofHours(1)));
            queries.add(() -> runQuery(client.withTokenSupplier(() -> token), query, startMillis));
        }
        return queries;
    }

    private static Result runQuery(LtqClient client, WorkloadQuery query, long startMillis) {
        try (QueryStream stream = client.submitQuery(QueryRequest.newBuilder(query.sparql()).build())) {
            long acceptedMillis = System.currentTimeMillis() - startMillis;
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.End end) {
                    return new Result(acceptedMillis, System.currentTimeMillis() - startMillis, end);
                }
            }
        }
        throw new IllegalStateException("the stream of viewer " + query.viewer() + " has no end event");
    }

    private static void printDistribution(String name, List<Result> results, ToLongFunction<Result> field) {
        long[] values = results.stream().mapToLong(field).sorted().toArray();
        System.out.printf(
                Locale.ROOT,
                "Hub queries, %-18s minimum %,7d  median %,7d  maximum %,7d%n",
                name + ":",
                values[0],
                values[values.length / 2],
                values[values.length - 1]);
    }
}
