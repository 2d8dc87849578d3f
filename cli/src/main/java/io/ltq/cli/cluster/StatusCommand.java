package io.ltq.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.ltq.api.Json;
import io.ltq.cli.ExitCodes;
import io.ltq.cli.output.Terminal;
import io.ltq.fetch.PodPatternAdvice;
import io.ltq.server.operator.ClusterStatus;
import io.ltq.server.operator.NodeLoad;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the state of a running cluster. */
@Command(
        name = "status",
        description =
                "Show the nodes and zones, their load, whether each is safe to stop, the hottest pods, and missing pod patterns.",
        footer = {
            "%nExample, in a rolling upgrade:",
            "  ltq cluster status --server $URL --operator-token-file token --safe-to-stop node-2 && systemctl stop ltq-node"
        })
final class StatusCommand implements Callable<Integer> {
    private static final String NODE_FORMAT = "%-14s %s%-30s %-10s %8s %5s  %s%n";
    private static final String ZONE_FORMAT = "%-14s %5s %12s  %s%n";

    @Mixin
    private final OperatorOptions operatorOptions = new OperatorOptions();

    @Option(
            names = "--safe-to-stop",
            paramLabel = "NAME",
            description =
                    "Exit with 1 unless this node, or this zone with all its nodes and coordinators, is safe to stop.")
    private @Nullable String checkedName;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterStatus status = operatorOptions.sendCall("/v1/cluster", null, ClusterStatus.class);
        if (json) {
            System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(status));
        } else {
            printTables(status);
        }
        if (checkedName != null) {
            requireSafeToStop(status, checkedName);
        }
        return ExitCodes.SUCCESS;
    }

    /** If a node and a zone have the same {@code name}, both must be safe to stop. */
    private static void requireSafeToStop(ClusterStatus status, String name) {
        List<Boolean> verdicts = Stream.concat(
                        status.nodes().stream()
                                .filter(node -> node.id().equals(name))
                                .map(ClusterStatus.NodeStatus::safeToStop),
                        listZones(status).stream()
                                .filter(zone -> zone.name().equalsIgnoreCase(name))
                                .map(ClusterStatus.ZoneStatus::safeToStop))
                .toList();
        if (verdicts.isEmpty() || verdicts.contains(false)) {
            throw new IllegalStateException(name + " is not a " + (status.zones() == null ? "member" : "member or zone")
                    + " that is safe to stop");
        }
    }

    private static List<ClusterStatus.ZoneStatus> listZones(ClusterStatus status) {
        return requireNonNullElse(status.zones(), List.of());
    }

    private static void printNodes(ClusterStatus status) {
        Function<@Nullable String, String> formatZone =
                zone -> status.zones() == null ? "" : "%-14s ".formatted(requireNonNullElse(zone, "-"));
        System.out.printf(
                NODE_FORMAT, "NODE", formatZone.apply("ZONE"), "URL", "STATE", "QUERIES", "CPU", "SAFE TO STOP");
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            NodeLoad load = node.load();
            String zone = formatZone.apply(node.zone());
            String safety = node.safeToStop() ? "yes" : "no";
            if (load == null) {
                System.out.printf(NODE_FORMAT, node.id(), zone, node.url(), "no answer", "-", "-", safety);
            } else {
                System.out.printf(
                        NODE_FORMAT,
                        node.id(),
                        zone,
                        node.url(),
                        load.ready() ? "ready" : "not ready",
                        load.runningQueryCount(),
                        Math.round(100 * load.utilization()) + "%",
                        safety);
            }
        }
        if (status.downNodes() != null) {
            status.downNodes()
                    .forEach(node -> System.out.printf(
                            NODE_FORMAT, node.id(), formatZone.apply(node.zone()), node.url(), "down", "-", "-", "-"));
        }
    }

    private static void printZones(ClusterStatus status) {
        System.out.printf("%n" + ZONE_FORMAT, "ZONE", "NODES", "COORDINATORS", "SAFE TO STOP");
        for (ClusterStatus.ZoneStatus zone : listZones(status)) {
            System.out.printf(
                    ZONE_FORMAT,
                    zone.name(),
                    zone.nodeCount(),
                    zone.coordinatorCount(),
                    zone.safeToStop() ? "yes" : "no");
        }
        if (status.zoneWarnings() != null) {
            status.zoneWarnings().forEach(warning -> System.out.println("Warning: " + warning));
        }
    }

    private static void printTables(ClusterStatus status) {
        printNodes(status);
        if (status.zones() != null) {
            printZones(status);
        }
        System.out.printf(
                "%nQuery log: %d ledgers, %d under-replicated%n",
                status.ledgerCount(), status.underReplicatedLedgerCount());
        if (!status.hottestPods().isEmpty()) {
            System.out.printf("%n%10s %8s  %s%n", "DEMAND/S", "QUEUED", "POD");
            status.hottestPods()
                    .forEach(pod -> System.out.printf(
                            "%10d %8d  %s%n",
                            pod.demandPerSecond(), pod.queueLength(), Terminal.escapeText(pod.pod())));
        }
        printPodPatternAdvice(requireNonNullElse(status.podPatternAdvice(), List.of()));
    }

    private static void printPodPatternAdvice(List<PodPatternAdvice> advice) {
        if (advice.isEmpty()) {
            return;
        }
        System.out.printf("%n%10s  %s%n", "PODS FOUND", "MISSING POD PATTERN");
        advice.forEach(entry ->
                System.out.printf("%10d  %s%n", entry.discoveredPodCount(), Terminal.escapeText(entry.podPattern())));
        System.out.printf(
                "%nEach of these origins gives all its undiscovered pods 10 requests a second together. If each * stands for a pod,%n"
                        + "add the patterns with ltq cluster policy, and add this line to node.properties or extend the existing one:%n"
                        + "pod-pattern = %s%n",
                Terminal.escapeText(
                        advice.stream().map(PodPatternAdvice::podPattern).collect(Collectors.joining(","))));
    }
}
