package io.ltq.cli.cluster;

import io.ltq.cluster.ClusterCertificates;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Groups the commands for a whole cluster. */
@Command(
        name = "cluster",
        description = "Start a cluster on this machine, or operate a running one.",
        subcommands = {StartCommand.class, StatusCommand.class, PolicyCommand.class})
public final class ClusterCommand {
    @Command(
            name = "certificates",
            description =
                    "Create the certificates with which the nodes and coordinators of one cluster authenticate each other.")
    void createCertificates(
            @Option(names = "--output-dir", required = true, paramLabel = "DIR", description = "Where to write them.")
                    Path outputDirectory)
            throws IOException {
        ClusterCertificates.generate(outputDirectory);
        System.out.println(
                "Copy " + outputDirectory + " to every machine and pass it as --certificates. It holds a private key.");
    }
}
