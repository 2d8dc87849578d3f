package io.ltq.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DistributionTest {
    @Test
    void archiveRunsDemoOutsideCheckout(@TempDir Path directory) throws IOException {
        Path script = Path.of(System.getProperty("ltq.home"), "bin", "build-distribution");
        String archive = Commands.runCommand("env", "LTQ_SKIP_BUILD=1", script.toString(), directory.toString())
                .strip();
        Path home = Files.createDirectory(directory.resolve("path with spaces"));
        Commands.runCommand(
                "tar", "--extract", "--file", archive, "--directory", home.toString(), "--strip-components=1");
        Path link = Files.createSymbolicLink(directory.resolve("ltq"), home.resolve("bin/ltq"));

        String output;
        try (PortBlock ports = PortBlock.reservePorts()) {
            output = Commands.runCommand(
                    "env", "--chdir=" + directory, link.toString(), "demo", "--base-port=" + ports.getBasePort());
        }

        assertThat(output).contains("?authorName", "Verified: the rows");
        assertThat(Stream.of(
                        "LICENSE",
                        "docs/operations/deployment.md",
                        "deploy/ltq-node.service",
                        "examples/queries/homepage.rq"))
                .allSatisfy(file -> assertThat(home.resolve(file)).isNotEmptyFile());
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(home.toString()));
    }
}
