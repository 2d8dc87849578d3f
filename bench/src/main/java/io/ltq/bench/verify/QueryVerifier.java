package io.ltq.bench.verify;

import io.ltq.api.ErrorCode;
import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.bench.oracle.QueryParameters;
import io.ltq.bench.oracle.RequestDefaults;
import io.ltq.bench.record.Canaries;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecord.Attempt;
import io.ltq.bench.record.QueryRecord.TimedEvent;
import io.ltq.simulator.content.PodContent;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.jena.query.Query;

/** Runs every check that concerns one query on a client's record of it, against simulated pods. Thread-safe. */
public final class QueryVerifier {
    private final PodContent content;
    private final Assumptions assumptions;

    public QueryVerifier(PodContent content) {
        this(content, Assumptions.DEFAULT);
    }

    public QueryVerifier(PodContent content, Assumptions assumptions) {
        this.content = content;
        this.assumptions = assumptions;
    }

    /** Returns the violations in {@code record}. The answer is verified only if the record has its manifest. */
    public List<Violation> verifyQuery(QueryRecord record) {
        Optional<QueryEvent.Accepted> accepted = record.findEvent(QueryEvent.Accepted.class);
        if (accepted.isEmpty()) {
            return record.events().isEmpty()
                    ? List.of()
                    : List.of(new Violation(
                            Check.TERMINATION,
                            "user " + record.submission().viewer(),
                            "the stream has no accepted event"));
        }
        ViolationCollector collector = new ViolationCollector(accepted.get().id());
        checkLifecycle(record, collector);
        checkReplay(record, collector);
        ReuseVerifier.verifyEvents(record, accepted.get(), collector);
        int viewer = record.submission().viewer();
        record.listEvents()
                .forEach(event -> Canaries.findForeignViewer(event, viewer)
                        .ifPresent(other -> collector.addViolation(
                                Check.ISOLATION, "user " + viewer + " received a text of user " + other)));
        Manifest manifest = record.manifest();
        if (manifest != null) {
            QueryRequest request = record.submission().request();
            Query query = QueryParameters.parseQuery(request.query(), request.parameters());
            checkEcho(request, query, accepted.get(), manifest, collector);
            EntryVerifier entries = new EntryVerifier(content, record, manifest, assumptions);
            ReuseVerifier.verifyEntries(record, manifest, collector);
            entries.verifyEntries(collector);
            AnswerVerifier.verifyAnswer(query, manifest, listFinalEvents(record), entries, record.wasResumed())
                    .forEach(violation -> collector.addViolation(violation.check(), violation.detail()));
        }
        return collector.getViolations();
    }

    private static void checkLifecycle(QueryRecord record, ViolationCollector collector) {
        record.attempts().stream()
                .filter(attempt -> attempt.afterAcceptance() && attempt.httpStatus() == ErrorCode.BUSY.getHttpStatus())
                .forEach(attempt -> collector.addViolation(Check.ADMISSION, "a resume was refused: " + attempt));
        Optional<QueryEvent.Failure> failure =
                record.findEvent(QueryEvent.Failure.class).or(() -> Optional.ofNullable(record.failure()));
        Optional<QueryEvent.End> end = record.findEvent(QueryEvent.End.class);
        if (failure.isPresent() && isRequiredDocumentError(record, failure.get())) {
            if (record.rowMillis().length > 0
                    || record.findEvent(QueryEvent.Preview.class).isPresent()) {
                collector.addViolation(Check.ANSWER, "a row or preview came before " + failure.get());
            }
        } else if (failure.isPresent() || end.isEmpty()) {
            collector.addViolation(
                    Check.TERMINATION, failure.map(Object::toString).orElse("the stream has no end event"));
        } else {
            collector.requireEqual(
                    Check.OFFSETS,
                    "the number of rows received",
                    record.rowMillis().length,
                    end.get().rowCount());
        }
    }

    private static boolean isRequiredDocumentError(QueryRecord record, QueryEvent.Failure failure) {
        return failure.code() == ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE
                && record.submission().request().required() != null;
    }

    private static void checkReplay(QueryRecord record, ViolationCollector collector) {
        List<QueryEvent.Row> replayedRows = record.replayedRows();
        if (replayedRows != null) {
            List<QueryEvent> rows = record.listEvents().stream()
                    .filter(QueryEvent.Row.class::isInstance)
                    .toList();
            collector.requireEqual(Check.OFFSETS, "the number of replayed rows", replayedRows.size(), rows.size());
            for (int offset = 0; offset < Math.min(rows.size(), replayedRows.size()); offset++) {
                collector.requireEqual(Check.OFFSETS, "a replayed row", replayedRows.get(offset), rows.get(offset));
            }
        }
    }

    /** The manifest is the basis of all other checks, so it must describe the query that the client sent. */
    private static void checkEcho(
            QueryRequest request,
            Query query,
            QueryEvent.Accepted accepted,
            Manifest manifest,
            ViolationCollector collector) {
        collector.requireEqual(Check.LABEL, "manifest.id", manifest.id(), accepted.id());
        collector.requireEqual(Check.LABEL, "manifest.query", manifest.query(), request.query());
        collector.requireEqual(Check.LABEL, "manifest.parameters", manifest.parameters(), request.parameters());
        collector.requireEqual(Check.LABEL, "manifest.required", manifest.required(), request.required());
        RequestDefaults defaults = new RequestDefaults(request, query);
        Set<String> seeds = defaults.resolveSeeds();
        Reachability reachability = defaults.resolveReachability();
        collector.requireEqual(Check.REACHABILITY, "accepted.seeds", Set.copyOf(accepted.seeds()), seeds);
        collector.requireEqual(Check.REACHABILITY, "manifest.seeds", Set.copyOf(manifest.seeds()), seeds);
        Reachability applied = manifest.reachability();
        collector.requireEqual(Check.REACHABILITY, "accepted.reachability", accepted.reachability(), applied);
        collector.requireEqual(
                Check.REACHABILITY,
                "manifest.reachability",
                new Reachability(applied.rule(), applied.path(), applied.within()),
                new Reachability(reachability.rule(), reachability.path(), reachability.within()));
    }

    /** Omits the previews before the last resume, since a successor may read other versions of their documents. */
    private static List<QueryEvent> listFinalEvents(QueryRecord record) {
        int lastResumeMillis = record.attempts().stream()
                .filter(Attempt::afterAcceptance)
                .mapToInt(Attempt::startMillis)
                .max()
                .orElse(Integer.MIN_VALUE);
        return record.events().stream()
                .filter(timed -> timed.millis() > lastResumeMillis || !(timed.event() instanceof QueryEvent.Preview))
                .map(TimedEvent::event)
                .toList();
    }
}
