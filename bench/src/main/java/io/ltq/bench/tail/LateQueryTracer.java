package io.ltq.bench.tail;

import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.Milestone;
import io.ltq.bench.score.QueryScore;
import io.ltq.bench.score.QueryScore.Timing;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.world.World;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the manifest of a late query and the arrivals at its pods while those are still known. Thread-safe.
 *
 * <p>Invariant: at most one query is examined at a time, and the budget accrues evenly over the measured range, so
 * that tracing adds little load when many queries are late at once.
 */
public final class LateQueryTracer {
    private static final Logger LOG = LoggerFactory.getLogger(LateQueryTracer.class);

    private final World world;
    private final TimeRange measuredRange;
    private final double maxTraceCount;
    private final ArrivalSource arrivalSource;
    private final List<LateQuery> lateQueries = new CopyOnWriteArrayList<>();
    private final Lock lock = new ReentrantLock();
    private int traceCount;

    public LateQueryTracer(ArrivalSource arrivalSource, TimeRange measuredRange, double maxTraceCount) {
        this.arrivalSource = arrivalSource;
        this.measuredRange = measuredRange;
        this.maxTraceCount = maxTraceCount;
        world = arrivalSource.world();
    }

    /** Call this as soon as the query has ended, with a client of its user. */
    public void traceIfLate(QueryRecord record, LtqClient client) {
        long arrivalEpochMillis = record.submission().scheduledEpochMillis();
        if (!measuredRange.contains(arrivalEpochMillis) || !lock.tryLock()) {
            return;
        }
        try {
            double elapsedShare = (double) (arrivalEpochMillis - measuredRange.startEpochMillis() + 1)
                    / (double) measuredRange.toMillis();
            if (traceCount < elapsedShare * maxTraceCount) {
                Map<Milestone, Timing> lateTimings = new EnumMap<>(Milestone.class);
                lateTimings.putAll(QueryScore.computeTimings(world, record));
                lateTimings.entrySet().removeIf(timing -> !timing.getValue().isLateFor(timing.getKey()));
                if (!lateTimings.isEmpty()) {
                    traceCount++;
                    traceQuery(record, lateTimings, client);
                }
            }
        } catch (LtqException | UncheckedIOException exception) {
            LOG.warn("Cannot trace a late query: {}", exception.getMessage());
        } finally {
            lock.unlock();
        }
    }

    public List<LateQuery> getLateQueries() {
        return List.copyOf(lateQueries);
    }

    private void traceQuery(QueryRecord record, Map<Milestone, Timing> lateTimings, LtqClient client) {
        String id = record.findEvent(QueryEvent.Accepted.class).orElseThrow().id();
        Manifest manifest = Objects.requireNonNullElseGet(record.manifest(), () -> client.getManifest(id));
        List<Arrival> arrivals = arrivalSource.fetchArrivals(
                manifest.documents().stream().map(ManifestEntry::url),
                record.submission().scheduledEpochMillis() - QueryTrace.getLookbackMillis(record.submission()));
        String executor = Objects.requireNonNullElse(client.getStatus(id).node(), "unknown");
        QueryTrace trace = new QueryTrace(world, record.submission(), manifest, arrivals);
        lateTimings.forEach((milestone, timing) ->
                trace.explainMilestone(milestone, timing, executor).ifPresent(lateQueries::add));
    }
}
