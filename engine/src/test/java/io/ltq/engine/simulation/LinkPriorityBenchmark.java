package io.ltq.engine.simulation;

import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.traversal.LinkPriority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares the link priorities on the simulated clock, and prints the table of journal/link-priority.md. */
public final class LinkPriorityBenchmark {
    private static final int SEED_COUNT = 5;
    private static final int UNLIMITED_RATE = Integer.MAX_VALUE;

    /** {@code requestsPerSecond} models a fetcher that sends the query's requests in order at a limited rate. */
    private record Scenario(String name, int hubLinkCount, int maxDocuments, int timeoutMs, int requestsPerSecond) {}

    private static final List<Scenario> SCENARIOS = List.of(
            new Scenario("homepage, defaults", 0, 50_000, 10_000, UNLIMITED_RATE),
            new Scenario("homepage, budget 3,000", 0, 3_000, 10_000, UNLIMITED_RATE),
            new Scenario("homepage, budget 6,000", 0, 6_000, 10_000, UNLIMITED_RATE),
            new Scenario("homepage, budget 12,000", 0, 12_000, 10_000, UNLIMITED_RATE),
            new Scenario("homepage, deadline 1 s", 0, 50_000, 1_000, UNLIMITED_RATE),
            new Scenario("homepage, budget 6,000, deadline 1 s", 0, 6_000, 1_000, UNLIMITED_RATE),
            new Scenario("hub, defaults", 200_000, 50_000, 10_000, UNLIMITED_RATE),
            new Scenario("hub, 10,000 requests/s, deadline 4 s", 200_000, 50_000, 4_000, 10_000));

    private LinkPriorityBenchmark() {}

    public static void main(String[] arguments) {
        System.out.println("| scenario | priority | rows | friends' rows | 50% of rows, ms | 90%, ms | end, ms |");
        for (Scenario scenario : SCENARIOS) {
            for (LinkPriority priority : LinkPriority.values()) {
                List<long[]> runs = IntStream.range(0, SEED_COUNT)
                        .mapToObj(seed -> measureRun(scenario, priority, seed))
                        .toList();
                String means = IntStream.range(0, runs.get(0).length)
                        .mapToObj(column -> Long.toString(
                                runs.stream().mapToLong(run -> run[column]).sum() / SEED_COUNT))
                        .collect(Collectors.joining(" | "));
                System.out.printf("| %s | %s | %s |%n", scenario.name(), priority, means);
            }
        }
    }

    private static long[] measureRun(Scenario scenario, LinkPriority priority, int seed) {
        Simulation simulation = Simulation.withLinkPriority(priority);
        SimulatedScheduler scheduler = simulation.getScheduler();
        SocialWorld world = new SocialWorld(seed, scenario.hubLinkCount());
        AtomicLong lastSendNanos = new AtomicLong();
        simulation.getWeb().setGenerator(world::getResponse);
        simulation.getWeb().setDelayMillis(path -> {
            lastSendNanos.set(Math.max(
                    scheduler.getNanos(), lastSendNanos.get() + 1_000_000_000L / scenario.requestsPerSecond()));
            return (int) TimeUnit.NANOSECONDS.toMillis(lastSendNanos.get() - scheduler.getNanos())
                    + world.getDelayMillis(path);
        });
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest("SELECT * { " + SocialWorld.PATTERNS + " }")
                        .setMaxDocuments(scenario.maxDocuments())
                        .setTimeoutMs(scenario.timeoutMs()),
                simulation.createLog());
        List<Long> rowTimes = new ArrayList<>();
        query.addListener(() -> rowTimes.addAll(
                Collections.nCopies(query.getRowCount() - rowTimes.size(), scheduler.getElapsedMillis())));
        simulation.awaitResult(query.getStopFuture());
        long friendRowCount = Simulation.listRows(query).stream()
                .filter(row -> row.bindings().get("friend").value().endsWith("/card"))
                .count();
        return new long[] {
            rowTimes.size(),
            friendRowCount,
            getPercentile(rowTimes, 50),
            getPercentile(rowTimes, 90),
            scheduler.getElapsedMillis()
        };
    }

    private static long getPercentile(List<Long> sortedValues, int percent) {
        return sortedValues.isEmpty() ? 0 : sortedValues.get(sortedValues.size() * percent / 100);
    }
}
