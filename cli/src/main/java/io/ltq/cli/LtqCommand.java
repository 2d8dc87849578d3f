package io.ltq.cli;

import io.ltq.api.LtqException;
import io.ltq.bench.BenchCommand;
import io.ltq.bench.VerifyCommand;
import io.ltq.cli.cluster.ClusterCommand;
import io.ltq.cli.output.Terminal;
import io.ltq.cli.query.ManifestCommand;
import io.ltq.cli.query.QueryCommand;
import io.ltq.cluster.coordinator.CoordinatorCommand;
import io.ltq.server.NodeCommand;
import io.ltq.simulator.SimulateCommand;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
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
        version = "ltq 0.1.0",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 110,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            QueryCommand.class,
            ManifestCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            CoordinatorCommand.class,
            SimulateCommand.class,
            BenchCommand.class,
            VerifyCommand.class
        })
public final class LtqCommand {

    @Option(
            names = SettingsProvider.CONFIG_OPTION,
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description =
                    "A properties file of options, such as 'issuer = https://id.example'. Variables such as LTQ_ISSUER override it, and the command line overrides both.")
    @Nullable
    Path configFile;

    public static void main(String[] arguments) {
        System.exit(createCommandLine(System.getenv()).execute(arguments));
    }

    /** Creates the parser of all commands, which reads {@code LTQ_} variables from {@code environment}. */
    public static CommandLine createCommandLine(Map<String, String> environment) {
        return new CommandLine(new LtqCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(URI.class, LtqCommand::parseHttpUrl)
                .setDefaultValueProvider(new SettingsProvider(environment))
                .setParameterExceptionHandler((exception, arguments) -> reportUsageError(exception))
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
