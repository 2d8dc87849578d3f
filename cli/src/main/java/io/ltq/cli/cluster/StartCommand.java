package io.ltq.cli.cluster;

import io.ltq.cli.ExitCodes;
import io.ltq.server.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link LocalCluster} in the foreground. */
@Command(
        name = "start",
        description = "Start nodes and their coordinators on this machine. Ctrl-C or SIGTERM stops them.",
        footer = {"%nExample:", "  ltq cluster start --nodes 3 --data-dir data --allow-origin http://localhost:3000"})
final class StartCommand implements Callable<Integer> {
    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes (default: 3).")
    private int nodeCount = 3;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Assign the nodes and coordinators in turn to zone-0, zone-1 and so on (default: no zones).")
    private @Nullable Integer zoneCount;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The cluster uses ports P to P+10N+19 (default: 8080).")
    private int basePort = 8080;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The directory for data, logs and cluster.json.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description = "The heap of each node (default: -Xmx in LTQ_JAVA_OPTS, or 2g).")
    private String heapSize = ChildProcess.streamUserOptions()
            .filter(option -> option.startsWith("-Xmx"))
            .reduce("-Xmx2g", (earlier, later) -> later)
            .substring("-Xmx".length());

    @Mixin
    private final NodeOptions nodeOptions = new NodeOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!heapSize.matches("[1-9]\\d*[mMgG]|[1-9]\\d{3,}[kK]|[1-9]\\d{6,}")) {
            throw new IllegalArgumentException("--heap must be a size such as 512m or 2g, got " + heapSize);
        }
        ClusterLayout layout = new ClusterLayout(dataDirectory, nodeCount, 3, basePort, zoneCount);
        LocalCluster cluster =
                new LocalCluster(layout, List.of("-Xms" + heapSize, "-Xmx" + heapSize), nodeOptions.toArguments());
        CountDownLatch stopped = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.stopProcesses();
            stopped.countDown();
        }));
        ClusterDescription description = cluster.startProcesses();
        System.out.println("Accepting queries at " + description.listNodeUrls() + "; see "
                + dataDirectory.resolve(ClusterLayout.DESCRIPTION_FILE));
        stopped.await();
        return ExitCodes.SUCCESS;
    }
}
