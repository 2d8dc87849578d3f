package io.ltq.server.directory;

import io.ltq.api.CriticalPath;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.spi.LoggingEventBuilder;

/** Writes a log line and metrics for each change of a query's state. Neither names a user, a pod or a credential. */
public final class QueryRecorder {
    private static final String STOPPED_COUNTER = "ltq.queries";

    private static final Duration[] HISTOGRAM_BOUNDS = LongStream.of(
                    10, 50, 100, 200, 350, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 6_000, 8_000, 10_000,
                    15_000, 30_000, 60_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Logger logger;
    private final MeterRegistry registry;
    private final Timer firstResultTimer;
    private final Timer durationTimer;
    private final Map<QueryDelay.Cause, Timer> delayTimers = new EnumMap<>(QueryDelay.Cause.class);
    private volatile @Nullable QueryTracer tracer;

    public QueryRecorder(MeterRegistry registry, Logger logger) {
        this.logger = logger;
        this.registry = registry;
        firstResultTimer = createHistogram(
                "ltq.query.first.result", "Time from a query's acceptance to its first row or non-empty preview");
        durationTimer = createHistogram("ltq.query.duration", "Time from a query's acceptance or takeover to its stop");
        for (QueryDelay.Cause cause : QueryDelay.Cause.values()) {
            delayTimers.put(
                    cause,
                    createHistogram(
                            "ltq.query.delay", "Time that a query lost to the engine", "cause", cause.getWireName()));
        }
        registry.counter("ltq.queries.started", "cause", "submission");
        // A rate in Prometheus misses the first increment of a series that did not start at zero.
        for (String outcome : List.of("complete", "partial", "failed", "abandoned")) {
            registry.counter(STOPPED_COUNTER, "outcome", outcome);
        }
    }

    /** Exports the spans of the queries that start from now on. */
    public void setTracer(QueryTracer tracer) {
        this.tracer = tracer;
    }

    /** Records that {@code query} runs here; {@code cause} is {@code submission} or {@code takeover}. */
    void recordStart(QueryHandle query, String cause) {
        registry.counter("ltq.queries.started", "cause", cause).increment();
        logger.atDebug()
                .addKeyValue("query_id", query.getIdPrefix())
                .addKeyValue("cause", cause)
                .log("Query started");
        long startedAtNanos = System.nanoTime();
        if (cause.equals("submission")) {
            recordFirstResult(query, startedAtNanos);
        }
        query.getStopFuture()
                .thenRun(() -> recordStop(query, cause, Duration.ofNanos(System.nanoTime() - startedAtNanos)));
        if (tracer != null) {
            tracer.recordStart(query, cause);
        }
    }

    /** Records that a call has reached {@code query}. The {@code traceParent} header of the call that made it run here is its span's parent. */
    public void recordCall(QueryHandle query, @Nullable String traceParent) {
        if (tracer != null) {
            tracer.traceQuery(query, traceParent);
        }
    }

    /** Requires that {@code query} has stopped. */
    static String getOutcome(QueryHandle query) {
        if (query.getTerminalEvent() instanceof QueryEvent.End end) {
            return end.status().getWireName();
        }
        return query.isAbandoned() ? "abandoned" : "failed";
    }

    private Timer createHistogram(String name, String description, String... tags) {
        return Timer.builder(name)
                .description(description)
                .tags(tags)
                .serviceLevelObjectives(HISTOGRAM_BOUNDS)
                .register(registry);
    }

    private void recordFirstResult(QueryHandle query, long startedAtNanos) {
        AtomicBoolean isRecorded = new AtomicBoolean();
        Runnable listener = () -> {
            if (!isRecorded.get() && hasResult(query) && isRecorded.compareAndSet(false, true)) {
                firstResultTimer.record(System.nanoTime() - startedAtNanos, TimeUnit.NANOSECONDS);
            }
        };
        query.addListener(listener);
        listener.run();
    }

    private static boolean hasResult(QueryHandle query) {
        QueryEvent.Preview preview = query.getPreview();
        return query.getRowCount() > 0 || (preview != null && !preview.rows().isEmpty());
    }

    private void recordStop(QueryHandle query, String cause, Duration duration) {
        String outcome = getOutcome(query);
        if (query.getTerminalEvent() instanceof QueryEvent.Failure failure) {
            logger.atWarn()
                    .addKeyValue("query_id", query.getIdPrefix())
                    .addKeyValue("code", failure.code().getWireName())
                    .log("Query failed");
        }
        registry.counter(STOPPED_COUNTER, "outcome", outcome).increment();
        durationTimer.record(duration);
        QueryDelay delay = query.getDelay();
        if (delay != null) {
            delayTimers.forEach((delayCause, timer) ->
                    timer.record(delay.msByCause().getOrDefault(delayCause, 0L), TimeUnit.MILLISECONDS));
        }
        LoggingEventBuilder line = logger.atInfo()
                .addKeyValue("query_id", query.getIdPrefix())
                .addKeyValue("outcome", outcome)
                .addKeyValue("cause", cause)
                .addKeyValue("row_count", query.getRowCount())
                .addKeyValue("documents_read", query.getProgress().documentsRead())
                .addKeyValue("duration_ms", duration.toMillis());
        CriticalPath path = query.getCriticalPath();
        if (path != null) {
            line = line.addKeyValue("end_path_ms", formatChain(path.end()))
                    .addKeyValue("last_row_path_ms", formatChain(path.lastRow()));
        }
        line.log("Query stopped");
    }

    /** Gives the times of each step as {@code engine/permit/pod}, without its URL. */
    private static String formatChain(List<CriticalPath.Step> steps) {
        return steps.stream()
                .map(step -> step.engineMs() + "/" + step.permitMs() + "/" + step.podMs())
                .collect(Collectors.joining(","));
    }
}
