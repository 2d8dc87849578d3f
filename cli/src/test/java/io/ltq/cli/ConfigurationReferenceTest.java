package io.ltq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Keeps docs/operations/configuration.md and the example files in deploy/ consistent with the commands. */
class ConfigurationReferenceTest {
    private static final Path HOME = Path.of(System.getProperty("ltq.home"));
    private static final Pattern OPTION_NAME = Pattern.compile("--\\w[\\w-]*");

    @ParameterizedTest
    @CsvSource({"node, Node", "coordinator, Coordinator"})
    void referenceListsExactlyTheOptionsOfCommand(String command, String heading) throws IOException {
        Stream<String> documentedNames = Files.readAllLines(HOME.resolve("docs/operations/configuration.md")).stream()
                .dropWhile(line -> !line.equals("## " + heading))
                .skip(1)
                .takeWhile(line -> !line.startsWith("## "))
                .filter(line -> line.startsWith("| `"))
                .flatMap(row -> OPTION_NAME
                        .matcher(row.substring(0, row.indexOf('|', 1)))
                        .results())
                .map(MatchResult::group);
        List<String> expectedNames =
                LtqCommand.createCommandLine(Map.of()).getSubcommands().get(command).getCommandSpec().options().stream()
                        .filter(option -> !option.inherited() && !option.usageHelp() && !option.versionHelp())
                        .map(CommandLine.Model.OptionSpec::longestName)
                        .toList();

        assertThat(documentedNames).containsExactlyInAnyOrderElementsOf(expectedNames);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node", "coordinator"})
    void commandAcceptsExampleFile(String command) {
        CommandLine.ParseResult result = LtqCommand.createCommandLine(Map.of("LTQ_NODE_ID", "n0"))
                .parseArgs(command, "--config=" + HOME.resolve("deploy/" + command + ".properties"));

        Path dataDirectory =
                result.subcommand().commandSpec().findOption("--data-dir").getValue();
        assertThat(dataDirectory).isEqualTo(Path.of("/var/lib/ltq", command));
    }
}
