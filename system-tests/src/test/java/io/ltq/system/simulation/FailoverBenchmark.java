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
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the time that a fault adds to the reference homepages that are running or soon follow, on the simulated clock. Each seed runs once
 * without a fault and once with each, with the same arrivals, and the ends of the same queries are compared. CPU time is
 * nearly free here. See journal/failover.md.
 *
 * <p>Arguments: node count, queries per second, follow limit (0 for full homepages), seed count, 1 or 2 for the HTTP version,
 * and the names of the faults.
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

    private record Settings(int nodeCount, int queryRate, int followLimit, boolean http2) {}

    /** {@code key} identifies a query among all seeds. */
    private record Sample(String key, double endSeconds, long readCount, QueryGroup group) {}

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
        for (String address : addresses) {
            Host host = cluster.network.addHost(address, Duration.ZERO);
            cluster.servers.add(new PodServer(cluster.simulation, host, this::serveRequest, settings.http2()));
        }
    }

    public static void main(String[] arguments) {
        Settings settings = new Settings(
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                arguments[4].equals("2"));
        int seedCount = Integer.parseInt(arguments[3]);
        List<Fault> faults = Stream.concat(
                        Stream.of("NONE"), Stream.of(arguments).skip(5))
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
        for (int index = 1; index < faults.size(); index++) {
            List<Sample> samples = samplesByFault.get(index);
            for (QueryGroup group : QueryGroup.values()) {
                printAddedTimes(faults.get(index) + ", " + group, baseline, samples, sample -> sample.group() == group);
            }
        }
    }

    private static void printAddedTimes(
            String label, Map<String, Sample> baseline, List<Sample> samples, Predicate<Sample> filter) {
        List<Double> addedSeconds = new ArrayList<>();
        long baselineReadCount = 0;
        long readCount = 0;
        for (Sample sample : samples) {
            Sample unaffected = baseline.get(sample.key());
            if (unaffected != null && filter.test(sample)) {
                addedSeconds.add(sample.endSeconds() - unaffected.endSeconds());
                baselineReadCount += unaffected.readCount();
                readCount += sample.readCount();
            }
        }
        if (!addedSeconds.isEmpty()) {
            Map<Integer, Double> percentiles =
                    Quantiles.percentiles().indexes(50, 90, 99, 100).compute(addedSeconds);
            System.out.printf(
                    Locale.ROOT,
                    "%s: %d of %d documents, %.3f%% of them read; added seconds: median %.2f, p90 %.2f, p99 %.2f, maximum %.2f%n",
                    label,
                    addedSeconds.size(),
                    baselineReadCount / addedSeconds.size(),
                    100.0 * readCount / baselineReadCount,
                    percentiles.get(50),
                    percentiles.get(90),
                    percentiles.get(99),
                    percentiles.get(100));
        }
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
                        (double) client.record.endedNanos / SECONDS.toNanos(1),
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
