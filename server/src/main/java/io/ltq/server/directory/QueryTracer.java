package io.ltq.server.directory;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.api.CriticalPath;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Exports each execution of a query over OTLP, as a span with its {@link CriticalPath} below it. All spans are created
 * when the query stops, and have only fixed names, times and counts. Thread-safe; only {@link #close} blocks.
 */
public final class QueryTracer implements AutoCloseable {
    private static final String PARENT_KEY = "traceparent";
    private static final TextMapGetter<String> HEADER_GETTER = new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(String parent) {
            return List.of(PARENT_KEY);
        }

        @Override
        public @Nullable String get(@Nullable String parent, String key) {
            return key.equals(PARENT_KEY) ? parent : null;
        }
    };

    private record Start(String cause, Instant time) {}

    private final OpenTelemetrySdk sdk;
    private final Tracer tracer;

    /** The executions that no call has reached yet. The first one is that which has started or taken over the query. */
    private final Map<QueryHandle, Start> untracedStarts = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .<QueryHandle, Start>build()
            .asMap();

    /** The SDK takes its other settings, such as the sampler and headers, from the {@code OTEL_} environment variables. */
    public QueryTracer(String endpointUrl, String nodeId) {
        // The SDK reports a failed export through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        sdk = AutoConfiguredOpenTelemetrySdk.builder()
                .addPropertiesSupplier(() -> Map.of("otel.service.name", "ltq"))
                .addPropertiesCustomizer(properties -> Map.of(
                        "otel.exporter.otlp.endpoint", endpointUrl,
                        "otel.exporter.otlp.protocol", "http/protobuf",
                        "otel.metrics.exporter", "none",
                        "otel.logs.exporter", "none"))
                .addResourceCustomizer((resource, properties) ->
                        resource.toBuilder().put("service.instance.id", nodeId).build())
                .disableShutdownHook()
                .build()
                .getOpenTelemetrySdk();
        tracer = sdk.getTracer("io.ltq");
    }

    void recordStart(QueryHandle query, String cause) {
        untracedStarts.put(query, new Start(cause, Instant.now()));
    }

    /** Exports {@code query} under {@code parent} once it stops, unless an earlier call has traced this execution. */
    void traceQuery(QueryHandle query, @Nullable String parent) {
        Start start = untracedStarts.remove(query);
        if (start != null) {
            query.getStopFuture().thenRun(() -> exportSpans(query, start, parent));
        }
    }

    /** Sends the remaining spans. */
    @Override
    public void close() {
        sdk.close();
    }

    private void exportSpans(QueryHandle query, Start start, @Nullable String parent) {
        Instant endTime = Instant.now();
        CriticalPath path = query.getCriticalPath();
        // The traversal begins before the query's id is durable, which is when its start is recorded.
        Instant pathStartTime = endTime.minusMillis(path == null ? 0 : sumMillis(path.end()));
        Instant startTime = pathStartTime.isBefore(start.time()) ? pathStartTime : start.time();
        Span span = tracer.spanBuilder("query")
                .setSpanKind(SpanKind.SERVER)
                .setParent(W3CTraceContextPropagator.getInstance().extract(Context.root(), parent, HEADER_GETTER))
                .setStartTimestamp(startTime)
                .setAttribute("ltq.query_id", query.getIdPrefix())
                .setAttribute("ltq.cause", start.cause())
                .setAttribute("ltq.outcome", QueryRecorder.getOutcome(query))
                .setAttribute("ltq.row_count", query.getRowCount())
                .setAttribute("ltq.documents_read", query.getProgress().documentsRead())
                .startSpan();
        if (query.getTerminalEvent() instanceof QueryEvent.Failure failure) {
            span.setStatus(StatusCode.ERROR, failure.code().getWireName());
        }
        if (path != null && span.isRecording()) {
            exportChain("last_row_path", path.lastRow(), span, startTime);
            exportChain("end_path", path.end(), span, startTime);
        }
        span.end(endTime);
    }

    private void exportChain(String name, List<CriticalPath.Step> steps, Span parent, Instant startTime) {
        if (steps.isEmpty()) {
            return;
        }
        Span chain = startChild(name, parent, startTime);
        Instant time = startTime;
        for (CriticalPath.Step step : steps) {
            time = exportWait("engine", step.engineMs(), chain, time);
            time = exportWait("permit", step.permitMs(), chain, time);
            time = exportWait("pod", step.podMs(), chain, time);
        }
        chain.setAttribute("ltq.document_count", steps.size()).end(time);
    }

    /** Returns the end of the wait. */
    private Instant exportWait(String name, int durationMs, Span chain, Instant startTime) {
        Instant endTime = startTime.plusMillis(durationMs);
        if (durationMs > 0) {
            startChild(name, chain, startTime).end(endTime);
        }
        return endTime;
    }

    private Span startChild(String name, Span parent, Instant startTime) {
        return tracer.spanBuilder(name)
                .setParent(Context.root().with(parent))
                .setStartTimestamp(startTime)
                .startSpan();
    }

    private static long sumMillis(List<CriticalPath.Step> steps) {
        return steps.stream()
                .mapToLong(step -> (long) step.engineMs() + step.permitMs() + step.podMs())
                .sum();
    }
}
