package io.ltq.api.client;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the responses of any number of servers into one stream.
 *
 * <p>Invariant: the rows returned have consecutive offsets up to the last; a server that breaks this causes an
 * exception.
 */
final class ResumingQueryStream implements QueryStream {
    /** Opens the further connections of a stream. */
    interface Resumer {
        /** Throws a {@link CancellationException} instead of another attempt once {@code isClosed}. */
        EventConnection resumeQuery(String id, int offset, BooleanSupplier isClosed);

        /** Passes a changed credential to the query, on a connection of its own, so that a failure loses no row. */
        void renewCredential(String id, int offset);
    }

    private static final long REPEATED_CUT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RetryingTransport transport;
    private final Resumer resumer;
    private volatile EventConnection connection;
    private volatile boolean isClosed;
    private boolean isAcceptedDelivered;
    private int nextOffset;
    private long renewedAtNanos = System.nanoTime() - RENEWAL_INTERVAL_NANOS;

    ResumingQueryStream(RetryingTransport transport, EventConnection connection, int offset, Resumer resumer) {
        this.transport = transport;
        this.connection = connection;
        this.nextOffset = offset;
        this.resumer = resumer;
    }

    @Override
    public @Nullable QueryEvent readEvent() {
        if (!isAcceptedDelivered && !isClosed) {
            isAcceptedDelivered = true;
            return connection.getAccepted();
        }
        long startNanos = System.nanoTime();
        for (int cutCount = 0; !isClosed; cutCount++) {
            try {
                QueryEvent event = trackEvent(connection.readEvent());
                // Any event will do, because for a slow reader the progress events wait behind the rows.
                if (System.nanoTime() - renewedAtNanos >= RENEWAL_INTERVAL_NANOS && !isClosed) {
                    resumer.renewCredential(connection.getAccepted().id(), nextOffset);
                    renewedAtNanos = System.nanoTime();
                }
                return event;
            } catch (IOException exception) {
                connection.close();
                if (System.nanoTime() - startNanos
                        > transport.getConfig().retryTimeout().toNanos()) {
                    throw new LtqException(
                            ErrorCode.UNAVAILABLE,
                            "the stream was cut at offset " + nextOffset + ": " + exception,
                            exception);
                }
                if (cutCount > 0) {
                    LockSupport.parkNanos(REPEATED_CUT_DELAY_NANOS);
                }
                if (!isClosed) {
                    transport.recordFailure(connection.getServer());
                }
                replaceConnection();
            }
        }
        return null;
    }

    private void replaceConnection() {
        try {
            connection = resumer.resumeQuery(connection.getAccepted().id(), nextOffset, () -> isClosed);
        } catch (CancellationException cancellation) {
            if (!isClosed) {
                throw cancellation;
            }
        }
        if (isClosed) {
            connection.close();
        }
    }

    private QueryEvent trackEvent(QueryEvent event) {
        if (event instanceof QueryEvent.Row row) {
            if (row.offset() != nextOffset) {
                close();
                throw new LtqException(
                        ErrorCode.INTERNAL_ERROR,
                        connection.getServer() + " sent offset " + row.offset() + ", expected " + nextOffset);
            }
            nextOffset++;
        } else if (event instanceof QueryEvent.End || event instanceof QueryEvent.Failure) {
            isClosed = true;
            connection.drainAndClose();
        }
        if (event instanceof QueryEvent.End end && end.rowCount() > nextOffset) {
            throw new LtqException(
                    ErrorCode.INTERNAL_ERROR,
                    connection.getServer() + " ended the stream at offset " + nextOffset + ", expected "
                            + end.rowCount());
        }
        return event;
    }

    @Override
    public void close() {
        isClosed = true;
        connection.close();
    }
}
