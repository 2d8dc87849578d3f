package io.ltq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SimulateCommandTest {
    @Test
    void distributesOriginsOverHosts() {
        World world =
                parseWorld("--hosts=a.test,b.test", "--origins=3", "--base-port=11000", "--variant=hub,live-edits");
        OriginLayout layout = world.getLayout();
        assertThat(world.getSettings()).isEqualTo(WorldSettings.of(Variant.HUB, Variant.LIVE_EDITS));
        assertThat(layout.controlUrls()).containsExactly("http://a.test:11000", "http://b.test:11001");
        assertThat(layout.origins())
                .containsExactly("http://a.test:11002", "http://b.test:11003", "http://a.test:11004");
        assertThat(new ProcessAssignment(layout, 0, null).getOriginIndexes()).containsExactly(0, 2);
    }

    @Test
    void outputFilesDescribeTheRunningWorld(@TempDir Path directory) throws IOException {
        try (Simulator simulator =
                Simulator.start(WorldSettings.of(Variant.ALL_PRIVATE).withSeed(9))) {
            new OutputFiles(directory).writeStartupFiles(simulator, true);

            assertThat(parseWorld("--world=" + directory.resolve("world.json")).getDescriptor())
                    .isEqualTo(simulator.getWorld().getDescriptor());
            String origin = simulator.getWorld().getLayout().origins().get(0);
            assertThat(directory.resolve("node.properties"))
                    .content()
                    .contains(
                            "issuer=" + simulator.getControlUrl(),
                            "allowed-origins-only=true",
                            "pod-pattern=" + origin + "/*/,",
                            "http2-origin=" + origin);
            assertThat(directory.resolve("node-http1.properties")).content().doesNotContain("http2-origin");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--pods=10, podCount must be in",
        "--variant=unknown, origin-per-pod",
        "--process-index=1, processIndex must be in",
        "--origins=0, got 0 origins",
        "--base-port=65500, need ports outside",
        "--tick-ms=0, tickInterval must be in",
        "--world=missing.json, cannot read --world missing.json"
    })
    void rejectsAnInvalidOption(String argument, String expectedMessage) {
        StringWriter errors = new StringWriter();
        int exitCode = new CommandLine(new SimulateCommand())
                .setErr(new PrintWriter(errors))
                .execute(argument);
        assertThat(exitCode).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString().lines().findFirst().orElseThrow()).contains(expectedMessage);
    }

    private static World parseWorld(String... arguments) {
        return CommandLine.populateCommand(new WorldOptions(), arguments).createWorld();
    }
}
