package io.ltq.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.system.fixture.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what {@code bin/ltq} takes from its environment. */
class LauncherTest {
    private static final String LAUNCHER = Commands.createLtqCommand(List.of()).get(0);

    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void keepsNonAsciiArgumentInCLocale(String locale) throws IOException {
        try (ServerSocket pod = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String script = """
                LC_ALL="$2" LTQ_SKIP_BUILD=1 "$0" query $'SELECT (STRLEN("\\303\\253") AS ?length) {}' \\
                  --seed "$1" --allowed-origins-only --format csv || true
                """;

            assertThat(Commands.runCommand(
                                    "bash",
                                    "-c",
                                    script,
                                    LAUNCHER,
                                    "http://127.0.0.1:" + pod.getLocalPort() + "/",
                                    locale)
                            .lines())
                    .containsSequence("length", "1");
        }
    }

    /** {@code -Xshare:on} makes the JVM exit unless it can use the archive. */
    @Test
    @Tag("slow")
    void loadsTheClassesOfAQueryFromTheArchive() throws IOException {
        Commands.runCommand("env", "LTQ_SKIP_BUILD=1", LAUNCHER, "build-class-archive");

        String output = Commands.runCommand(
                "env", "LTQ_SKIP_BUILD=1", "LTQ_JAVA_OPTS=-Xshare:on -Xlog:class+load", LAUNCHER, "query", "--help");

        assertThat(output.lines().filter(line -> line.contains("io.ltq.cli.query.QueryCommand ")))
                .singleElement()
                .asString()
                .endsWith("source: shared objects file");
    }

    @Test
    void readsTokenFromEnvironment() {
        assertThatThrownBy(() -> Commands.runCommand(
                        "env", "LTQ_SKIP_BUILD=1", "LTQ_TOKEN=two words", LAUNCHER, "query", "ASK {}"))
                .hasMessageContainingAll("exited with code 2", "LTQ_TOKEN must hold one token");
    }
}
