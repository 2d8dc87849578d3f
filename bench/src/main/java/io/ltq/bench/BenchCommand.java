package io.ltq.bench;

import io.ltq.api.Reachability;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.load.GeneratorAssignment;
import io.ltq.bench.load.LoadGenerator;
import io.ltq.bench.load.LoadPlan;
import io.ltq.bench.machine.SampleCommand;
import io.ltq.bench.solidbench.SolidBenchCommand;
import io.ltq.simulator.WorldOptions;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ltq bench}. */
@Command(
        name = "bench",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        subcommands = {ScoreCommand.class, SampleCommand.class, SolidBenchCommand.class},
        description = "Offers open-loop homepage load to a cluster, records it and scores it.",
        footer = {
            "%nExample:",
            "  ltq bench --cluster data/cluster.json --world pods/world.json --rate 10",
            "%nExits with 0 if the run is within all bounds and with 3 if it is not."
        })
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TargetOptions targetOptions;

    @Option(
            names = "--rate",
            paramLabel = "N",
            defaultValue = "1",
            description = "Queries per second, of all generators together (default: ${DEFAULT-VALUE}).")
    private double rate;

    @Option(
            names = "--batch-rate",
            paramLabel = "N",
            description = "Batch queries per second beside those. They are verified, but not scored.")
    private double batchRate;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "Load before the measurement (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            defaultValue = "60",
            description = "Measured load (default: ${DEFAULT-VALUE}).")
    private int durationSeconds;

    @Option(
            names = "--sample",
            paramLabel = "N",
            defaultValue = "600",
            description =
                    "Records the rows and manifest of about N random queries, for coverage and verification (default: ${DEFAULT-VALUE}).")
    private int sampleSize;

    @Option(
            names = "--query",
            paramLabel = "SHAPE",
            description = "Sends one query instead of the mix: ${COMPLETION-CANDIDATES}. "
                    + "With feed, each arrival is a visit of four queries.")
    private @Nullable QueryShape shape;

    @Option(
            names = "--rule",
            paramLabel = "RULE",
            description = "The reachability rule: query (default) or demand, which has its own floors and coverage.")
    private Reachability.Rule rule = Reachability.Rule.QUERY;

    @Option(
            names = "--traces",
            paramLabel = "N",
            defaultValue = "200",
            description = "Finds out what up to N late queries waited for (default: ${DEFAULT-VALUE}).")
    private int traceCount;

    @Option(
            names = "--credential",
            paramLabel = "TYPE",
            defaultValue = "BEARER",
            description = "The credential toward pods: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private LoadPlan.CredentialType credentialType;

    @Option(
            names = "--load-seed",
            paramLabel = "N",
            description = "Seed of arrivals and viewers (default: the start time).")
    private @Nullable Long loadSeed;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description = "Receives the record and the score (default: ltq-bench-<start time>).")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--generators",
            paramLabel = "N",
            defaultValue = "1",
            description = "The number of processes that share the load.")
    private int generatorCount;

    @Option(names = "--generator-index", paramLabel = "N", description = "The index of this process, from 0.")
    private int generatorIndex;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_TIME",
            converter = UnixTimeConverter.class,
            description = "When all generators begin the warm-up.")
    private @Nullable Long startEpochMillis;

    @Mixin
    private ScoreOptions scoreOptions;

    @Mixin
    private WorldOptions worldOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        TargetOptions.Target target = targetOptions.resolveTarget();
        World world = worldOptions.createWorld();
        LtqClient client = target.createClient();
        GeneratorAssignment assignment = createAssignment();
        LoadPlan plan = new LoadPlan(
                rate,
                batchRate,
                Duration.ofSeconds(warmupSeconds),
                Duration.ofSeconds(durationSeconds),
                sampleSize,
                Objects.requireNonNullElse(loadSeed, assignment.startEpochMillis()),
                shape,
                credentialType,
                rule,
                traceCount);
        Path directory = Objects.requireNonNullElse(
                outputDirectory, Path.of("ltq-bench-" + assignment.startEpochMillis() / 1_000));
        spec.commandLine()
                .getErr()
                .printf(
                        "Recording %d s of warm-up and %d s of load in %s%n",
                        warmupSeconds, durationSeconds, directory);
        try {
            new LoadGenerator(world, client, plan, assignment).runLoad(directory, target.servers(), target.probes());
        } catch (FileAlreadyExistsException exception) {
            throw new IllegalArgumentException(exception.getFile() + " exists; choose another --output-dir", exception);
        }
        if (generatorCount > 1) {
            spec.commandLine()
                    .getOut()
                    .println("Copy the output of all generators into one directory and run: ltq bench score DIR");
            return 0;
        }
        return scoreOptions.scoreRun(directory, spec.commandLine().getOut());
    }

    private GeneratorAssignment createAssignment() {
        if (startEpochMillis == null) {
            if (generatorCount != 1 || generatorIndex != 0) {
                throw new IllegalArgumentException("--generators and --generator-index require --start-at");
            }
            return GeneratorAssignment.ofSingleGenerator();
        }
        if (startEpochMillis < System.currentTimeMillis()) {
            throw new IllegalArgumentException("--start-at " + Instant.ofEpochMilli(startEpochMillis) + " has passed");
        }
        return new GeneratorAssignment(generatorIndex, generatorCount, startEpochMillis);
    }
}
