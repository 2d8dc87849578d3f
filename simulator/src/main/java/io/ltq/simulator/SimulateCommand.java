package io.ltq.simulator;

import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.directory.DirectorySettings;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code ltq simulate}: serves pods until the process is terminated. */
@Command(
        name = "simulate",
        description = "Serves simulated pods and a token issuer, and checks the pod limit on every request.",
        sortOptions = false,
        footerHeading = "%nExamples:%n",
        footer = {
            "  ltq simulate --pods 50000 --variant healthy --output-dir simulation",
            "  ltq simulate --hosts pods-a,pods-b --process-index 1 --bind 0.0.0.0",
            "  ltq simulate --directory data --pod-path '/pods/*/' --strip-extensions"
        })
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Mixin
    private final WorldOptions worldOptions = new WorldOptions();

    @Option(names = "--process-index", paramLabel = "I", description = "This process's index in --hosts (default: 0).")
    private int processIndex;

    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "Address to listen on (default: this process's host).")
    private @Nullable String bindHost;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description =
                    "Receives world.json, node.properties, ca.pem, a sample query and token, and at exit report.json.")
    private @Nullable Path outputDirectory;

    @Mixin
    private final ServerOptions serverOptions = new ServerOptions();

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Serves these files on one origin instead of a generated world.")
    private @Nullable Path contentDirectory;

    @Option(
            names = "--pod-path",
            paramLabel = "PATTERN",
            description = "With --directory: the path of a pod's root (default: ${DEFAULT-VALUE}).")
    private String podPathPattern = DirectorySettings.DEFAULT_POD_PATH_PATTERN;

    @Option(names = "--strip-extensions", description = "With --directory: URLs of RDF files have no extension.")
    private boolean stripsExtensions;

    @Option(
            names = "--base-iri",
            paramLabel = "IRI",
            description = "With --directory: replaces this prefix in RDF files by the served origin.")
    private @Nullable String baseIri;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Simulator simulator = startSimulator();
        CountDownLatch stopped = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopSimulator(simulator);
            stopped.countDown();
        }));
        if (outputDirectory != null) {
            new OutputFiles(outputDirectory)
                    .writeStartupFiles(simulator, serverOptions.toSettings().offersHttp2());
        }
        OriginLayout layout = simulator.getContent().getLayout();
        printLine(
                "Simulating %,d pods on %d origins from %s; issuer %s; report at %s/report",
                simulator.getContent().getPodCount(),
                layout.origins().size(),
                layout.origins().get(0),
                layout.getIssuer(),
                simulator.getControlUrl());
        stopped.await();
        return 0;
    }

    private Simulator startSimulator() throws IOException {
        try {
            World world = worldOptions.createWorld();
            ServerSettings settings = serverOptions.toSettings();
            OriginLayout layout = world.getLayout();
            if (contentDirectory == null) {
                return Simulator.start(
                        world.getSettings(), settings, new ProcessAssignment(layout, processIndex, bindHost));
            }
            OriginLayout singleOrigin = new OriginLayout(layout.origins().subList(0, 1), layout.controlUrls());
            return Simulator.start(
                    new DirectorySettings(contentDirectory, podPathPattern, stripsExtensions, baseIri, world.getSeed()),
                    settings,
                    new ProcessAssignment(singleOrigin, processIndex, bindHost));
        } catch (IllegalArgumentException | UncheckedIOException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    private void stopSimulator(Simulator simulator) {
        try (simulator) {
            SimulatorReport report = simulator.getReport();
            printLine(
                    "Received %,d requests; at most %d per pod in one second; %,d violations of the pod limit",
                    report.requestCount(), report.maxWindowCount(), report.violationCount());
            if (outputDirectory != null) {
                new OutputFiles(outputDirectory).writeReport(report);
            }
        } catch (IOException e) {
            spec.commandLine().getErr().println("Cannot write the simulator's records: " + e);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printLine(String format, Object... arguments) {
        PrintWriter output = spec.commandLine().getOut();
        output.println(String.format(Locale.ROOT, format, arguments));
        output.flush();
    }
}
