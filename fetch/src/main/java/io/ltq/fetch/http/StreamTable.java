package io.ltq.fetch.http;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The open streams of an HTTP/2 connection, in a ring from the oldest to the newest. Streams that are answered together were sent at
 * about the same time, so they share cache lines, which a hash table would scatter. Confined to the connection's event loop.
 */
final class StreamTable {
    private @Nullable Transfer[] slots = new Transfer[4];
    /** The id of the oldest open stream; {@link #nextStreamId} if there is none. */
    private int firstStreamId = 1;

    private int nextStreamId = 1;
    private int size;

    int getNextStreamId() {
        return nextStreamId;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Opens the stream {@link #getNextStreamId}. */
    void addTransfer(Transfer transfer) {
        if ((nextStreamId - firstStreamId) / 2 == slots.length) {
            List<Transfer> open = listTransfersAfter(0);
            slots = new Transfer[2 * slots.length];
            open.forEach(other -> slots[getSlot(other.streamId)] = other);
        }
        slots[getSlot(nextStreamId)] = transfer;
        nextStreamId += 2;
        size++;
    }

    @Nullable
    Transfer findTransfer(int streamId) {
        return streamId >= firstStreamId && streamId < nextStreamId && streamId % 2 == 1
                ? slots[getSlot(streamId)]
                : null;
    }

    /** Returns the transfer that was removed, if any. */
    @Nullable
    Transfer removeTransfer(int streamId) {
        Transfer transfer = findTransfer(streamId);
        if (transfer != null) {
            slots[getSlot(streamId)] = null;
            size--;
            while (firstStreamId < nextStreamId && slots[getSlot(firstStreamId)] == null) {
                firstStreamId += 2;
            }
        }
        return transfer;
    }

    /** Removes and returns the transfers of the streams after {@code streamId}. */
    List<Transfer> removeTransfersAfter(int streamId) {
        List<Transfer> removed = listTransfersAfter(streamId);
        removed.forEach(transfer -> removeTransfer(transfer.streamId));
        return removed;
    }

    private List<Transfer> listTransfersAfter(int lastExcludedId) {
        List<Transfer> transfers = new ArrayList<>();
        for (int streamId = firstStreamId; streamId < nextStreamId; streamId += 2) {
            Transfer transfer = slots[getSlot(streamId)];
            if (transfer != null && streamId > lastExcludedId) {
                transfers.add(transfer);
            }
        }
        return transfers;
    }

    private int getSlot(int streamId) {
        return (streamId >>> 1) & (slots.length - 1);
    }
}
