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
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Offers the queries that involve the hub. The script {@code run} starts it. */
public final class HubLoad {
    private static final int QUERY_COUNT = 50;
    private static final int ALTERNATION_COUNT = 4;
    private static final int HOMEPAGE_INTERVAL_MILLIS = 150;
    private static final Duration BUSY_TIMEOUT = Duration.ofMinutes(10);

    /** The times count from the first submission. */
    private record Result(long acceptedMillis, long endMillis, QueryEvent.End end) {
        long getReadCount() {
            return end.counts().get(Outcome.READ);
        }
    }

    private final World world;
    private final List<ProcessHandle> nodeProcesses;
    private final LtqClient client;
    private final TokenIssuer issuer;
    private final SplittableRandom random = new SplittableRandom();

    private HubLoad(WorldDescriptor descriptor, List<URI> nodeUrls, List<ProcessHandle> nodeProcesses) {
        this.nodeProcesses = nodeProcesses;
        world = new World(descriptor.settings(), descriptor.layout());
        client = LtqClient.newBuilder(nodeUrls).setBusyTimeout(BUSY_TIMEOUT).build();
        issuer = new TokenIssuer(world);
    }

    /** Takes world.json, the nodes' URLs, their process ids, and either "followers" or the Unix time of a burst. */
    public static void main(String[] arguments) throws Exception {
        HubLoad load = new HubLoad(
                Json.MAPPER.readValue(new File(arguments[0]), WorldDescriptor.class),
                Stream.of(arguments[1].split(",")).map(URI::create).toList(),
                Stream.of(arguments[2].split(","))
                        .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow())
                        .toList());
        if (arguments[3].equals("followers")) {
            load.compareFollowers();
        } else {
            load.runBurst(1_000 * Long.parseLong(arguments[3]));
        }
    }

    /** Submits the queries through the hub at once, and each again while it gets {@code busy}. */
    private void runBurst(long startMillis) throws Exception {
        List<Result> results = runQueries(QueryShape.HUB, true, startMillis, 0);
        printDistribution("ms until accepted", results, Result::acceptedMillis);
        printDistribution("ms until the end", results, Result::endMillis);
        printDistribution("documents read", results, Result::getReadCount);
        for (Reason reason : List.of(Reason.DEADLINE, Reason.POD_RATE_LIMIT)) {
            printDistribution(reason.getWireName(), results, result -> result.end().reasons().getOrDefault(reason, 0));
        }
    }

    /** Alternates the homepages of users who follow the hub, without going through its links, with those of others. */
    private void compareFollowers() throws Exception {
        for (int index = 0; index < ALTERNATION_COUNT; index++) {
            System.out.printf(
                    Locale.ROOT,
                    "CPU per document: %.1f us for followers of the hub, %.1f us for others%n",
                    measureMicrosPerDocument(true),
                    measureMicrosPerDocument(false));
        }
    }

    private double measureMicrosPerDocument(boolean followsHub) throws Exception {
        long startCpuNanos = readNodeCpuNanos();
        List<Result> results =
                runQueries(QueryShape.ORDERED, followsHub, System.currentTimeMillis(), HOMEPAGE_INTERVAL_MILLIS);
        return (readNodeCpuNanos() - startCpuNanos) / 1e3 / results.stream().mapToLong(Result::getReadCount).sum();
    }

    private long readNodeCpuNanos() {
        return nodeProcesses.stream()
                .map(ProcessHandle::info)
                .mapToLong(info -> info.totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private List<Result> runQueries(QueryShape shape, boolean followsHub, long startMillis, long intervalMillis)
            throws Exception {
        List<WorkloadQuery> queries = Stream.generate(() -> new Workload(world).sampleQuery(shape, random, startMillis))
                .filter(query -> followsHub(query.viewer(), startMillis) == followsHub)
                .distinct()
                .limit(QUERY_COUNT)
                .toList();
        ScheduledExecutorService threads = Executors.newScheduledThreadPool(QUERY_COUNT);
        List<Future<Result>> futures = new ArrayList<>();
        for (WorkloadQuery query : queries) {
            String token = issuer.mintToken(query.viewer(), Instant.now().plus(Duration.ofHours(1)));
            futures.add(threads.schedule(
                    () -> runQuery(client.withTokenSupplier(() -> token), query, startMillis),
                    startMillis + futures.size() * intervalMillis - System.currentTimeMillis(),
                    TimeUnit.MILLISECONDS));
        }
        threads.shutdown();
        List<Result> results = new ArrayList<>();
        for (Future<Result> future : futures) {
            results.add(future.get());
        }
        return results;
    }

    private boolean followsHub(int viewer, long epochMillis) {
        List<Long> profiles = new ArrayList<>();
        world.forEachSeedLink(viewer, list -> world.forEachLink(list, epochMillis, false, profiles::add));
        return profiles.contains(world.getProfile(World.HUB_POD));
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
