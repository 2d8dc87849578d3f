package io.ltq.server.directory;

import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a log line and metrics for each change of a query's state. Neither names a user, a pod or a credential. */
public final class QueryRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRecorder.class);
    private static final String STOPPED_COUNTER = "ltq.queries";

    private final MeterRegistry registry;

    public QueryRecorder(MeterRegistry registry) {
        this.registry = registry;
        // A rate in Prometheus misses the first increment of a series that did not start at zero.
        for (String outcome : List.of("complete", "partial", "failed", "abandoned")) {
            registry.counter(STOPPED_COUNTER, "outcome", outcome);
        }
    }

    /** Records that {@code query} runs here; {@code cause} is {@code submission} or {@code takeover}. */
    void recordStart(QueryHandle query, String cause) {
        registry.counter("ltq.queries.started", "cause", cause).increment();
        LOG.atDebug()
                .addKeyValue("query_id", query.getIdPrefix())
                .addKeyValue("cause", cause)
                .log("Query started");
        long startedAtNanos = System.nanoTime();
        query.getStopFuture()
                .thenRun(() -> recordStop(query, cause, Duration.ofNanos(System.nanoTime() - startedAtNanos)));
    }

    private void recordStop(QueryHandle query, String cause, Duration duration) {
        String outcome = query.isAbandoned() ? "abandoned" : "failed";
        if (query.getTerminalEvent() instanceof QueryEvent.End end) {
            outcome = end.status().getWireName();
        } else if (query.getTerminalEvent() instanceof QueryEvent.Failure failure) {
            LOG.atWarn()
                    .addKeyValue("query_id", query.getIdPrefix())
                    .addKeyValue("code", failure.code().getWireName())
                    .log("Query failed");
        }
        registry.counter(STOPPED_COUNTER, "outcome", outcome).increment();
        registry.timer("ltq.query.duration").record(duration);
        LOG.atInfo()
                .addKeyValue("query_id", query.getIdPrefix())
                .addKeyValue("outcome", outcome)
                .addKeyValue("cause", cause)
                .addKeyValue("row_count", query.getRowCount())
                .addKeyValue("documents_read", query.getProgress().documentsRead())
                .addKeyValue("duration_ms", duration.toMillis())
                .log("Query stopped");
    }
}
