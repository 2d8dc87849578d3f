package io.ltq.fetch.http;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The consecutive streams whose requests are not known to have arrived, in a ring. Confined to their event loop. */
final class UnconfirmedStreams {
    private final Http2Connection connection;
    private long[] sentNanos = new long[4];
    private @Nullable Transfer[] transfers = new Transfer[4];
    private int firstStreamId = 1;
    private int nextStreamId = 1;

    UnconfirmedStreams(Http2Connection connection) {
        this.connection = connection;
    }

    /** {@code transfer} is null for a slot. */
    void addStream(long timeNanos, @Nullable Transfer transfer) {
        if ((nextStreamId - firstStreamId) / 2 == transfers.length) {
            long[] previousNanos = sentNanos;
            @Nullable Transfer[] previous = transfers;
            sentNanos = new long[2 * previous.length];
            transfers = new Transfer[2 * previous.length];
            for (int streamId = firstStreamId; streamId < nextStreamId; streamId += 2) {
                sentNanos[getIndex(streamId)] = previousNanos[getIndex(streamId) % previous.length];
                transfers[getIndex(streamId)] = previous[getIndex(streamId) % previous.length];
            }
        }
        sentNanos[getIndex(nextStreamId)] = timeNanos;
        transfers[getIndex(nextStreamId)] = transfer;
        nextStreamId += 2;
    }

    void setTransfer(Transfer transfer) {
        transfers[getIndex(transfer.streamId)] = transfer;
    }

    boolean isEmpty() {
        return firstStreamId == nextStreamId;
    }

    int getFirstStreamId() {
        return firstStreamId;
    }

    int getLastStreamId() {
        return nextStreamId - 2;
    }

    long getFirstSentNanos() {
        return sentNanos[getIndex(firstStreamId)];
    }

    void confirmFirst(long nowNanos) {
        Transfer transfer = transfers[getIndex(firstStreamId)];
        transfers[getIndex(firstStreamId)] = null;
        firstStreamId += 2;
        if (transfer == null) {
            connection.streams.setConfirmedNanos(firstStreamId - 2, nowNanos);
        } else {
            transfer.confirmArrival(nowNanos);
        }
    }

    /** Inflates each slot that the caller reaches. */
    Stream<Transfer> stream() {
        return IntStream.range(firstStreamId / 2, nextStreamId / 2)
                .map(number -> 2 * number + 1)
                .mapToObj(streamId -> {
                    Transfer transfer = transfers[getIndex(streamId)];
                    return transfer == null ? connection.inflateSlot(streamId) : transfer;
                });
    }

    void clear() {
        firstStreamId = nextStreamId;
    }

    private int getIndex(int streamId) {
        return (streamId >>> 1) & (transfers.length - 1);
    }
}
