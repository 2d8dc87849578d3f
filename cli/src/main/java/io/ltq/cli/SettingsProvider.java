package io.ltq.cli;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Supplies the value of an option that the command line omits: {@code --pod-pattern} from the environment variable
 * {@code LTQ_POD_PATTERN}, else from the key {@code pod-pattern} of the configuration file.
 */
public final class SettingsProvider implements IDefaultValueProvider {
    /** The {@code split} of a list of URLs. On the command line, each occurrence is one URL, commas included. */
    public static final String URL_SEPARATOR = "\n";

    static final String CONFIG_OPTION = "--config";

    private final Map<String, String> environment;
    private final Map<Path, Map<String, List<String>>> settingsByFile = new HashMap<>();

    SettingsProvider(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)
                || option.usageHelp()
                || option.versionHelp()
                || isGivenFlag(option)) {
            return null;
        }
        String value = findValue(option);
        // Picocli would replace ${NAME} by a variable, and $$ by $.
        return value == null ? null : normalizeList(value, option.splitRegex()).replace("$", "$$");
    }

    private static String normalizeList(String value, String separator) {
        return switch (separator) {
            case "" -> value;
            case URL_SEPARATOR -> value.replaceAll("(?i)\\s*,\\s*(?=https?://)", separator);
            default -> value.replaceAll("\\s*,\\s*", separator);
        };
    }

    /** Picocli sets a given flag to the opposite of its default, so a default of true would turn the flag off. */
    private static boolean isGivenFlag(OptionSpec option) {
        ParseResult parseResult = option.command().commandLine().getParseResult();
        return option.typeInfo().isBoolean()
                && parseResult != null
                && parseResult.originalArgs().contains(option.longestName());
    }

    private @Nullable String findValue(OptionSpec option) {
        String value = findInEnvironment(option.longestName());
        CommandSpec command = option.command();
        Path file = findConfigFile(command.root());
        if (value != null || file == null) {
            return value;
        }
        try {
            List<String> values = settingsByFile
                    .computeIfAbsent(file, unused -> readSettings(file, command))
                    .get(option.longestName());
            if (values != null && values.size() > 1 && option.splitRegex().isEmpty()) {
                throw new IllegalArgumentException(file + " sets " + option.longestName() + " more than once");
            }
            return values == null ? null : String.join(",", values);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    private @Nullable String findInEnvironment(String optionName) {
        String value = environment.get(
                "LTQ_" + optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT));
        // For a service named ltq, Kubernetes sets LTQ_PORT=tcp://ADDRESS:PORT in every container of the namespace.
        return value == null || value.isEmpty() || value.startsWith("tcp://") ? null : value;
    }

    private @Nullable Path findConfigFile(CommandSpec root) {
        Path file = root.findOption(CONFIG_OPTION).getValue();
        String environmentValue = findInEnvironment(CONFIG_OPTION);
        return file == null && environmentValue != null ? Path.of(environmentValue) : file;
    }

    /** Returns the non-empty values by option name. One file may serve several commands. */
    private static Map<String, List<String>> readSettings(Path file, CommandSpec command) {
        Supplier<CommandSpec> allCommands =
                Suppliers.memoize(() -> LtqCommand.createCommandLine(Map.of()).getCommandSpec());
        Map<String, List<String>> settings = new HashMap<>();
        // A plain Properties would keep only the last value of a repeated key.
        Properties collector = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                String optionName = "--" + key.toString().toLowerCase(Locale.ROOT);
                if (!hasOption(command, optionName) && !hasOption(allCommands.get(), optionName)) {
                    throw new IllegalArgumentException(file + " has the unknown key '" + key
                            + "'; a key is an option name without the leading dashes");
                }
                if (!value.toString().isBlank()) {
                    settings.computeIfAbsent(optionName, unused -> new ArrayList<>())
                            .add(value.toString().strip());
                }
                return null;
            }
        };
        try {
            collector.load(new StringReader(TextFiles.readText(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return settings;
    }

    private static boolean hasOption(CommandSpec command, String optionName) {
        return command.optionsMap().containsKey(optionName)
                || command.subcommands().values().stream()
                        .anyMatch(subcommand -> hasOption(subcommand.getCommandSpec(), optionName));
    }
}
