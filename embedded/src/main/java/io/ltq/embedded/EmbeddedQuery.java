package io.ltq.embedded;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.engine.execution.EventCursor;
import io.ltq.engine.execution.QueryHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A query of an {@link EmbeddedEngine}. One thread reads its events; any thread may cancel or close it. */
public final class EmbeddedQuery implements QueryStream {
    private static final long PROGRESS_INTERVAL_NANOS =
            TimeUnit.MILLISECONDS.toNanos(EventCursor.PROGRESS_INTERVAL_MILLIS);

    private final QueryHandle query;
    private final EventCursor cursor;
    private final Semaphore changes = new Semaphore(0);
    private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
    private volatile boolean closed;

    EmbeddedQuery(QueryHandle query) {
        this.query = query;
        cursor = new EventCursor(query, 0);
        query.addListener(changes::release);
    }

    @Override
    public @Nullable QueryEvent readEvent() {
        while (!closed) {
            changes.drainPermits();
            if (System.nanoTime() - nextProgressNanos >= 0) {
                cursor.requestProgress();
                nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
            }
            QueryEvent event = cursor.pollEvent();
            if (event != null || cursor.isExhausted()) {
                return event;
            }
            awaitChange();
        }
        return null;
    }

    /** Returns the manifest, or throws {@code not_finished} before the query's {@code End} event exists. */
    public Manifest getManifest() {
        if (!(query.getTerminalEvent() instanceof QueryEvent.End end)) {
            throw new LtqException(ErrorCode.NOT_FINISHED, "the query is running or has failed, so it has no manifest");
        }
        List<ManifestEntry> documents = new ArrayList<>();
        query.iterateManifest().forEachRemaining(documents::add);
        return query.createManifest(end, documents);
    }

    /** Describes the compiled rule and the plan and, after the end, the probe orders and where time went. */
    public String getExplanation() {
        return query.getExplanation();
    }

    /** Stops the traversal. The stream goes on to an {@code End} event that labels the query partial. */
    public void cancelQuery() {
        query.cancelQuery();
    }

    /** Cancels the query if it is running, and ends the stream. */
    @Override
    public void close() {
        closed = true;
        query.cancelQuery();
        changes.release();
    }

    private void awaitChange() {
        try {
            changes.tryAcquire(nextProgressNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LtqException(ErrorCode.UNAVAILABLE, "interrupted while waiting for an event", e);
        }
    }
}
