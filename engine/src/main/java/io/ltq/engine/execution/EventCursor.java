package io.ltq.engine.execution;

import io.ltq.api.QueryEvent;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** One reader's position in the event stream of a query. Confined to that reader's thread. */
public final class EventCursor {
    /** How often a reader should call {@link #requestProgress}. */
    public static final long PROGRESS_INTERVAL_MILLIS = 400;

    private final QueryHandle query;
    private int nextOffset;
    private boolean acceptedRead;
    private boolean progressRequested;
    private boolean settledRead;
    private boolean exhausted;

    /** Weak, because a stalled reader would keep a replaced preview in memory. */
    private WeakReference<QueryEvent.@Nullable Preview> lastPreview = new WeakReference<>(null);

    public EventCursor(QueryHandle query, int offset) {
        this.query = query;
        nextOffset = offset;
    }

    /** Estimates the heap of {@code preview}. */
    public static long measurePreview(QueryEvent.Preview preview) {
        return PreviewPublisher.measurePreview(preview);
    }

    /** Makes the newest preview available again. */
    public void repeatPreview() {
        lastPreview.clear();
    }

    /** Adds a progress event to the stream, unless the query has ended. */
    public void requestProgress() {
        progressRequested = true;
    }

    /** Returns whether no event will follow: the terminal event was read, or the query was abandoned here. */
    public boolean isExhausted() {
        return exhausted;
    }

    /** Returns the offset of the next event if that is known to be a row, and -1 otherwise. */
    public int peekRowOffset() {
        return acceptedRead && !exhausted && !progressRequested && nextOffset < query.getRowCount() ? nextOffset : -1;
    }

    /** Moves past the row of {@link #peekRowOffset}, which the caller has read from the query. */
    public void skipRow() {
        nextOffset++;
    }

    /** Returns the next event, or null if none is available now. */
    public @Nullable QueryEvent pollEvent() {
        if (exhausted) {
            return null;
        }
        if (!acceptedRead) {
            acceptedRead = true;
            return query.getAccepted();
        }
        // Read before the row count, which is final only once this event exists.
        QueryEvent terminalEvent = query.getTerminalEvent();
        QueryHandle.Settlement settlement = settledRead ? null : query.getSettlement();
        if (progressRequested && terminalEvent == null) {
            progressRequested = false;
            return query.getProgress();
        }
        if (nextOffset < query.getRowCount()) {
            return query.getRow(nextOffset++);
        }
        if (terminalEvent instanceof QueryEvent.End && !settledRead) {
            settledRead = true;
            return settlement == null ? new QueryEvent.Settled(0) : settlement.event();
        }
        if (terminalEvent != null || query.isAbandoned()) {
            exhausted = true;
            return terminalEvent;
        }
        QueryEvent.Preview preview = query.getPreview();
        if (preview != null && !preview.equals(lastPreview.get())) {
            lastPreview = new WeakReference<>(preview);
            return preview;
        }
        // A query that has just ended has dropped its preview, so its last rows must come first.
        if (settlement == null || nextOffset < settlement.rowCount() || query.getTerminalEvent() != null) {
            return null;
        }
        settledRead = true;
        return settlement.event();
    }
}
