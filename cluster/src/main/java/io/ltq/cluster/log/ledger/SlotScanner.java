package io.ltq.cluster.log.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Collects the records of one log from the entries that contain its chunks, and reads no others. Methods block. */
final class SlotScanner {
    private final Function<int[], Iterable<Entry>> entryReader;
    private final int slot;
    private final Entry lastEntry;

    /**
     * Reads the directory in the entry {@code lastEntryId}, which is -1 for an empty ledger.
     *
     * @param entryReader returns the entries with the given ids, in their order
     */
    SlotScanner(Function<int[], Iterable<Entry>> entryReader, int lastEntryId, int slot) {
        this.entryReader = entryReader;
        this.slot = slot;
        lastEntry = readEntry(lastEntryId);
    }

    /** Returns whether the writer has closed the log, in which case {@link #scanRecords} finds all its records. */
    boolean isClosed() {
        return lastEntry.isClosed(slot);
    }

    /** Passes the records to {@code action} in order. It reads some entries twice, and so never holds the whole log. */
    void forEachRecord(Consumer<byte[]> action) {
        Deque<int[]> batches = new ArrayDeque<>();
        int[] entryIds = IntStream.of(lastEntry.getLastEntryId(slot))
                .filter(id -> id >= 0)
                .toArray();
        while (entryIds.length > 0) {
            batches.addFirst(entryIds);
            entryIds = selectChunks(readEntry(entryIds[0])).get(0).earlierEntryIds();
        }
        List<Entry.Chunk> recordChunks = new ArrayList<>();
        for (int[] batch : batches) {
            for (Entry entry : entryReader.apply(batch)) {
                for (Entry.Chunk chunk : selectChunks(entry)) {
                    recordChunks.add(chunk);
                    if (chunk.isLast()) {
                        action.accept(joinChunks(recordChunks));
                        recordChunks.clear();
                    }
                }
            }
        }
    }

    private List<Entry.Chunk> selectChunks(Entry entry) {
        return entry.chunks().stream().filter(chunk -> chunk.slot() == slot).toList();
    }

    /** {@code sizeListener} receives the size of each chunk before it is kept. */
    LogContent scanLog(LongConsumer sizeListener) {
        int entryId = lastEntry.getLastEntryId(slot);
        return new LogContent(scanRecords(sizeListener), readEntry(entryId).timestampMillis());
    }

    private Entry readEntry(int entryId) {
        return entryId < 0
                ? new Entry(new int[0], List.of(), Entry.NO_TIMESTAMP)
                : entryReader.apply(new int[] {entryId}).iterator().next();
    }

    List<byte[]> scanRecords() {
        return scanRecords(byteCount -> {});
    }

    private List<byte[]> scanRecords(LongConsumer sizeListener) {
        List<Entry.Chunk> chunks = new ArrayList<>();
        int[] entryIds = IntStream.of(lastEntry.getLastEntryId(slot))
                .filter(id -> id >= 0)
                .toArray();
        while (entryIds.length > 0) {
            chunks.addAll(0, readChunks(entryIds, sizeListener));
            entryIds = chunks.get(0).earlierEntryIds();
        }
        List<byte[]> records = new ArrayList<>();
        int firstIndex = 0;
        for (int index = 0; index < chunks.size(); index++) {
            if (chunks.get(index).isLast()) {
                records.add(joinChunks(chunks.subList(firstIndex, index + 1)));
                firstIndex = index + 1;
            }
        }
        return records;
    }

    /** Copies the chunks, because a slice would keep the other logs' parts of its entry in memory. */
    private List<Entry.Chunk> readChunks(int[] entryIds, LongConsumer sizeListener) {
        List<Entry.Chunk> chunks = new ArrayList<>();
        for (Entry entry : entryReader.apply(entryIds)) {
            for (Entry.Chunk chunk : entry.chunks()) {
                if (chunk.slot() == slot) {
                    sizeListener.accept(chunk.data().remaining());
                    chunks.add(new Entry.Chunk(
                            slot,
                            chunk.isLast(),
                            chunk.earlierEntryIds(),
                            ByteBuffer.wrap(joinChunks(List.of(chunk)))));
                }
            }
        }
        return chunks;
    }

    private static byte[] joinChunks(List<Entry.Chunk> chunks) {
        ByteBuffer record = ByteBuffer.allocate(
                chunks.stream().mapToInt(chunk -> chunk.data().remaining()).sum());
        chunks.forEach(chunk -> record.put(chunk.data().duplicate()));
        return record.array();
    }
}
