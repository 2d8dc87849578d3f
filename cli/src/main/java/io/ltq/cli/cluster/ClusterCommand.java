package io.ltq.cli.cluster;

import io.ltq.cluster.ClusterCertificates;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Groups the commands for a whole cluster. */
@Command(
        name = "cluster",
        description = "Start a cluster on this machine, or operate a running one.",
        subcommands = {StartCommand.class, StatusCommand.class, PolicyCommand.class, DeclareDeadCommand.class})
public final class ClusterCommand {
    @Command(
            name = "certificates",
            description =
                    "Create the certificates with which the nodes and coordinators of one cluster authenticate each other.")
    void createCertificates(
            @Option(names = "--output-dir", required = true, paramLabel = "DIR", description = "Where to write them.")
                    Path outputDirectory,
            @Option(
                            names = "--rotate-from",
                            paramLabel = "DIR",
                            description =
                                    "The certificates of a running cluster. Writes the three steps that replace them without a stop.")
                    @Nullable
                    Path currentDirectory)
            throws IOException {
        if (currentDirectory != null) {
            new ClusterCertificates(currentDirectory).generateRotation(outputDirectory);
            System.out.println(
                    "Restart one process after another with " + outputDirectory.resolve("step-1")
                            + " as --certificates. Once all have it, repeat that with step-2, and then with step-3. Each holds a private key.");
            return;
        }
        ClusterCertificates.generate(outputDirectory);
        System.out.println(
                "Copy " + outputDirectory + " to every machine and pass it as --certificates. It holds a private key.");
    }
}
