package io.ltq.bench.verify;

import io.ltq.bench.record.RunRecord;
import io.ltq.simulator.record.RequestLog;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks a whole run, the warm-up included, from the records of its clients and pods alone. */
public final class RunVerifier {
    private record QueryResult(
            boolean isAccepted, boolean isResumed, boolean hasManifest, List<Violation> violations) {}

    private RunVerifier() {}

    public static VerificationReport verifyRun(RunRecord run) throws IOException, InterruptedException {
        return verifyRun(run, null, true, null);
    }

    /** With a {@code requestLogDirectory}, each document read must also match a request that its pod logged. */
    public static VerificationReport verifyRun(
            RunRecord run,
            @Nullable Long clockSkewOverrideMillis,
            boolean hasUniformOrigins,
            @Nullable Path requestLogDirectory)
            throws IOException, InterruptedException {
        long clockSkewMillis = Optional.ofNullable(clockSkewOverrideMillis)
                .or(run::findClockSkewMillis)
                .orElse(Assumptions.DEFAULT_CLOCK_SKEW_MILLIS);
        Assumptions assumptions = new Assumptions(clockSkewMillis, hasUniformOrigins);
        World world = run.createWorld();
        QueryVerifier verifier = new QueryVerifier(world, assumptions);
        RequestClaims claims = new RequestClaims(world, assumptions);
        List<QueryResult> results = run.mapQueries(record -> {
            if (requestLogDirectory != null) {
                claims.addClaims(record);
            }
            return new QueryResult(
                    !record.events().isEmpty(),
                    record.wasResumed(),
                    record.manifest() != null,
                    verifier.verifyQuery(record));
        });
        List<Violation> violations = new ArrayList<>(verifyPodLimit(run.getPodReport()));
        results.forEach(result -> violations.addAll(result.violations()));
        if (requestLogDirectory != null) {
            RequestLog.readEntries(requestLogDirectory, claims::confirmClaims);
            violations.addAll(claims.listUnconfirmedClaims());
        }
        return new VerificationReport(
                results.stream().filter(QueryResult::isAccepted).count(),
                results.stream().filter(QueryResult::isResumed).count(),
                results.stream().filter(QueryResult::hasManifest).count(),
                run.getPodReport().requestCount(),
                clockSkewMillis,
                violations);
    }

    /** Reports the windows with more than ten arrivals, which the pods check on every request. */
    public static List<Violation> verifyPodLimit(SimulatorReport report) {
        return report.violations().stream()
                .map(window -> new Violation(
                        Check.POD_LIMIT,
                        "pod " + window.pod(),
                        "one of " + report.violationCount() + " excess requests: " + window))
                .toList();
    }
}
