package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class FetchOptionsTest {
    @CommandLine.Command
    static final class HostCommand {
        @CommandLine.Mixin
        FetchOptions options;
    }

    @Test
    void readsRepeatedAndCommaSeparatedValues() {
        FetchOptions options = parseOptions(
                "--allow-origin",
                "http://a.test,http://b.test",
                "--allow-origin=http://c.test",
                "--allowed-origins-only",
                "--cache-size-mib=3");

        assertThat(options.toPolicy())
                .isEqualTo(new FetchPolicy(
                        List.of(),
                        List.of("http://a.test", "http://b.test", "http://c.test"),
                        List.of(),
                        List.of(),
                        true));
        assertThat(options.toConfig().cacheBytes()).isEqualTo(3 << 20);
        assertThat(parseOptions().toConfig()).isEqualTo(FetchConfig.DEFAULT);
    }

    @ParameterizedTest
    @CsvSource({
        "--pod-pattern,pods.test/*/",
        "--pod-pattern,https://a.test/*x/",
        "--allow-origin,http://a.test/alice/",
        "--bearer-origin,http://127.*:9001",
        "--pod-ca-file,missing.pem",
        "--json-ld-context,https://a.test/context=missing.jsonld",
        "--json-ld-context,https://a.test/context=pom.xml",
        "--json-ld-context,urn:context=pom.xml",
        "--max-pod-connections,-7",
        "--max-document-size-mib,99999"
    })
    void namesInvalidValue(String option, String value) {
        FetchOptions options = parseOptions(option, value);

        assertThatThrownBy(() -> {
                    options.toPolicy();
                    options.toConfig();
                })
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContaining(value);
    }

    @Test
    void readsAContextFileWithAByteOrderMark(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("context.jsonld"), "\uFEFF{\"@context\": {}}\r\n");

        FetchConfig config = parseOptions("--json-ld-context", "https://a.test/context=" + file)
                .toConfig();

        assertThat(config.jsonLdContexts().findContext("https://a.test/context").body())
                .asString(UTF_8)
                .isEqualTo("{\"@context\":{}}");
    }

    private static FetchOptions parseOptions(String... arguments) {
        return CommandLine.populateCommand(new HostCommand(), arguments).options;
    }
}
