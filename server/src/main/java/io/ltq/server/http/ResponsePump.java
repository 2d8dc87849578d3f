package io.ltq.server.http;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Pulls a response body from a {@link Source} as fast as the client reads it, one chunk per event loop task, so that
 * neither a large body nor a slow client holds memory or the loop. Confined to the call's event loop, except for
 * {@link #requestWrite}.
 */
public final class ResponsePump {
    static final int CHUNK_BYTES = 32 << 10;

    /** A client that reads nothing for this long is disconnected, because its response keeps a query in memory. */
    static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

    /** A part may add no byte, as an entry that a filter rejects does. */
    private static final int MAX_PARTS_PER_CHUNK = 512;

    /** What a {@link Source} has left after a call. */
    public enum Availability {
        MORE_AVAILABLE,
        /** Nothing until {@link #requestWrite} is called. */
        NONE_AVAILABLE,
        ENDED
    }

    /** Produces a body in small parts, such as one event. */
    @FunctionalInterface
    public interface Source {
        Availability appendNextPart(Buffer chunk);
    }

    private final ApiCall call;
    private final Source source;
    private final Promise<Void> completion = Promise.promise();
    private final AtomicBoolean writeScheduled = new AtomicBoolean();

    private boolean isWritePending;

    public ResponsePump(ApiCall call, Source source) {
        this.call = call;
        this.source = source;
    }

    /** Sends the body. The future completes when it has ended or the client has disconnected. */
    public Future<Void> sendBody(String contentType) {
        call.addCloseListener(completion::tryComplete);
        call.getResponse().setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
        writeChunk();
        return completion.future();
    }

    /** Signals, from any thread, that the source may have more. */
    public void requestWrite() {
        if (writeScheduled.compareAndSet(false, true)) {
            call.getContext().runOnContext(unused -> {
                writeScheduled.set(false);
                try {
                    writeChunk();
                } catch (RuntimeException exception) {
                    completion.tryFail(exception);
                }
            });
        }
    }

    private void writeChunk() {
        if (isWritePending || call.isClosed()) {
            return;
        }
        Buffer chunk = Buffer.buffer();
        Availability availability;
        int partCount = 0;
        do {
            availability = source.appendNextPart(chunk);
        } while (availability == Availability.MORE_AVAILABLE
                && chunk.length() < CHUNK_BYTES
                && ++partCount < MAX_PARTS_PER_CHUNK);
        if (availability == Availability.ENDED) {
            call.writeChunk(chunk, true);
            return;
        }
        Future<Void> write = chunk.length() > 0 ? call.writeChunk(chunk, false) : Future.succeededFuture();
        if (!write.isComplete()) {
            awaitWrite(write);
        } else if (availability == Availability.MORE_AVAILABLE) {
            scheduleWrite();
        }
    }

    /** Vert.x reports a full write queue only at 16 chunks, which {@link ResponseLimiter} does not see. */
    private void awaitWrite(Future<Void> write) {
        isWritePending = true;
        Vertx vertx = call.getContext().owner();
        long timerId = vertx.setTimer(
                WRITE_TIMEOUT.toMillis(), unused -> call.getResponse().reset());
        write.onComplete(result -> {
            vertx.cancelTimer(timerId);
            isWritePending = false;
            scheduleWrite();
        });
    }

    /** A task that schedules itself runs before the loop polls its sockets again; a timer does not. */
    private void scheduleWrite() {
        call.getContext().owner().timer(1, TimeUnit.NANOSECONDS).onSuccess(unused -> requestWrite());
    }
}
