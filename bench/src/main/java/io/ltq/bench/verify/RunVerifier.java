package io.ltq.bench.verify;

import io.ltq.api.QueryEvent;
import io.ltq.api.Reason;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.RunRecord;
import io.ltq.simulator.record.RequestLog;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a whole run, the warm-up included, from the records of its clients and pods alone. */
public final class RunVerifier {
    private record QueryResult(
            boolean isAccepted, boolean isResumed, boolean hasManifest, List<Violation> violations) {}

    /** The clocks of two machines differ in rate. */
    private static final double MIN_REPORTED_SHARE = 0.998;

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
        ChainVerifier chains = new ChainVerifier(assumptions);
        List<QueryResult> results = run.mapQueries(record -> {
            chains.addQuery(record);
            if (requestLogDirectory != null) {
                claims.addClaims(record);
            }
            return new QueryResult(
                    !record.events().isEmpty(),
                    record.wasResumed(),
                    record.manifest() != null,
                    Stream.concat(verifier.verifyQuery(record).stream(), findCancellation(record).stream())
                            .toList());
        });
        List<Violation> violations = new ArrayList<>(verifyPodLimit(run.getPodReport()));
        findErasure(run).ifPresent(violations::add);
        results.forEach(result -> violations.addAll(result.violations()));
        violations.addAll(chains.listViolations());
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

    /** A load generator never cancels a query. */
    private static Optional<Violation> findCancellation(QueryRecord record) {
        return record.findEvent(QueryEvent.End.class)
                .filter(end -> end.reasons().containsKey(Reason.CANCELLED))
                .map(end -> new Violation(
                        Check.OUTCOME,
                        "viewer " + record.submission().viewer(),
                        "a query was cancelled, but not by its client"));
    }

    private static Optional<Violation> findErasure(RunRecord run) {
        long loadMillis = Objects.requireNonNullElse(run.getFirstGenerator().loadMillis(), 0L);
        return run.getPodReport().processes().stream()
                .filter(process -> process.elapsedMillis() < MIN_REPORTED_SHARE * loadMillis)
                .findFirst()
                .map(process -> new Violation(
                        Check.POD_LIMIT,
                        "the pods' report",
                        "it was reset during the run, and covers " + process.elapsedMillis() + " of " + loadMillis
                                + " ms"));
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
