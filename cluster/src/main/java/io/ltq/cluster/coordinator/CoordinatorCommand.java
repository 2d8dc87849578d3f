package io.ltq.cluster.coordinator;

import static java.util.Objects.requireNonNull;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ZoneOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ltq coordinator}: runs one coordinator until the process is terminated. */
@Command(
        name = "coordinator",
        mixinStandardHelpOptions = true,
        description = "Runs one coordinator (a ZooKeeper server) of a multi-machine cluster.",
        footer = {
            "",
            "Example, on the second of three machines:",
            "  ltq coordinator --data-dir /var/lib/ltq/coordinator --bootstrap",
            "  ltq coordinator --data-dir /var/lib/ltq/coordinator --index 1 \\",
            "    --ensemble c0:2181,c1:2181,c2:2181 --certificates /etc/ltq/certificates"
        })
public final class CoordinatorCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorCommand.class);

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "Directory for snapshots and the transaction log.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--ensemble",
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:2181",
            description =
                    "All coordinators, in the same order on each. Each uses PORT to PORT+3. Default: ${DEFAULT-VALUE}.")
    private List<String> ensemble = List.of();

    @Option(names = "--index", paramLabel = "N", description = "Position of this coordinator in --ensemble, from 0.")
    private int index;

    @Option(
            names = "--certificates",
            paramLabel = "DIR",
            description = "Directory written by 'ltq cluster certificates'. Required beyond loopback.")
    private @Nullable Path certificateDirectory;

    @Option(
            names = "--bootstrap",
            description = "Prepare an empty --data-dir for the first start of a new ensemble, and exit."
                    + " Never use it for a member that replaces a lost one.")
    private boolean bootstrap;

    @Option(
            names = "--auto-bootstrap",
            description =
                    "With an empty --data-dir, start a new ensemble if all other coordinators answer and are empty too. It replaces --bootstrap, and may stay set.")
    private boolean autoBootstrap;

    @Option(
            names = "--trust-data-dir",
            description =
                    "Vote without asking the other coordinators whether --data-dir is current. For a restart while"
                            + " another coordinator is lost; with an old copy of the directory it can lose committed writes.")
    private boolean trustDataDirectory;

    @Option(
            names = "--metrics-port",
            paramLabel = "PORT",
            description =
                    "Serve this process's CPU time at /metrics, in the Prometheus format, and its readiness at /readyz.")
    private @Nullable Integer metricsPort;

    @Mixin
    private final ZoneOption zoneOption = new ZoneOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (bootstrap) {
            Coordinator.bootstrap(dataDirectory);
            return 0;
        }
        CoordinatorConfig config = new CoordinatorConfig(
                dataDirectory,
                ensemble.stream().map(CoordinatorAddress::parse).toList(),
                index,
                certificateDirectory == null ? null : new ClusterCertificates(certificateDirectory),
                trustDataDirectory,
                zoneOption.getZone());
        AtomicReference<BooleanSupplier> isServing = new AtomicReference<>(() -> false);
        if (metricsPort != null) {
            CoordinatorMetrics.startServer(
                    config.getAddress().host(),
                    metricsPort,
                    () -> requireNonNull(isServing.get()).getAsBoolean());
        }
        if (autoBootstrap) {
            AutoBootstrap.bootstrapIfNew(config);
        }
        // ZooKeeper exits on its own threads, for which the shutdown hook would wait forever.
        ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
        Coordinator coordinator = Coordinator.start(config);
        isServing.set(coordinator::isServing);
        Runtime.getRuntime().addShutdownHook(new Thread(coordinator::close, "ltq-coordinator-shutdown"));
        LOG.info("Coordinator {} of {} listens on {}", index, ensemble, coordinator.getConnectString());
        coordinator.awaitTermination();
        return 0;
    }
}
