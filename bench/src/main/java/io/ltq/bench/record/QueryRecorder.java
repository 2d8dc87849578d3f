package io.ltq.bench.record;

import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.api.client.ConnectionAttempt;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord.Attempt;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.record.QueryRecord.TimedEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs one query on the calling thread and records what the client sees. */
public final class QueryRecorder {
    private final Submission submission;
    private final boolean isSampled;
    private final long scheduledNanos;
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<TimedEvent> events = new ArrayList<>();
    private final IntStream.Builder rowMillis = IntStream.builder();

    private QueryRecorder(Submission submission, boolean isSampled) {
        this.submission = submission;
        this.isSampled = isSampled;
        long lagMillis = System.currentTimeMillis() - submission.scheduledEpochMillis();
        this.scheduledNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(lagMillis);
    }

    /**
     * Submits a query and reads its stream to the end. A problem is recorded, not thrown.
     *
     * @param isSampled whether to keep all that the verification of the answer needs
     * @param listener receives each event as it arrives
     */
    public static QueryRecord recordQuery(
            LtqClient client, Submission submission, boolean isSampled, Consumer<QueryEvent> listener) {
        return new QueryRecorder(submission, isSampled).runQuery(client, listener);
    }

    private QueryRecord runQuery(LtqClient client, Consumer<QueryEvent> listener) {
        QueryEvent.Failure failure = null;
        Manifest manifest = null;
        List<QueryEvent.Row> replayedRows = null;
        try (QueryStream stream = client.withObserver(this::recordAttempt).submitQuery(submission.request())) {
            for (QueryEvent event : stream) {
                recordEvent(event);
                listener.accept(event);
                if (isSampled
                        && event instanceof QueryEvent.End
                        && events.get(0).event() instanceof QueryEvent.Accepted accepted) {
                    manifest = client.getManifest(accepted.id());
                    replayedRows = replayRows(client, accepted.id());
                }
            }
        } catch (LtqException exception) {
            failure = new QueryEvent.Failure(exception.getCode(), exception.getDetail());
        }
        return new QueryRecord(
                submission.withoutCredential(),
                attempts,
                events,
                rowMillis.build().toArray(),
                failure,
                manifest,
                replayedRows);
    }

    private void recordEvent(QueryEvent event) {
        int millis = convertToMillis(System.nanoTime());
        if (event instanceof QueryEvent.Row) {
            rowMillis.add(millis);
        }
        if (isSampled || Canaries.findForeignViewer(event, submission.viewer()).isPresent()) {
            events.add(new TimedEvent(millis, event));
        } else if (event instanceof QueryEvent.Preview preview) {
            events.add(new TimedEvent(
                    millis,
                    new QueryEvent.Preview(Collections.nCopies(preview.rows().size(), Map.of()))));
        } else if (!(event instanceof QueryEvent.Row)) {
            events.add(new TimedEvent(millis, event));
        }
    }

    private void recordAttempt(ConnectionAttempt attempt) {
        attempts.add(new Attempt(
                attempt.server().toString(),
                attempt.target(),
                convertToMillis(attempt.startNanos()),
                convertToMillis(attempt.endNanos()),
                attempt.httpStatus(),
                !events.isEmpty()));
    }

    private static List<QueryEvent.Row> replayRows(LtqClient client, String id) {
        List<QueryEvent.Row> rows = new ArrayList<>();
        try (QueryStream stream = client.resumeQuery(id, 0)) {
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.Row row) {
                    rows.add(row);
                }
            }
        }
        return rows;
    }

    private int convertToMillis(long nanos) {
        return (int) TimeUnit.NANOSECONDS.toMillis(nanos - scheduledNanos);
    }
}
