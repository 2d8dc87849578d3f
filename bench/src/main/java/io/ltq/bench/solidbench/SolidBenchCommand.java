package io.ltq.bench.solidbench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ltq bench solidbench}. */
@Command(
        name = "solidbench",
        mixinStandardHelpOptions = true,
        description =
                "Splits an LDBC social network into pods in SolidBench's layout and instantiates its query templates.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
public final class SolidBenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--network", required = true, paramLabel = "DIR", description = "Holds the network as *.ttl files.")
    private Path networkDirectory;

    @Option(
            names = "--templates",
            required = true,
            paramLabel = "DIR",
            description = "Holds interactive-*.sparql files.")
    private Path templateDirectory;

    @Option(
            names = "--output-dir",
            required = true,
            paramLabel = "DIR",
            description = "Receives documents/ and queries/.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        requireDirectory("--network", networkDirectory);
        requireDirectory("--templates", templateDirectory);
        LdbcNetwork network = LdbcNetwork.readDirectory(networkDirectory);
        PodLayout layout = new PodLayout(network);
        int queryCount =
                new QueryWriter(network, layout).writeQueries(templateDirectory, outputDirectory.resolve("queries"));
        Path documentDirectory = outputDirectory.resolve("documents");
        int documentCount = PodWriter.writePods(network, layout, documentDirectory);
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote %d documents and %d queries. To serve the documents at %s, run:%n"
                                + "  ltq simulate --directory %s --pod-path '/pods/*/' --strip-extensions --hosts localhost --base-port 2999%n",
                        documentCount, queryCount, PodLayout.BASE_IRI, documentDirectory);
        return 0;
    }

    private static void requireDirectory(String optionName, Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException(optionName + " " + directory + " is not a directory");
        }
    }
}
