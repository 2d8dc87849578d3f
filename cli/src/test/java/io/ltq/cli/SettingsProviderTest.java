package io.ltq.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SettingsProviderTest {
    private static final String REQUIRED_SETTINGS = "node-id = file\ndata-dir = data\ncoordinators = a:1, b:1\n";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"cd ${HOME}", "costs $$", "$${user.dir} $"})
    void keepsDollarSigns(String text) {
        assertThat(parseOption(
                        "--string-parameter", Map.of("LTQ_STRING_PARAMETER", "title=" + text), Stream.of("query")))
                .isEqualTo(Map.of("title", text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"seed", "within"})
    void splitsListOfUrlsExceptOnCommandLine(String name) {
        String urls = "https://a.test/x,y, https://b.test/";

        assertThat(parseOption("--" + name, Map.of("LTQ_" + name.toUpperCase(Locale.ROOT), urls), Stream.of("query")))
                .isEqualTo(List.of("https://a.test/x,y", "https://b.test/"));
        assertThat(parseOption("--" + name, Map.of(), Stream.of("query", "--" + name, urls)))
                .isEqualTo(List.of(urls));
    }

    @Test
    void prefersCommandLineToEnvironmentToFile() throws IOException {
        Map<String, String> environment = Map.of("LTQ_NODE_ID", "environment");

        assertThat(parseNodeOption("--node-id", REQUIRED_SETTINGS, Map.of())).isEqualTo("file");
        assertThat(parseNodeOption("--node-id", REQUIRED_SETTINGS, environment)).isEqualTo("environment");
        assertThat(parseNodeOption("--node-id", REQUIRED_SETTINGS, environment, "--node-id=argument"))
                .isEqualTo("argument");
    }

    @Test
    void replacesListOfLowerPrecedence() throws IOException {
        String settings = REQUIRED_SETTINGS + "coordinators = c:1";
        Map<String, String> environment = Map.of("LTQ_COORDINATORS", "d:1, e:1");

        assertThat(parseNodeOption("--coordinators", settings, Map.of())).isEqualTo(List.of("a:1", "b:1", "c:1"));
        assertThat(parseNodeOption("--coordinators", settings, environment)).isEqualTo(List.of("d:1", "e:1"));
        assertThat(parseNodeOption("--coordinators", settings, environment, "--coordinators=f:1"))
                .isEqualTo(List.of("f:1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void enablesFlagWhateverTheFileSets(boolean fileValue) throws IOException {
        String settings = REQUIRED_SETTINGS + "allowed-origins-only = " + fileValue;

        assertThat(parseNodeOption("--allowed-origins-only", settings, Map.of()))
                .isEqualTo(fileValue);
        assertThat(parseNodeOption("--allowed-origins-only", settings, Map.of(), "--allowed-origins-only"))
                .isEqualTo(true);
    }

    @Test
    void readsFileNamedByEnvironment() throws IOException {
        Path file = Files.writeString(directory.resolve("ltq.properties"), REQUIRED_SETTINGS);

        assertThat(parseOption("--node-id", Map.of("LTQ_CONFIG", file.toString()), Stream.of("node")))
                .isEqualTo("file");
    }

    @Test
    void acceptsByteOrderMarkCrlfUpperCaseAndKeysOfOtherCommands() throws IOException {
        String settings = ("\uFEFFPORT = 9000 \nensemble = a:1\n" + REQUIRED_SETTINGS).replace("\n", "\r\n");

        assertThat(parseNodeOption("--port", settings, Map.of())).isEqualTo(9000);
    }

    @Test
    void ignoresKubernetesServiceVariable() throws IOException {
        assertThat(parseNodeOption("--port", REQUIRED_SETTINGS, Map.of("LTQ_PORT", "tcp://192.0.2.1:80")))
                .isEqualTo(8080);
    }

    @ParameterizedTest
    @CsvSource({"prot = 1, unknown key 'prot'", "node-id = other, sets --node-id more than once", "port = x, --port"})
    void rejectsInvalidSetting(String line, String expectedMessage) {
        assertThatThrownBy(() -> parseNodeOption("--port", REQUIRED_SETTINGS + line, Map.of()))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContaining(expectedMessage);
    }

    private Object parseNodeOption(
            String optionName, String settings, Map<String, String> environment, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("ltq.properties"), settings);
        return parseOption(
                optionName, environment, Stream.concat(Stream.of("node", "--config=" + file), Stream.of(options)));
    }

    private static Object parseOption(String optionName, Map<String, String> environment, Stream<String> arguments) {
        return LtqCommand.createCommandLine(environment)
                .parseArgs(arguments.toArray(String[]::new))
                .subcommand()
                .commandSpec()
                .findOption(optionName)
                .getValue();
    }
}
