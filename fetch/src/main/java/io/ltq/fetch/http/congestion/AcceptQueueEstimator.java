package io.ltq.fetch.http.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates how many of a pool's connections wait in the server's accept queue. The server's kernel completes their TCP
 * handshakes and acknowledges their requests, so only a response shows that a connection was accepted. The queue is FIFO,
 * so it also shows that for all earlier connections. Confined to its event loop.
 */
final class AcceptQueueEstimator {
    /** Fewer unanswered connections can belong to two stalled pods. */
    private static final int MIN_BACKLOG_LENGTH = 24;

    /** The connections of one burst share a checkpoint. */
    private static final long CHECKPOINT_SPAN_NANOS = MILLISECONDS.toNanos(100);

    private long lastConnectionId;
    private long lastUsedId;
    private long lastAcceptedId;
    /** The value of {@link #lastUsedId} at {@link #checkpointNanos}. */
    private long checkpointId;

    private long checkpointNanos;

    /** Returns the id of a newly established connection. */
    long addConnection() {
        return ++lastConnectionId;
    }

    /** A connection without a request cannot be answered, so it is no sign of a backlog. */
    void recordFirstRequest(long connectionId, long nowNanos) {
        lastUsedId = Math.max(lastUsedId, connectionId);
        updateCheckpoint(nowNanos);
    }

    void recordAccepted(long connectionId, long nowNanos) {
        lastAcceptedId = Math.max(lastAcceptedId, connectionId);
        updateCheckpoint(nowNanos);
    }

    boolean isAccepted(long connectionId) {
        return connectionId <= lastAcceptedId;
    }

    long getMaxLength() {
        return lastConnectionId - lastAcceptedId;
    }

    /** Returns a lower bound on the time for which {@link #MIN_BACKLOG_LENGTH} connections have been unanswered. */
    long getBacklogAgeNanos(long nowNanos) {
        return hasBacklogAtCheckpoint() ? nowNanos - checkpointNanos : 0;
    }

    private boolean hasBacklogAtCheckpoint() {
        return checkpointId - lastAcceptedId >= MIN_BACKLOG_LENGTH;
    }

    private void updateCheckpoint(long nowNanos) {
        if (!hasBacklogAtCheckpoint()) {
            checkpointNanos = nowNanos + CHECKPOINT_SPAN_NANOS;
        }
        if (nowNanos <= checkpointNanos) {
            checkpointId = lastUsedId;
        }
    }
}
