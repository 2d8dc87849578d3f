package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class NodeOptionsTest {
    @Test
    void passesEachContextFileAsAnArgumentWithAnAbsolutePath() {
        NodeOptions options = CommandLine.populateCommand(
                new NodeOptions(), "--json-ld-context=https://a.example/=a.jsonld,https://b.example/=/b.jsonld");

        assertThat(options.toArguments())
                .containsExactly(
                        "--json-ld-context=https://a.example/="
                                + Path.of("a.jsonld").toAbsolutePath(),
                        "--json-ld-context=https://b.example/=/b.jsonld");
    }
}
