package io.ltq.bench;

import io.ltq.api.Json;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.verify.Assumptions;
import io.ltq.bench.verify.RunVerifier;
import io.ltq.bench.verify.VerificationReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ltq verify}. */
@Command(
        name = "verify",
        mixinStandardHelpOptions = true,
        description = "Checks every promise against the record of an ltq bench run.",
        footer = {
            "%nNeeds neither the cluster nor the simulator. Writes every violation to DIR/verification.json.",
            "Exits with 0 if all checks pass and with 3 if one fails."
        })
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
public final class VerifyCommand implements Callable<Integer> {
    static final int EXIT_CHECK_FAILED = 3;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIR", description = "Holds the output of every generator, at any depth.")
    private Path directory;

    @Option(
            names = "--request-log",
            paramLabel = "DIR",
            description = "The simulator's request log. Each document read must then match a logged request.")
    private @Nullable Path requestLogDirectory;

    @Option(
            names = "--clock-skew-ms",
            paramLabel = "N",
            description =
                    "The largest difference between the clocks of two machines (default: as measured by ltq bench, else "
                            + Assumptions.DEFAULT_CLOCK_SKEW_MILLIS + ").")
    private @Nullable Long clockSkewMillis;

    @Option(
            names = "--undeclared-origins",
            description = "The nodes ran without the --uniform-origin lines of the simulator's node.properties.")
    private boolean hasUndeclaredOrigins;

    @Override
    public Integer call() throws IOException, InterruptedException {
        VerificationReport report = RunVerifier.verifyRun(
                RunRecord.openDirectory(directory), clockSkewMillis, !hasUndeclaredOrigins, requestLogDirectory);
        Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValue(directory.resolve("verification.json").toFile(), report);
        spec.commandLine().getOut().println(report.formatReport());
        return report.hasPassed() ? 0 : EXIT_CHECK_FAILED;
    }
}
