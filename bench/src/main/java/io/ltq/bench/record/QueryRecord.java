package io.ltq.bench.record;

import io.ltq.api.ErrorCode;
import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.simulator.world.QueryShape;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a client saw of one query. Times count from the query's scheduled arrival. Only a query in the
 * verification sample keeps the bindings of its rows and previews, its manifest and its replay.
 *
 * @param attempts the requests of the submission and of every resume
 * @param rowMillis the arrival time of each row, indexed by offset
 * @param failure the problem on which the client gave up, such as {@code busy}
 * @param replayedRows the rows of a second stream from offset 0, opened after the end
 */
public record QueryRecord(
        Submission submission,
        List<Attempt> attempts,
        List<TimedEvent> events,
        int[] rowMillis,
        QueryEvent.@Nullable Failure failure,
        @Nullable Manifest manifest,
        @Nullable List<QueryEvent.Row> replayedRows) {

    /** A request and the user who sent it; {@code shape} is null for a query outside the workload. */
    public record Submission(int viewer, @Nullable QueryShape shape, long scheduledEpochMillis, QueryRequest request) {
        Submission withoutCredential() {
            return new Submission(viewer, shape, scheduledEpochMillis, request.withoutCredential());
        }
    }

    /** One HTTP request up to its response headers; {@code httpStatus} is 0 if none arrived. */
    public record Attempt(
            String server, String target, int startMillis, int endMillis, int httpStatus, boolean afterAcceptance) {}

    /** An event and its arrival time. */
    public record TimedEvent(int millis, QueryEvent event) {}

    public List<QueryEvent> listEvents() {
        return events.stream().map(TimedEvent::event).toList();
    }

    public <T extends QueryEvent> Optional<T> findEvent(Class<T> type) {
        return events.stream()
                .map(TimedEvent::event)
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst();
    }

    /** Returns the arrival time of the first event that satisfies {@code condition}. */
    public OptionalInt findMillis(Predicate<QueryEvent> condition) {
        return events.stream()
                .filter(timed -> condition.test(timed.event()))
                .mapToInt(TimedEvent::millis)
                .findFirst();
    }

    /** Returns the time from the scheduled arrival to the last event. */
    public TimeRange toTimeRange() {
        long start = submission.scheduledEpochMillis();
        return new TimeRange(
                start,
                start + (events.isEmpty() ? 0 : events.get(events.size() - 1).millis()));
    }

    public boolean wasRefusedAsBusy() {
        return events.isEmpty() && failure != null && failure.code() == ErrorCode.BUSY;
    }

    public boolean usedPrevious() {
        return findEvent(QueryEvent.Accepted.class)
                .map(QueryEvent.Accepted::previousUsed)
                .orElse(false);
    }

    public boolean wasResumed() {
        return attempts.stream().anyMatch(Attempt::afterAcceptance);
    }
}
