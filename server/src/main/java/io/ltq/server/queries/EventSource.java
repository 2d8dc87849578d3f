package io.ltq.server.queries;

import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.EventCursor;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.ContentNegotiation;
import io.ltq.server.http.JsonAppender;
import io.ltq.server.http.ResponsePump;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.util.List;

/** Encodes the events of one query as JSON lines or server-sent events. Confined to the call's event loop. */
final class EventSource implements ResponsePump.Source {
    private static final String SERVER_SENT_EVENTS = "text/event-stream";
    private static final String JSON_LINES = "application/x-ndjson";

    private final JsonAppender json = new JsonAppender();
    private final EventCursor cursor;
    private final boolean serverSentEvents;

    private EventSource(EventCursor cursor, boolean serverSentEvents) {
        this.cursor = cursor;
        this.serverSentEvents = serverSentEvents;
    }

    /** Streams until the query stops here. The stream of an abandoned query has no terminal event, so the client resumes. */
    static Future<Void> streamEvents(ApiCall call, QueryHandle query, int offset) {
        boolean serverSentEvents = SERVER_SENT_EVENTS.equals(
                ContentNegotiation.selectMediaType(call.getRequest(), List.of(JSON_LINES, SERVER_SENT_EVENTS)));
        EventCursor cursor = new EventCursor(query, offset);
        EventSource source = new EventSource(cursor, serverSentEvents);
        ResponsePump pump = new ResponsePump(call, source);
        Runnable listener = pump::requestWrite;
        query.addListener(listener);
        Vertx vertx = call.getContext().owner();
        long timerId = vertx.setPeriodic(EventCursor.PROGRESS_INTERVAL_MILLIS, unused -> {
            cursor.requestProgress();
            pump.requestWrite();
        });
        call.addCloseListener(() -> {
            vertx.cancelTimer(timerId);
            query.removeListener(listener);
        });
        // Until it stops, the engine accounts for the query's memory.
        call.adaptFuture(query.getStopFuture()).onSuccess(unused -> call.chargeMemory(query.getRetainedBytes()));
        // Without this header nginx buffers the response.
        call.getResponse().putHeader("X-Accel-Buffering", "no");
        return pump.sendBody(serverSentEvents ? SERVER_SENT_EVENTS : JSON_LINES);
    }

    @Override
    public ResponsePump.Availability appendNextPart(Buffer chunk) {
        if (json.appendPendingPart(chunk)) {
            return ResponsePump.Availability.MORE_AVAILABLE;
        }
        QueryEvent event = cursor.pollEvent();
        if (event == null) {
            return cursor.isExhausted() ? ResponsePump.Availability.ENDED : ResponsePump.Availability.NONE_AVAILABLE;
        }
        appendEvent(chunk, event);
        return ResponsePump.Availability.MORE_AVAILABLE;
    }

    private void appendEvent(Buffer chunk, QueryEvent event) {
        if (serverSentEvents) {
            chunk.appendString(event instanceof QueryEvent.Row row ? "id: " + row.offset() + "\ndata: " : "data: ");
        }
        json.appendValue(chunk, event, serverSentEvents ? "\n\n" : "\n");
    }
}
