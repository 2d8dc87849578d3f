package io.ltq.fetch.http;

/** What one connection has shown about the arrival of its requests. It is all that a {@link SentRequest} judges by. */
abstract class ConnectionEvidence extends Evidence {
    final Connection connection;
    final OriginEvidence origin;

    ConnectionEvidence(Connection connection) {
        this.connection = connection;
        origin = connection.pool.evidence;
    }

    /** Seeks the confirmation of {@code request}, which has none and whose timeout would otherwise be due. */
    abstract void seekConfirmation(SentRequest request, long nowNanos);

    /** Returns whether a round trip that began at {@code sinceNanos} or later has completed; if not, begins one. */
    abstract boolean verifyRoundTrip(long sinceNanos, long nowNanos);

    /** Returns for how long the server has sent nothing although a probe is outstanding. */
    abstract long measureSilenceNanos();

    /** Returns a time until which nothing was lost that the response to {@code request} would have to wait for. */
    abstract long getDeliveredUntilNanos(SentRequest request);

    /** Returns whether this connection is silent although the server's process reacts on another. */
    boolean isStalledAlone() {
        return false;
    }

    /** Returns whether {@link #isStalledAlone} is being tested, which a request with {@code timeoutNanos} must await. */
    boolean isStallCheckPending(long timeoutNanos) {
        return false;
    }

    /** Returns whether confirmations come from the server's process, rather than from its kernel. */
    abstract boolean isConfirmedByProcess();

    /** Returns the number of requests up to which background requests may fill the next write. */
    int getSendWindow() {
        return 1;
    }

    /** Returns when the server's host acknowledged packets again after it had stopped; -1 if that has not happened. */
    long getPathRecoveryNanos() {
        return -1;
    }

    /** Returns until when the current request may have waited for the server to accept this connection. */
    long getQueuedUntilNanos(long nowNanos) {
        return 0;
    }

    /** Returns whether other connections show that the server has read what this one delivered before {@code timeNanos}. */
    boolean hasServerReadUntil(long timeNanos) {
        return false;
    }
}
