package io.ltq.cluster.log.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Turns the pending records of a ledger's logs into consecutive entries. Logs take turns chunk by chunk, so that a large
 * record does not delay the others. Confined to the commit thread.
 */
final class EntryPacker {
    /** Chunks share an entry up to this size, which bounds the bytes of other logs that a reader fetches per chunk. */
    static final int MAX_SHARED_BYTES = 64 * 1024;

    /** Holds the manifest of a typical homepage, and is below the smallest size that G1 treats as humongous. */
    static final int MAX_CHUNK_BYTES = 500 * 1024;
    /** The pointers per chunk, and so the entries that a reader can fetch without waiting for one of them. */
    static final int MAX_POINTER_COUNT = 32;

    /** An entry, with the futures to complete once it and all earlier entries are durable. */
    record PackedEntry(int entryId, Entry entry, List<CompletableFuture<Void>> completions) {}

    private record PendingRecord(ByteBuffer remainder, CompletableFuture<Void> completion) {}

    private static final class Slot {
        final int index;
        final Queue<PendingRecord> records = new ArrayDeque<>();
        final IntArrayList entryIds = new IntArrayList();
        int lastEntryId = -1;
        boolean isClosing;

        Slot(int index) {
            this.index = index;
        }

        int getNextChunkBytes() {
            return Math.min(MAX_CHUNK_BYTES, records.element().remainder().remaining());
        }
    }

    private final List<Slot> slots = new ArrayList<>();
    private final Queue<Slot> pendingSlots = new ArrayDeque<>();
    private int nextEntryId;
    private boolean isDirectoryChanged;

    void addRecord(int slotIndex, byte[] record, CompletableFuture<Void> completion) {
        Slot slot = getSlot(slotIndex);
        if (slot.records.isEmpty()) {
            pendingSlots.add(slot);
        }
        slot.records.add(new PendingRecord(ByteBuffer.wrap(record), completion));
    }

    /** Marks the log as closed in the directory, from the entry that holds its last chunk. */
    void closeSlot(int slotIndex) {
        getSlot(slotIndex).isClosing = true;
        isDirectoryChanged = true;
    }

    /** Makes {@link #hasChanges} true until the next entry. */
    void requestEntry() {
        isDirectoryChanged = true;
    }

    boolean hasChanges() {
        return isDirectoryChanged || !pendingSlots.isEmpty();
    }

    /** Returns the next entry, which has no chunks if no record is pending. */
    PackedEntry packEntry(long timestampMillis) {
        int entryId = nextEntryId++;
        List<Entry.Chunk> chunks = new ArrayList<>();
        List<CompletableFuture<Void>> completions = new ArrayList<>();
        int byteCount = 0;
        while (!pendingSlots.isEmpty()
                && (chunks.isEmpty() || byteCount + pendingSlots.element().getNextChunkBytes() <= MAX_SHARED_BYTES)) {
            Slot slot = pendingSlots.remove();
            Entry.Chunk chunk = takeChunk(slot, entryId);
            chunks.add(chunk);
            byteCount += chunk.getEncodedSize();
            if (chunk.isLast()) {
                completions.add(slot.records.remove().completion());
            }
            if (!slot.records.isEmpty()) {
                pendingSlots.add(slot);
            }
        }
        isDirectoryChanged = false;
        int[] heads = slots.stream()
                .mapToInt(slot -> Entry.encodeHead(slot.lastEntryId, slot.isClosing && slot.records.isEmpty()))
                .toArray();
        return new PackedEntry(entryId, new Entry(heads, chunks, timestampMillis), completions);
    }

    void failRecords(Throwable cause) {
        for (Slot slot : pendingSlots) {
            slot.records.forEach(record -> record.completion().completeExceptionally(cause));
            slot.records.clear();
        }
        pendingSlots.clear();
    }

    private static Entry.Chunk takeChunk(Slot slot, int entryId) {
        ByteBuffer remainder = slot.records.element().remainder();
        ByteBuffer data = remainder.slice(remainder.position(), slot.getNextChunkBytes());
        remainder.position(remainder.position() + data.remaining());
        // Only the first chunk of a log in an entry has pointers.
        int[] pointers = {};
        if (slot.lastEntryId != entryId) {
            pointers = slot.entryIds.toIntArray();
            if (pointers.length == MAX_POINTER_COUNT) {
                slot.entryIds.removeInt(0);
            }
            slot.entryIds.add(entryId);
            slot.lastEntryId = entryId;
        }
        return new Entry.Chunk(slot.index, !remainder.hasRemaining(), pointers, data);
    }

    private Slot getSlot(int index) {
        while (slots.size() <= index) {
            slots.add(new Slot(slots.size()));
        }
        return slots.get(index);
    }
}
