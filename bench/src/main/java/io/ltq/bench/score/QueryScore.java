package io.ltq.bench.score;

import io.ltq.api.Completeness;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.bench.record.CounterSeries;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.RunScore.Disposition;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a query's record that the score needs, small enough to keep for every query of a run.
 *
 * @param lagMillis how long after its scheduled arrival the generator sent the query
 * @param details null unless the query was accepted
 * @param timings empty unless the query ended and its floor was computed
 * @param urlCount the number of manifest entries, speculative ones included
 */
public record QueryScore(
        TimeRange range,
        int viewer,
        Disposition disposition,
        boolean isBatch,
        boolean isResumed,
        int lagMillis,
        CounterSeries documentsRead,
        Map<Reason, Integer> reasons,
        Coverage coverage,
        @Nullable Details details,
        Map<Milestone, Timing> timings,
        int urlCount) {

    /** What identifies an accepted query. {@code server} received it, and may have passed it to another node. */
    public record Details(
            String id, String server, @Nullable QueryShape shape, int acceptedMillis, int rowCount) {}

    /** When a milestone was reached, and its floor. */
    public record Timing(int observedMillis, int floorMillis) {
        public double computeRatio() {
            return (double) observedMillis / Math.max(1, floorMillis);
        }

        public boolean isLateFor(Milestone milestone) {
            return computeRatio() > milestone.getMaxRatio();
        }
    }

    static QueryScore scoreQuery(World world, QueryRecord record, boolean computesFloor) {
        Optional<QueryEvent.End> end = record.findEvent(QueryEvent.End.class);
        int refusalMillis = record.attempts().stream()
                .mapToInt(QueryRecord.Attempt::endMillis)
                .max()
                .orElse(0);
        return new QueryScore(
                record.toTimeRange().extendBy(0, record.events().isEmpty() ? refusalMillis : 0),
                record.submission().viewer(),
                classifyQuery(record),
                record.submission().request().isBatch(),
                record.wasResumed(),
                record.attempts().stream()
                        .mapToInt(QueryRecord.Attempt::startMillis)
                        .findFirst()
                        .orElse(0),
                buildDocumentSeries(record),
                end.map(QueryEvent.End::reasons).orElse(Map.of()),
                Coverage.computeCoverage(world, record),
                record.findEvent(QueryEvent.Accepted.class)
                        .map(accepted -> describeQuery(record, accepted))
                        .orElse(null),
                computesFloor ? computeTimings(world, record) : Map.of(),
                end.map(event -> event.counts().values().stream()
                                .mapToInt(Integer::intValue)
                                .sum())
                        .orElse(0));
    }

    /**
     * Returns nothing for a query without an end, or through the hub: that one ends at its budget. The floor also says
     * nothing about a batch query, or one that starts from an earlier query's documents.
     */
    public static Map<Milestone, Timing> computeTimings(World world, QueryRecord record) {
        QueryRequest request = record.submission().request();
        return record.findEvent(QueryEvent.End.class).isEmpty()
                        || record.submission().shape() == QueryShape.HUB
                        || request.isBatch()
                        || request.previous() != null
                        || !request.prefetch().isEmpty()
                ? Map.of()
                : compareWithFloor(record, FloorModel.computeFloor(world, record.submission()));
    }

    boolean hasEnded() {
        return disposition == Disposition.COMPLETE || disposition == Disposition.PARTIAL;
    }

    double getDocumentCount() {
        return documentsRead.computeIncrease(range.extendBy(0, 1));
    }

    private static Details describeQuery(QueryRecord record, QueryEvent.Accepted accepted) {
        String server = record.attempts().stream()
                .filter(attempt -> !attempt.afterAcceptance())
                .map(QueryRecord.Attempt::server)
                .reduce("-", (earlier, later) -> later);
        return new Details(
                accepted.id(),
                server,
                record.submission().shape(),
                record.events().get(0).millis(),
                record.rowMillis().length);
    }

    private static Disposition classifyQuery(QueryRecord record) {
        if (record.events().isEmpty()) {
            return record.wasRefusedAsBusy() ? Disposition.BUSY : Disposition.REJECTED;
        }
        return record.findEvent(QueryEvent.End.class)
                .map(end -> end.status() == Completeness.COMPLETE ? Disposition.COMPLETE : Disposition.PARTIAL)
                .orElse(Disposition.UNFINISHED);
    }

    private static CounterSeries buildDocumentSeries(QueryRecord record) {
        long startEpochMillis = record.submission().scheduledEpochMillis();
        List<CounterSeries.Sample> samples = new ArrayList<>();
        int readCount = 0;
        samples.add(new CounterSeries.Sample(startEpochMillis, readCount));
        for (QueryRecord.TimedEvent timed : record.events()) {
            OptionalInt reportedCount = findReadCount(timed.event());
            if (reportedCount.isPresent()) {
                // After a takeover the count starts again; a document read twice counts once.
                readCount = Math.max(readCount, reportedCount.getAsInt());
                samples.add(new CounterSeries.Sample(startEpochMillis + timed.millis(), readCount));
            }
        }
        return new CounterSeries(samples);
    }

    private static OptionalInt findReadCount(QueryEvent event) {
        if (event instanceof QueryEvent.End end) {
            return OptionalInt.of(end.counts().getOrDefault(Outcome.READ, 0));
        }
        return event instanceof QueryEvent.Progress progress
                ? OptionalInt.of(progress.documentsRead())
                : OptionalInt.empty();
    }

    /** A milestone that the floor has and the stream lacks counts as reached at the end. */
    private static Map<Milestone, Timing> compareWithFloor(QueryRecord record, FloorModel.Floor floor) {
        int[] rowMillis = record.rowMillis();
        int endMillis = (int) record.toTimeRange().toMillis();
        OptionalInt previewMillis = record.findMillis(event ->
                event instanceof QueryEvent.Preview preview && !preview.rows().isEmpty());
        QueryShape shape = record.submission().shape();
        boolean streamsRows = shape == null || !shape.hasLimit();
        Map<Milestone, Integer> observedMillis = Milestone.computeMillis(
                IntStream.concat(previewMillis.stream(), Arrays.stream(rowMillis))
                        .min(),
                Arrays.copyOf(rowMillis, Math.max(0, rowMillis.length - floor.finalRowCount())),
                endMillis);
        Map<Milestone, Timing> timings = new EnumMap<>(Milestone.class);
        floor.millis().forEach((milestone, floorMillis) -> {
            if (streamsRows || milestone == Milestone.FIRST_RESULT || milestone == Milestone.END) {
                timings.put(milestone, new Timing(observedMillis.getOrDefault(milestone, endMillis), floorMillis));
            }
        });
        return timings;
    }
}
