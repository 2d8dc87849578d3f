package io.ltq.fetch.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The open streams of an HTTP/2 connection, in a ring from the oldest to the newest. Streams that are answered together were sent at
 * about the same time, so they share cache lines, which a hash table would scatter. Confined to the connection's event loop.
 */
final class StreamTable {
    static final int NO_SLOT = 0;

    private @Nullable Transfer[] slots = new Transfer[4];

    // For the streams of SlotExchanges, which have no transfer.
    private int[] exchangeSlots = new int[4];
    private long[] confirmedNanos = new long[4];
    private @Nullable ResponseHead[] heads = new ResponseHead[4];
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
        int index = openStream();
        slots[index] = transfer;
    }

    void addExchangeSlot(int exchangeSlot) {
        int index = openStream();
        exchangeSlots[index] = exchangeSlot;
        confirmedNanos[index] = -1;
    }

    int findExchangeSlot(int streamId) {
        return streamId >= firstStreamId && streamId < nextStreamId && streamId % 2 == 1
                ? exchangeSlots[getSlot(streamId)]
                : NO_SLOT;
    }

    int getFirstStreamId() {
        return firstStreamId;
    }

    long getConfirmedNanos(int streamId) {
        return confirmedNanos[getSlot(streamId)];
    }

    void setConfirmedNanos(int streamId, long timeNanos) {
        confirmedNanos[getSlot(streamId)] = timeNanos;
    }

    @Nullable
    ResponseHead getHead(int streamId) {
        return heads[getSlot(streamId)];
    }

    void setHead(int streamId, ResponseHead head) {
        heads[getSlot(streamId)] = head;
    }

    /** Replaces a stream's exchange slot with {@code transfer}, or closes the stream if that is null. */
    void replaceExchangeSlot(int streamId, @Nullable Transfer transfer) {
        exchangeSlots[getSlot(streamId)] = NO_SLOT;
        heads[getSlot(streamId)] = null;
        slots[getSlot(streamId)] = transfer;
        if (transfer == null) {
            closeStream();
        }
    }

    private int openStream() {
        int length = slots.length;
        if ((nextStreamId - firstStreamId) / 2 == length) {
            slots = Arrays.copyOf(slots, 2 * length);
            exchangeSlots = Arrays.copyOf(exchangeSlots, 2 * length);
            confirmedNanos = Arrays.copyOf(confirmedNanos, 2 * length);
            heads = Arrays.copyOf(heads, 2 * length);
            for (int streamId = firstStreamId; streamId < nextStreamId; streamId += 2) {
                int index = getSlot(streamId);
                if (index >= length) {
                    slots[index] = slots[index - length];
                    exchangeSlots[index] = exchangeSlots[index - length];
                    confirmedNanos[index] = confirmedNanos[index - length];
                    heads[index] = heads[index - length];
                    slots[index - length] = null;
                    exchangeSlots[index - length] = NO_SLOT;
                    heads[index - length] = null;
                }
            }
        }
        nextStreamId += 2;
        size++;
        return getSlot(nextStreamId - 2);
    }

    private void closeStream() {
        size--;
        while (firstStreamId < nextStreamId
                && exchangeSlots[getSlot(firstStreamId)] == NO_SLOT
                && slots[getSlot(firstStreamId)] == null) {
            firstStreamId += 2;
        }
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
            closeStream();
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
