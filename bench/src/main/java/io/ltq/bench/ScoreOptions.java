package io.ltq.bench;

import io.ltq.api.Json;
import io.ltq.bench.machine.ProcessSample;
import io.ltq.bench.machine.TimeReport;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.score.PairedReport;
import io.ltq.bench.score.QueryTable;
import io.ltq.bench.score.RecoveryReport;
import io.ltq.bench.score.RunScore;
import io.ltq.bench.score.RunScorer;
import io.ltq.bench.score.ScoreReport;
import io.ltq.bench.tail.LateQuery;
import io.ltq.bench.tail.TailReport;
import io.ltq.bench.verify.RunVerifier;
import io.ltq.bench.verify.VerificationReport;
import io.ltq.bench.visit.VisitReport;
import io.ltq.bench.visit.VisitStep;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The scoring step that {@code bench} and {@code bench score} share, with its options. */
final class ScoreOptions {
    @Option(
            names = "--fault-at",
            paramLabel = "UNIX_TIME",
            converter = UnixTimeConverter.class,
            description = "Scores the queries that were running at this time separately, and reports the recovery.")
    private @Nullable Long faultEpochMillis;

    @Option(
            names = "--return-at",
            paramLabel = "UNIX_TIME",
            converter = UnixTimeConverter.class,
            description = "With --fault-at: when the failed nodes were restored. Reports a second dip separately.")
    private @Nullable Long returnEpochMillis;

    @Option(
            names = "--control",
            paramLabel = "DIR",
            description =
                    "With --fault-at: the record of the same load without the fault. Reports what the fault added.")
    private @Nullable Path controlDirectory;

    @Option(
            names = "--floors",
            paramLabel = "N",
            defaultValue = "1000000",
            description = "Computes floors for a random sample of about N queries (default: ${DEFAULT-VALUE}).")
    private int floorSampleSize;

    @Option(
            names = "--slowest",
            paramLabel = "N",
            description = "Lists the N queries with the highest ratio to the floor, for each latency bound.")
    private int slowestQueryCount;

    @Option(names = "--verify", description = "Also checks the promises, as ltq verify does.")
    private boolean verifiesPromises;

    /** Prints the report, writes it to {@code directory} with the summary and the timeline, and returns the exit code. */
    int scoreRun(Path directory, PrintWriter output) throws IOException, InterruptedException {
        RunRecord run = RunRecord.openDirectory(directory);
        RunScorer scorer = RunScorer.readRun(run, floorSampleSize);
        RunScore score = scorer.computeScore(faultEpochMillis);
        List<ProcessSample> samples = ProcessSample.readFiles(directory);
        String timeReport = samples.isEmpty()
                ? ""
                : TimeReport.formatReport(score, scorer.getMeasuredQueries(), samples, run.getMeasuredRange());
        String report = timeReport
                + TailReport.formatReport(
                        scorer.getMeasuredQueries(), LateQuery.readFiles(directory), run.getMeasuredRange())
                + ScoreReport.formatReport(score);
        boolean hasPassed = score.isWithinBounds();
        List<VisitStep> visitSteps = VisitStep.readFiles(directory);
        if (!visitSteps.isEmpty()) {
            VisitReport visits = VisitReport.of(visitSteps, run.getMeasuredRange());
            report += "\n\n" + visits.formatReport();
            hasPassed &= visits.isWithinBounds();
        }
        if (faultEpochMillis != null) {
            report += "\n\n"
                    + RecoveryReport.formatReport(
                            scorer.getMeasuredQueries(), run.getMeasuredRange(), faultEpochMillis, returnEpochMillis);
        } else if (returnEpochMillis != null) {
            throw new IllegalArgumentException("--return-at requires --fault-at");
        }
        if (controlDirectory != null) {
            if (faultEpochMillis == null) {
                throw new IllegalArgumentException("--control requires --fault-at");
            }
            RunScorer control = RunScorer.readRun(RunRecord.openDirectory(controlDirectory), floorSampleSize);
            report += "\n\n" + PairedReport.formatReport(scorer, control, faultEpochMillis);
        }
        Files.writeString(directory.resolve("report.txt"), report + System.lineSeparator());
        Files.writeString(directory.resolve("timeline.csv"), scorer.formatTimeline());
        Files.writeString(
                directory.resolve("queries.csv"),
                QueryTable.formatCsv(scorer.getMeasuredQueries(), run.getMeasuredRange()));
        Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValue(directory.resolve("summary.json").toFile(), score);
        if (slowestQueryCount > 0) {
            output.print(scorer.formatSlowestQueries(slowestQueryCount));
        }
        output.println(report);
        if (verifiesPromises) {
            VerificationReport verification = RunVerifier.verifyRun(run);
            output.printf("%n%s%n", verification.formatReport());
            hasPassed &= verification.hasPassed();
        } else {
            output.println("The score holds only if the answers are right: ltq verify " + directory);
        }
        return hasPassed ? 0 : VerifyCommand.EXIT_CHECK_FAILED;
    }
}
