package io.ltq.cli;

import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.bench.BenchCommand;
import io.ltq.bench.VerifyCommand;
import io.ltq.cli.cluster.ClusterCommand;
import io.ltq.cli.output.Terminal;
import io.ltq.cli.query.ManifestCommand;
import io.ltq.cli.query.QueryCommand;
import io.ltq.cluster.coordinator.CoordinatorCommand;
import io.ltq.embedded.Libraries;
import io.ltq.server.NodeCommand;
import io.ltq.simulator.SimulateCommand;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of every ltq process. */
@Command(
        name = "ltq",
        description = "Answer SPARQL queries by following links between documents.",
        version = "ltq 0.4.0",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 110,
        scope = ScopeType.INHERIT)
public final class LtqCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            QueryCommand.class,
            ManifestCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            CoordinatorCommand.class,
            SimulateCommand.class,
            BenchCommand.class,
            VerifyCommand.class);

    @Option(
            names = SettingsProvider.CONFIG_OPTION,
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description =
                    "A properties file of options, such as 'issuer = https://id.example'. Variables such as LTQ_ISSUER override it, and the command line overrides both.")
    @Nullable
    Path configFile;

    /** Initializing libraries dominates a short command, so it overlaps with parsing; see journal/first-query.md. */
    public static void main(String[] arguments) {
        boolean callsServer = System.getenv("LTQ_SERVER") != null
                || Arrays.stream(arguments).anyMatch(argument -> argument.startsWith("--server"));
        System.exit(callsServer ? runClientCommand(arguments) : runLocalCommand(arguments));
    }

    private static int runClientCommand(String[] arguments) {
        ForkJoinPool.commonPool().execute(() -> Json.MAPPER.readerFor(Manifest.class));
        HttpClientOverhead.preloadTrustStore();
        int exitCode = createCommandLine(System.getenv(), arguments).execute(arguments);
        HttpClientOverhead.stopSelectorThreads();
        return exitCode;
    }

    private static int runLocalCommand(String[] arguments) {
        CompletableFuture<Void> initialization = arguments.length > 0 && arguments[0].equals("query")
                ? Libraries.initializeAsync()
                : CompletableFuture.completedFuture(null);
        return createCommandLine(System.getenv(), arguments)
                .setExecutionStrategy(parseResult -> {
                    initialization.join();
                    return new CommandLine.RunLast().execute(parseResult);
                })
                .execute(arguments);
    }

    /** Returns the subcommand that the first argument names, or else all of them. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> namedSubcommands = SUBCOMMANDS.stream()
                .filter(subcommand -> arguments.length > 0
                        && subcommand.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return namedSubcommands.isEmpty() ? SUBCOMMANDS : namedSubcommands;
    }

    /** Creates a parser that suffices for {@code arguments} and reads {@code LTQ_} variables from {@code environment}. */
    static CommandLine createCommandLine(Map<String, String> environment, String... arguments) {
        CommandLine commandLine = new CommandLine(new LtqCommand());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(URI.class, LtqCommand::parseHttpUrl)
                .setDefaultValueProvider(new SettingsProvider(environment))
                .setParameterExceptionHandler((exception, unused) -> reportUsageError(exception))
                .setExecutionExceptionHandler((exception, command, parseResult) -> reportFailure(exception, command));
    }

    private static URI parseHttpUrl(String text) {
        if (!text.matches("(?i)https?://.+")) {
            throw new CommandLine.TypeConversionException("'" + text + "' must start with http:// or https://");
        }
        return URI.create(text);
    }

    private static int reportUsageError(CommandLine.ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        command.getErr().println("ltq: " + exception.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        if (command.getCommand() instanceof LtqCommand || command.getCommand() instanceof ClusterCommand) {
            command.usage(command.getErr());
        } else {
            command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        }
        return ExitCodes.INVALID_INPUT;
    }

    private static int reportFailure(Exception exception, CommandLine command) {
        LoggerFactory.getLogger(LtqCommand.class).debug("The command failed", exception);
        String message = exception.toString();
        if (exception instanceof LtqException failure) {
            message = failure.getCode().getWireName() + ": " + failure.getDetail();
        } else if (exception instanceof IllegalArgumentException || exception instanceof IllegalStateException) {
            message = Objects.requireNonNullElse(exception.getMessage(), message);
        }
        command.getErr().println("ltq: " + Terminal.escapeLines(message));
        return ExitCodes.selectForException(exception);
    }
}
