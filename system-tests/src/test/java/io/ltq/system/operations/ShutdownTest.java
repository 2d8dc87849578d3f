package io.ltq.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ShutdownTest {
    @TempDir
    private Path directory;

    /** Ctrl-C sends SIGINT to the process group, whereas a supervisor sends SIGTERM to the launcher alone. */
    @ParameterizedTest
    @CsvSource({
        "demo --serve, TERM, Ctrl-C stops everything",
        "demo --serve, INT, Ctrl-C stops everything",
        "demo, TERM, Starting 3 nodes",
        "cluster start --nodes=1 --heap=512m --warm-up=8s --data-dir=data --allowed-origins-only, TERM, Accepting queries",
        "cluster start --nodes=1 --heap=512m --warm-up=8s --data-dir=data --allowed-origins-only, INT, Accepting queries"
    })
    void signalLeavesNoProcess(String arguments, String signal, String expectedOutput) throws IOException {
        Path logFile = directory.resolve("output.log");
        try (PortBlock ports = PortBlock.reservePorts()) {
            ProcessBuilder builder =
                    Commands.createLtqProcess(List.of((arguments + " --base-port=" + ports.getBasePort()).split(" ")));
            // A test run in the background inherits an ignored SIGINT.
            builder.command(
                    Stream.concat(Stream.of("setsid", "env", "--default-signal=INT"), builder.command().stream())
                            .toList());
            Process launcher = builder.directory(directory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            List<ProcessHandle> children = new ArrayList<>();
            try {
                Conditions.waitUntil(
                        "the output has '" + expectedOutput + "'",
                        () -> Files.readString(logFile).contains(expectedOutput)
                                && launcher.children().count() >= 4);
                launcher.children().forEach(children::add);

                Commands.runCommand(
                        "bash",
                        "-c",
                        "kill -s " + signal + " -- " + (signal.equals("INT") ? "-" : "") + launcher.pid());

                Conditions.waitUntil("the launcher has exited", () -> !launcher.isAlive());
                assertThat(children).noneMatch(ProcessHandle::isAlive);
            } finally {
                Stream.concat(children.stream(), launcher.children()).forEach(ProcessHandle::destroyForcibly);
                launcher.destroyForcibly();
            }
        }
    }
}
