package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Manifest;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecorder;
import io.ltq.bench.verify.QueryVerifier;
import io.ltq.bench.verify.Violation;
import io.ltq.cli.cluster.ClusterLayout;
import io.ltq.cli.cluster.LocalCluster;
import io.ltq.cli.output.EventPrinter;
import io.ltq.cli.output.TablePrinter;
import io.ltq.cli.output.Terminal;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job from start to end: pods, a cluster, one homepage and its verification. */
@Command(
        name = "demo",
        description =
                "Start simulated pods and a 3-node cluster, stream a homepage and verify it against its manifest.")
final class DemoCommand implements Callable<Integer> {
    private static final int CLUSTER_SIZE = 3;
    private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);

    /** One query ends before the optimizing compiler pays off, and on two cores it would compete with three of them. */
    private static final List<String> NODE_JVM_OPTIONS = List.of("-Xmx768m", "-XX:TieredStopAtLevel=1");

    @Option(
            names = "--serve",
            description = "Keep the pods and the cluster running, with the web console, until Ctrl-C.")
    private boolean serve;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first port of the cluster (default: any free range).")
    private @Nullable Integer basePort;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("ltq-demo");
        try (Simulator simulator = Simulator.start(WorldSettings.of())) {
            System.err.printf(
                    Locale.ROOT,
                    "Serving %,d simulated pods. Starting %d nodes...%n",
                    simulator.getWorld().getSettings().podCount(),
                    CLUSTER_SIZE);
            ClusterLayout layout = new ClusterLayout(
                    directory,
                    CLUSTER_SIZE,
                    1,
                    basePort == null ? ClusterLayout.findFreeBasePort(CLUSTER_SIZE) : basePort);
            List<String> nodeArguments =
                    new ArrayList<>(simulator.getEngineSettings().toArguments());
            nodeArguments.add("--warm-up=0s");
            LocalCluster cluster = new LocalCluster(layout, NODE_JVM_OPTIONS, nodeArguments);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                cluster.killProcesses();
                FileUtils.deleteQuietly(directory.toFile());
            }));
            List<URI> servers = cluster.startProcesses().listNodeUrls();

            WorkloadQuery homepage = new Workload(simulator.getWorld())
                    .sampleQuery(QueryShape.ORDERED, new Random(), System.currentTimeMillis());
            String token = simulator
                    .getTokenIssuer()
                    .mintToken(homepage.viewer(), Instant.now().plus(TOKEN_LIFETIME));
            boolean verified = renderHomepage(
                    simulator.getWorld(),
                    LtqClient.newBuilder(servers).setTokenSupplier(() -> token).build(),
                    homepage);
            if (serve) {
                // Pods fail at random, and without the user's own there would be no homepage to show.
                simulator.setPodHealth(homepage.viewer(), PodHealth.WORKING);
                printAccessInstructions(directory, servers.get(0), homepage, token);
                cluster.awaitExit();
            }
            return verified ? ExitCodes.SUCCESS : ExitCodes.ERROR;
        }
    }

    private static boolean renderHomepage(World world, LtqClient client, WorkloadQuery homepage) {
        System.err.println("The homepage of " + homepage.seed() + ", as its rows are found:");
        EventPrinter printer = new EventPrinter(
                new TablePrinter(System.out, true, Terminal.getWidth()), System.err, Terminal.isStandardError());
        QueryRequest request = QueryRequest.newBuilder(homepage.sparql())
                .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND))
                .build();
        QueryRecord.Submission submission =
                new QueryRecord.Submission(homepage.viewer(), homepage.shape(), System.currentTimeMillis(), request);
        QueryRecord record = QueryRecorder.recordQuery(client, submission, true, printer::printEvent);
        Manifest manifest = record.manifest();
        if (manifest == null) {
            throw new IllegalStateException("the homepage did not end: " + record.failure());
        }
        List<Violation> violations = new QueryVerifier(world).verifyQuery(record);
        violations.forEach(violation -> System.err.println("Violation: " + violation));
        System.err.printf(
                Locale.ROOT,
                "%s: the rows against Jena ARQ over the documents read, and all %,d manifest entries against the rule and the pods.%n",
                violations.isEmpty() ? "Verified" : "Verification FAILED",
                manifest.documents().size());
        return violations.isEmpty();
    }

    private static void printAccessInstructions(Path directory, URI server, WorkloadQuery homepage, String token)
            throws IOException {
        Path queryFile = Files.writeString(directory.resolve("homepage.rq"), homepage.sparql());
        Path tokenFile = Files.writeString(directory.resolve("homepage.token"), token);
        System.err.printf(
                "%nWeb console, signed in as this user:%n  %s/#token=%s&rule=demand&query=%s%n",
                server, token, URLEncoder.encode(homepage.sparql(), UTF_8));
        System.err.printf(
                "Command line:%n  ltq query --server %s --token-file %s --rule demand --file %s%n",
                server, tokenFile, queryFile);
        System.err.printf("  ltq cluster status --data-dir %s%nCtrl-C stops everything.%n", directory);
    }
}
