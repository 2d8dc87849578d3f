package io.ltq.system.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.simulation.SimulatedCluster.Feature;
import io.ltq.system.simulation.os.Host;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the time that a fault adds to the reference homepages that are running or soon follow, on the simulated clock. Each seed runs once
 * without a fault and once with each, with the same arrivals, and the ends of the same queries are compared. CPU time is
 * nearly free here. See journal/failover.md.
 *
 * <p>Arguments: node count, queries per second, follow limit (0 for full homepages), seed count, 1 or 2 for the HTTP version,
 * and the names of the faults and of the nodes' {@link Feature}s.
 */
final class FailoverBenchmark {
    private static final int SERVER_COUNT = 8;
    private static final int PODS_PER_QUERY_RATE = 5000;
    private static final Duration INITIAL_HANDOVER_TIME = Duration.ofSeconds(15);
    private static final Duration LOAD_BEFORE_FAULT = Duration.ofSeconds(10);
    private static final Duration LOAD_AFTER_FAULT = Duration.ofSeconds(20);
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(10);
    private static final Duration ELECTION_DURATION = Duration.ofSeconds(4);
    private static final Duration CLIENT_SILENCE_TIMEOUT = Duration.ofMillis(1500);

    private enum Fault {
        NONE,
        KILL,
        RESTART,
        PAUSE,
        DRAIN,
        ELECTION
    }

    private enum QueryGroup {
        /** Running at the fault, on another node. */
        OTHER,
        /** Running on the node that failed. */
        RESUMED,
        /** Submitted after the fault. */
        LATER
    }

    private record Settings(int nodeCount, int queryRate, int followLimit, boolean http2, Set<Feature> features) {}

    /** {@code key} identifies a query among all seeds. The times count from its submission; {@code rowSeconds} is that of 90% of the rows, or NaN if they cannot stream. */
    private record Sample(String key, double rowSeconds, double endSeconds, long readCount, QueryGroup group) {}

    private final Settings settings;
    private final SimulatedCluster cluster;
    private final World world;
    private final Workload workload;
    private final SplittableRandom arrivalRandom;
    private final List<SimulatedClient> clients = new ArrayList<>();

    private FailoverBenchmark(Settings settings, long seed) {
        this.settings = settings;
        arrivalRandom = new SplittableRandom(seed);
        List<String> addresses = SimulatedCluster.listServerAddresses(SERVER_COUNT);
        List<String> origins =
                addresses.stream().map(address -> "http://" + address).toList();
        world = new World(
                new WorldSettings(seed, PODS_PER_QUERY_RATE * settings.queryRate(), Set.of(), settings.followLimit()),
                new OriginLayout(origins, origins.subList(0, 1)));
        workload = new Workload(world);
        FetchPolicy policy = new FetchPolicy(
                origins.stream().map(origin -> origin + "/*/").toList(),
                origins,
                origins,
                settings.http2() ? origins : List.of(),
                true);
        cluster = new SimulatedCluster(
                new Simulation(arrivalRandom.nextLong()), settings::nodeCount, policy.withUniformOrigins(origins));
        cluster.features = settings.features();
        for (String address : addresses) {
            Host host = cluster.network.addHost(address, Duration.ZERO);
            cluster.servers.add(new PodServer(cluster.simulation, host, this::serveRequest, settings.http2()));
        }
    }

    public static void main(String[] arguments) {
        List<String> names = Stream.of(arguments).skip(5).toList();
        Set<Feature> features = Stream.of(Feature.values())
                .filter(feature -> names.contains(feature.name()))
                .collect(Collectors.toSet());
        Settings settings = new Settings(
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                arguments[4].equals("2"),
                features);
        int seedCount = Integer.parseInt(arguments[3]);
        List<Fault> faults = Stream.concat(
                        Stream.of("NONE"),
                        names.stream()
                                .filter(name -> features.stream()
                                        .noneMatch(feature -> feature.name().equals(name))))
                .map(Fault::valueOf)
                .toList();
        List<List<Sample>> samplesByFault = faults.parallelStream()
                .map(fault -> LongStream.range(0, seedCount)
                        .parallel()
                        .mapToObj(seed -> new FailoverBenchmark(settings, seed).runFault(fault))
                        .flatMap(List::stream)
                        .toList())
                .toList();
        Map<String, Sample> baseline = Maps.uniqueIndex(samplesByFault.get(0), Sample::key);
        System.out.printf(
                "NONE: seconds to 90%% of the rows: %s; to the end: %s%n",
                formatPercentiles(
                        samplesByFault.get(0).stream().map(Sample::rowSeconds).toList()),
                formatPercentiles(
                        samplesByFault.get(0).stream().map(Sample::endSeconds).toList()));
        for (int index = 1; index < faults.size(); index++) {
            List<Sample> samples = samplesByFault.get(index);
            for (QueryGroup group : QueryGroup.values()) {
                printAddedTimes(faults.get(index) + ", " + group, baseline, samples, sample -> sample.group() == group);
            }
            printAddedTimes(faults.get(index) + ", all", baseline, samples, sample -> true);
        }
    }

    private static void printAddedTimes(
            String label, Map<String, Sample> baseline, List<Sample> samples, Predicate<Sample> filter) {
        List<Double> addedSeconds = new ArrayList<>();
        List<Double> addedRowSeconds = new ArrayList<>();
        long baselineReadCount = 0;
        long readCount = 0;
        for (Sample sample : samples) {
            Sample unaffected = baseline.get(sample.key());
            if (unaffected != null && filter.test(sample)) {
                addedSeconds.add(sample.endSeconds() - unaffected.endSeconds());
                addedRowSeconds.add(sample.rowSeconds() - unaffected.rowSeconds());
                baselineReadCount += unaffected.readCount();
                readCount += sample.readCount();
            }
        }
        if (!addedSeconds.isEmpty()) {
            System.out.printf(
                    Locale.ROOT,
                    "%s: %d of %d documents, %.3f%% of them read; added to 90%% of the rows: %s; to the end: %s%n",
                    label,
                    addedSeconds.size(),
                    baselineReadCount / addedSeconds.size(),
                    100.0 * readCount / baselineReadCount,
                    formatPercentiles(addedRowSeconds),
                    formatPercentiles(addedSeconds));
        }
    }

    /** Returns the median, p90, p99 and maximum of the {@code values} other than NaN. */
    private static String formatPercentiles(List<Double> values) {
        List<Double> numbers = values.stream().filter(value -> !value.isNaN()).toList();
        return numbers.isEmpty()
                ? "none"
                : Quantiles.percentiles().indexes(50, 90, 99, 100).compute(numbers).values().stream()
                        .map(value -> String.format(Locale.ROOT, "%.2f", value))
                        .collect(Collectors.joining(" / "));
    }

    private static double measureRowSeconds(QueryRecord record) {
        List<Long> rowNanos = record.rowNanos;
        return rowNanos.isEmpty() || record.request.query().contains("ORDER BY")
                ? Double.NaN
                : (double) (rowNanos.get((rowNanos.size() - 1) * 9 / 10) - record.submittedNanos) / SECONDS.toNanos(1);
    }

    /** Returns the queries that were running at the fault, in the order of submission. */
    private List<Sample> runFault(Fault fault) {
        cluster.startNodes();
        cluster.simulation.runFor(INITIAL_HANDOVER_TIME);
        submitQueries();
        cluster.simulation.runFor(LOAD_BEFORE_FAULT.plusMillis(arrivalRandom.nextInt(1000)));
        List<SimulatedClient> running =
                clients.stream().filter(client -> client.record.isRunning()).toList();
        SimulatedNode node = cluster.drawNode();
        List<SimulatedClient> resumed = running.stream()
                .filter(client -> fault != Fault.ELECTION && fault != Fault.DRAIN && client.isReadingFrom(node))
                .toList();
        int earlierCount = clients.size();
        switch (fault) {
            case NONE -> {}
            case KILL, RESTART -> {
                node.process.kill();
                resumed.forEach(SimulatedClient::resetConnection);
                if (fault == Fault.RESTART) {
                    Host host = cluster.nodeHosts.stream()
                            .filter(other -> other.getAddress().equals(node.member.host()))
                            .findAny()
                            .orElseThrow();
                    cluster.simulation.schedule(OUTAGE_DURATION, () -> cluster.restartNode(host));
                }
            }
            case PAUSE -> node.process.pauseFor(OUTAGE_DURATION);
            case DRAIN -> node.membership.handOverPods();
            case ELECTION ->
                cluster.network.dropPackets(path -> path.target().equals(cluster.coordinatorHost), ELECTION_DURATION);
        }
        cluster.simulation.runFor(LOAD_AFTER_FAULT);
        List<SimulatedClient> measured = Stream.concat(
                        running.stream(), clients.stream().skip(earlierCount))
                .filter(client -> client.record.id != null)
                .toList();
        cluster.simulation.runUntil(() -> measured.stream().noneMatch(client -> client.record.isRunning()));
        return measured.stream()
                .map(client -> new Sample(
                        client.record.user + "@" + client.record.submittedNanos,
                        measureRowSeconds(client.record),
                        (double) (client.record.endedNanos - client.record.submittedNanos) / SECONDS.toNanos(1),
                        client.record.manifest.stream()
                                .filter(entry -> entry.sha256() != null)
                                .count(),
                        resumed.contains(client)
                                ? QueryGroup.RESUMED
                                : running.contains(client) ? QueryGroup.OTHER : QueryGroup.LATER))
                .toList();
    }

    private void submitQueries() {
        WorkloadQuery query = workload.sampleQuery(arrivalRandom, getEpochMillis());
        QueryRecord record =
                new QueryRecord(query.toRequest(), Integer.toString(query.viewer()), cluster.simulation.getNanos());
        SimulatedClient client = new SimulatedClient(cluster, record, CLIENT_SILENCE_TIMEOUT);
        clients.add(client);
        client.submitQuery();
        double intervalNanos = arrivalRandom.nextExponential() * SECONDS.toNanos(1) / settings.queryRate();
        cluster.simulation.schedule(Duration.ofNanos((long) intervalNanos), this::submitQueries);
    }

    private void serveRequest(HttpRequest request, PodServer.Call call) {
        long document = world.resolvePath(request.uri());
        int pod = PodContent.getPod(document);
        // The fetcher would decode the hub's large profile on a real thread, which the simulation cannot schedule.
        switch (pod == World.HUB_POD ? PodHealth.UNREACHABLE : world.getHealth(pod, getEpochMillis())) {
            case STALLED -> {}
            case WORKING -> {
                String user = call.user();
                int viewer = user == null ? PodContent.ANONYMOUS : Integer.parseInt(user);
                call.sendResponse(
                        convertResponse(world.getResponse(document, viewer, getEpochMillis())),
                        Duration.ofMillis(world.getDelayMillis(document)));
            }
            default -> call.context().close();
        }
    }

    private static FullHttpResponse convertResponse(Response content) {
        FullHttpResponse response =
                PodServer.createResponse(HttpResponseStatus.valueOf(content.getStatus()), content.copyBody());
        response.headers().set("content-type", content.getContentType()).set("vary", "Authorization");
        if (content.isPublic()) {
            response.headers().set("wac-allow", "public=\"read\"");
        }
        if (content.getCacheControl() != null) {
            response.headers().set("cache-control", content.getCacheControl());
        }
        if (content.getLocation() != null) {
            response.headers().set("location", content.getLocation());
        }
        return response;
    }

    private long getEpochMillis() {
        return cluster.servers.get(0).getProcess().getEpochMillis();
    }
}
