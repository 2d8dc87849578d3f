package io.ltq.server.queries;

import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.EventCursor;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.ContentNegotiation;
import io.ltq.server.http.JsonAppender;
import io.ltq.server.http.ResponsePump;
import io.ltq.server.http.TraceParent;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Encodes the events of one query as JSON lines or server-sent events. Confined to the call's event loop. */
final class EventSource implements ResponsePump.Source {
    private static final String SERVER_SENT_EVENTS = "text/event-stream";
    private static final String JSON_LINES = "application/x-ndjson";

    private final JsonAppender json;
    private final ApiCall call;
    private final EventCursor cursor;
    private final RowEncoder rows;
    private final boolean serverSentEvents;

    private final HeartbeatSchedule heartbeats = new HeartbeatSchedule(System.nanoTime());
    private @Nullable Runnable previewRelease;
    private long heartbeatTimerId;

    private EventSource(ApiCall call, QueryHandle query, int offset, boolean serverSentEvents) {
        json = call.createJsonAppender();
        this.call = call;
        cursor = new EventCursor(query, offset);
        rows = new RowEncoder(query);
        this.serverSentEvents = serverSentEvents;
    }

    /** As {@link #streamEvents}, but throws {@code unavailable} if the node has no room for another stopped query. */
    static Future<Void> resumeEvents(ApiCall call, QueryHandle query, int offset) {
        TraceParent.logQuery(call, query);
        if (!query.getStopFuture().isDone()) {
            return streamEvents(call, query, offset);
        }
        call.chargeMemory(query, query.getRetainedBytes());
        return pumpEvents(call, query, offset);
    }

    /** Streams until the query stops here. The stream of an abandoned query has no terminal event, so the client resumes. */
    static Future<Void> streamEvents(ApiCall call, QueryHandle query, int offset) {
        Future<Void> completion = pumpEvents(call, query, offset);
        // Until it stops, the engine accounts for the query's memory.
        call.adaptFuture(query.getStopFuture())
                .andThen(unused -> call.chargeMemory(query, query.getRetainedBytes()))
                .onFailure(failure -> call.getResponse().reset());
        return completion;
    }

    private static Future<Void> pumpEvents(ApiCall call, QueryHandle query, int offset) {
        boolean serverSentEvents = SERVER_SENT_EVENTS.equals(
                ContentNegotiation.selectMediaType(call.getRequest(), List.of(JSON_LINES, SERVER_SENT_EVENTS)));
        EventSource source = new EventSource(call, query, offset, serverSentEvents);
        ResponsePump pump = new ResponsePump(call, source);
        Runnable listener = pump::requestWrite;
        query.addListener(listener);
        source.startHeartbeatTimer(pump);
        call.addCloseListener(() -> {
            call.getContext().owner().cancelTimer(source.heartbeatTimerId);
            query.removeListener(listener);
            source.releasePreview();
        });
        // Without this header nginx buffers the response.
        call.getResponse().putHeader("X-Accel-Buffering", "no");
        return pump.sendBody(serverSentEvents ? SERVER_SENT_EVENTS : JSON_LINES);
    }

    private void startHeartbeatTimer(ResponsePump pump) {
        long delayMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, heartbeats.getDelayNanos(System.nanoTime()))) + 1;
        heartbeatTimerId = call.getContext().owner().setTimer(delayMillis, unused -> {
            if (heartbeats.tryStartHeartbeat(System.nanoTime(), false)) {
                cursor.requestProgress();
                pump.requestWrite();
            }
            startHeartbeatTimer(pump);
        });
    }

    @Override
    public ResponsePump.Availability appendNextPart(Buffer chunk) {
        if (json.appendPendingPart(chunk)) {
            return ResponsePump.Availability.MORE_AVAILABLE;
        }
        releasePreview();
        int rowOffset = cursor.peekRowOffset();
        if (rowOffset >= 0 && rows.tryEncodeRow(rowOffset)) {
            cursor.skipRow();
            appendPrefix(chunk, rowOffset);
            rows.appendRow(chunk);
            chunk.appendString(getSuffix());
            return ResponsePump.Availability.MORE_AVAILABLE;
        }
        QueryEvent event = cursor.pollEvent();
        if (event == null && chunk.length() > 0 && heartbeats.tryStartHeartbeat(System.nanoTime(), true)) {
            cursor.requestProgress();
            event = cursor.pollEvent();
        }
        if (event == null) {
            return cursor.isExhausted() ? ResponsePump.Availability.ENDED : ResponsePump.Availability.NONE_AVAILABLE;
        }
        if (event instanceof QueryEvent.Preview preview && !tryChargePreview(preview)) {
            return ResponsePump.Availability.NONE_AVAILABLE;
        }
        appendEvent(chunk, event);
        return ResponsePump.Availability.MORE_AVAILABLE;
    }

    /** A slow reader holds its preview after the query has replaced it. Without room, the next write tries again. */
    private boolean tryChargePreview(QueryEvent.Preview preview) {
        try {
            previewRelease = call.reserveMemory(preview, EventCursor.measurePreview(preview));
            return true;
        } catch (LtqException noRoom) {
            cursor.repeatPreview();
            return false;
        }
    }

    private void releasePreview() {
        if (previewRelease != null) {
            previewRelease.run();
            previewRelease = null;
        }
    }

    private void appendEvent(Buffer chunk, QueryEvent event) {
        appendPrefix(chunk, event instanceof QueryEvent.Row row ? row.offset() : -1);
        json.appendValue(chunk, event, getSuffix());
    }

    /** {@code rowOffset} is -1 for an event that is no row. */
    private void appendPrefix(Buffer chunk, int rowOffset) {
        if (serverSentEvents) {
            chunk.appendString(rowOffset >= 0 ? "id: " + rowOffset + "\ndata: " : "data: ");
        }
    }

    private String getSuffix() {
        return serverSentEvents ? "\n\n" : "\n";
    }
}
