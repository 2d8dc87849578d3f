package io.ltq.cluster.log.ledger;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One entry of a shared ledger: a directory of all its logs, and chunks of the records of some of them.
 *
 * <pre>
 * entry     = version:i8 slotCount:i32 head:i32* chunk* timestamp
 * head      = (id of the log's last entry + 1) * 2 + (1 if the log is closed)
 * chunk     = slot:i32 isLast:i8 pointerCount:i8 earlierEntryId:i32* length:i32 byte*
 * timestamp = a chunk of slot -1 whose bytes are an i64
 * </pre>
 *
 * A reader finds a log's last entry in the directory of the ledger's last entry, and the others through the pointers.
 *
 * @param timestampMillis when the entry was written, on the cluster clock
 */
record Entry(int[] heads, List<Chunk> chunks, long timestampMillis) {
    /** Stands for a missing timestamp. Its age is always zero, so the entry expires with its ledger. */
    static final long NO_TIMESTAMP = Long.MAX_VALUE;

    private static final byte VERSION = 1;
    private static final int TIMESTAMP_SLOT = -1;

    /**
     * A part of a record.
     *
     * @param isLast the commit marker: the record exists only once this chunk is in the ledger
     * @param earlierEntryIds the most recent earlier entries with chunks of the same log, in ascending order
     */
    record Chunk(int slot, boolean isLast, int[] earlierEntryIds, ByteBuffer data) {
        int getEncodedSize() {
            return 2 + Integer.BYTES * (2 + earlierEntryIds.length) + data.remaining();
        }
    }

    static int encodeHead(int lastEntryId, boolean isClosed) {
        return (lastEntryId + 1) * 2 + (isClosed ? 1 : 0);
    }

    /** Returns the id of the last entry, up to this one, with a chunk of {@code slot}, or -1 if there is none. */
    int getLastEntryId(int slot) {
        return slot < heads.length ? heads[slot] / 2 - 1 : -1;
    }

    boolean isClosed(int slot) {
        return slot < heads.length && heads[slot] % 2 == 1;
    }

    /** Returns the encoded entry in a buffer that the caller must release. */
    ByteBuf encodeEntry(ByteBufAllocator allocator) {
        Chunk timestamp = new Chunk(
                TIMESTAMP_SLOT,
                true,
                new int[0],
                ByteBuffer.allocate(Long.BYTES).putLong(0, timestampMillis));
        int size = 1
                + timestamp.getEncodedSize()
                + Integer.BYTES * (1 + heads.length)
                + chunks.stream().mapToInt(Chunk::getEncodedSize).sum();
        ByteBuf output = allocator.buffer(size).writeByte(VERSION).writeInt(heads.length);
        writeInts(output, heads);
        chunks.forEach(chunk -> writeChunk(output, chunk));
        writeChunk(output, timestamp);
        return output;
    }

    private static void writeChunk(ByteBuf output, Chunk chunk) {
        output.writeInt(chunk.slot()).writeBoolean(chunk.isLast()).writeByte(chunk.earlierEntryIds().length);
        writeInts(output, chunk.earlierEntryIds());
        output.writeInt(chunk.data().remaining()).writeBytes(chunk.data().duplicate());
    }

    static Entry decodeEntry(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        byte version = input.get();
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    "the entry has format version " + version + ", but this node reads version " + VERSION);
        }
        int[] heads = readInts(input, input.getInt());
        List<Chunk> chunks = new ArrayList<>();
        long timestampMillis = NO_TIMESTAMP;
        while (input.hasRemaining()) {
            int slot = input.getInt();
            boolean isLast = input.get() != 0;
            int[] earlierEntryIds = readInts(input, input.get());
            int length = input.getInt();
            if (slot == TIMESTAMP_SLOT) {
                timestampMillis = input.getLong(input.position());
            } else {
                chunks.add(new Chunk(slot, isLast, earlierEntryIds, input.slice(input.position(), length)));
            }
            input.position(input.position() + length);
        }
        return new Entry(heads, chunks, timestampMillis);
    }

    private static void writeInts(ByteBuf output, int[] values) {
        for (int value : values) {
            output.writeInt(value);
        }
    }

    private static int[] readInts(ByteBuffer input, int count) {
        int[] values = new int[count];
        Arrays.setAll(values, index -> input.getInt());
        return values;
    }
}
