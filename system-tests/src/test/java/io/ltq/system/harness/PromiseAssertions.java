package io.ltq.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.FaultLog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;

/** Checks the promises from what clients and pods saw, never from the engine's own counters. */
public final class PromiseAssertions {
    private PromiseAssertions() {}

    /**
     * Asserts that each query was refused as {@code busy} or passes the verifier, that the pod limit held, and that no
     * node logged an error. Returns the accepted queries.
     */
    public static List<QueryRecord> assertPromisesKept(Deployment deployment, List<QueryRecord> records)
            throws IOException {
        List<QueryRecord> accepted = requireAcceptedQueries(records);
        SimulatorReport report = deployment.simulator().getReport();
        System.out.printf(
                "%d queries offered, %d accepted, %d resumed, the longest took %d ms%n",
                records.size(),
                accepted.size(),
                accepted.stream().filter(QueryRecord::wasResumed).count(),
                accepted.stream()
                        .mapToLong(record -> record.toTimeRange().toMillis())
                        .max()
                        .orElse(0));
        assertPodLimitKept(report);
        accepted.parallelStream().forEach(deployment::assertVerified);
        for (ClusterProcess node : deployment.cluster().getNodes()) {
            assertThat(node.readLog().lines().filter(line -> line.contains("level=ERROR")))
                    .as("the errors that %s logged", node)
                    .isEmpty();
        }
        return accepted;
    }

    /** Returns the queries that were not refused as {@code busy}, and asserts that there is at least one. */
    public static List<QueryRecord> requireAcceptedQueries(List<QueryRecord> records) {
        List<QueryRecord> accepted =
                records.stream().filter(record -> !record.wasRefusedAsBusy()).toList();
        assertThat(accepted).as("the accepted queries among %d", records.size()).isNotEmpty();
        return accepted;
    }

    /** A failure lists the arrivals of each stored violation with their senders, after the faults that preceded them. */
    public static void assertPodLimitKept(SimulatorReport report) {
        assertThat(report.violationCount())
                .withFailMessage(() -> report.violationCount() + " requests exceeded the pod limit"
                        + report.violations().stream()
                                .map(PromiseAssertions::describeViolation)
                                .collect(Collectors.joining()))
                .isZero();
    }

    private static String describeViolation(SimulatorReport.Violation violation) {
        List<Instant> arrivals = violation.arrivalEpochMicros().stream()
                .map(micros -> Instant.EPOCH.plus(micros, ChronoUnit.MICROS))
                .toList();
        Instant start = arrivals.get(0);
        StringBuilder description = new StringBuilder("%npod %d at %s, after a simulator stall of %d ms:"
                        .formatted(violation.pod(), start, violation.recentStallMillis()))
                .append(FaultLog.describeEvents(start, arrivals.get(arrivals.size() - 1)));
        for (int index = 0; index < arrivals.size(); index++) {
            description.append(FaultLog.formatLine(
                    Duration.between(start, arrivals.get(index)),
                    "request from " + violation.senders().get(index)));
        }
        return description.toString();
    }

    public static void assertComplete(List<QueryRecord> records) {
        for (QueryRecord record : records) {
            assertThat(getEnd(record).status())
                    .as(
                            "query %s with the reasons %s, first for %s, after %s",
                            record.manifest().id(),
                            getEnd(record).reasons(),
                            record.manifest().documents().stream()
                                    .filter(entry -> entry.reason() != null)
                                    .limit(3)
                                    .toList(),
                            record.attempts())
                    .isEqualTo(Completeness.COMPLETE);
        }
    }

    /** Asserts that the cluster still returns the manifest and the rows that each client saw. */
    public static void assertResultsRetained(Deployment deployment, List<QueryRecord> records) {
        LtqClient sharedClient = deployment.cluster().createClient();
        for (QueryRecord record : records) {
            LtqClient client = sharedClient.withTokenSupplier(
                    () -> deployment.getToken(record.submission().viewer()));
            String id = record.manifest().id();
            assertThat(client.getManifest(id)).isEqualTo(record.manifest());
            assertThat(readRows(client.resumeQuery(id, 0))).isEqualTo(record.replayedRows());
        }
    }

    public static QueryEvent.End getEnd(QueryRecord record) {
        return record.findEvent(QueryEvent.End.class).orElseThrow();
    }

    /** Reads {@code stream} to its end and closes it. */
    public static List<QueryEvent> readEvents(QueryStream stream) {
        try (stream) {
            return StreamSupport.stream(stream.spliterator(), false).toList();
        }
    }

    public static List<QueryEvent> readRows(QueryStream stream) {
        return readEvents(stream).stream()
                .filter(QueryEvent.Row.class::isInstance)
                .toList();
    }
}
