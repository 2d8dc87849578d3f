package io.ltq.cli.cluster;

import io.ltq.api.Json;
import io.ltq.cli.ExitCodes;
import io.ltq.cli.output.Terminal;
import io.ltq.server.operator.ClusterStatus;
import io.ltq.server.operator.NodeLoad;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the state of a running cluster. */
@Command(
        name = "status",
        description = "Show the nodes, their load, whether each is safe to stop, and the hottest pods.",
        footer = {
            "%nExample, in a rolling upgrade:",
            "  ltq cluster status --server $URL --operator-token-file token --safe-to-stop node-2 && systemctl stop ltq-node"
        })
final class StatusCommand implements Callable<Integer> {
    private static final String NODE_FORMAT = "%-14s %-30s %-10s %8s %5s  %s%n";

    @Mixin
    private final OperatorOptions operatorOptions = new OperatorOptions();

    @Option(
            names = "--safe-to-stop",
            paramLabel = "NODE",
            description = "Exit with 1 unless this node is safe to stop.")
    private @Nullable String checkedNodeId;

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
        if (checkedNodeId != null
                && status.nodes().stream().noneMatch(node -> node.id().equals(checkedNodeId) && node.safeToStop())) {
            throw new IllegalStateException(checkedNodeId + " is not a member that is safe to stop");
        }
        return ExitCodes.SUCCESS;
    }

    private static void printTables(ClusterStatus status) {
        System.out.printf(NODE_FORMAT, "NODE", "URL", "STATE", "QUERIES", "CPU", "SAFE TO STOP");
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            NodeLoad load = node.load();
            String safety = node.safeToStop() ? "yes" : "no";
            if (load == null) {
                System.out.printf(NODE_FORMAT, node.id(), node.url(), "no answer", "-", "-", safety);
            } else {
                System.out.printf(
                        NODE_FORMAT,
                        node.id(),
                        node.url(),
                        load.ready() ? "ready" : "not ready",
                        load.runningQueryCount(),
                        Math.round(100 * load.utilization()) + "%",
                        safety);
            }
        }
        if (status.downNodes() != null) {
            status.downNodes()
                    .forEach(node -> System.out.printf(NODE_FORMAT, node.id(), node.url(), "down", "-", "-", "-"));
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
    }
}
