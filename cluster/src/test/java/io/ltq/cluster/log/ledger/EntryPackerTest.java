package io.ltq.cluster.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntryPackerTest {
    private static final int SLOT_COUNT = 3;

    private final EntryPacker packer = new EntryPacker();
    private final List<Entry> ledger = new ArrayList<>();
    private final List<List<byte[]>> appendedRecords =
            Stream.<List<byte[]>>generate(ArrayList::new).limit(SLOT_COUNT).toList();
    private final int[] acknowledgedCounts = new int[SLOT_COUNT];
    private final Random random = new Random(1);
    private int readEntryCount;
    private int roundTripCount;

    @Test
    void findsExactlyTheAcknowledgedRecordsAfterCrashAtEveryEntry() {
        int[] sizes = {
            0,
            1,
            500,
            500,
            500,
            9000,
            9000,
            EntryPacker.MAX_SHARED_BYTES,
            EntryPacker.MAX_CHUNK_BYTES,
            EntryPacker.MAX_CHUNK_BYTES + 1
        };
        while (ledger.size() < 80 || packer.hasChanges()) {
            for (int count = ledger.size() < 80 ? random.nextInt(4) : 0; count > 0; count--) {
                appendRecord(random.nextInt(SLOT_COUNT), sizes[random.nextInt(sizes.length)]);
            }
            writeEntry();
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                List<byte[]> expected = appendedRecords.get(slot).subList(0, acknowledgedCounts[slot]);
                assertThat(createScanner(slot).scanRecords().toArray()).isEqualTo(expected.toArray());
            }
        }
        assertThat(acknowledgedCounts)
                .containsExactly(appendedRecords.stream().mapToInt(List::size).toArray());
    }

    @Test
    void readsOnlyEntriesOfRequestedLog() {
        for (int index = 0; index < 1000; index++) {
            appendRecord(index % 20 == 0 ? 0 : 1, 10);
            writeEntry();
        }

        assertThat(createScanner(0).scanRecords()).hasSize(50);
        assertThat(readEntryCount).isEqualTo(51);
        assertThat(roundTripCount).isEqualTo(4);
    }

    @Test
    void interleavesSmallRecordWithChunksOfLargeRecord() {
        appendRecord(0, 10 * EntryPacker.MAX_CHUNK_BYTES);
        appendRecord(1, 10);
        writeEntry();
        writeEntry();

        assertThat(acknowledgedCounts).startsWith(0, 1);
    }

    @Test
    void marksLogClosedOnlyWithItsLastChunk() {
        appendRecord(0, 2 * EntryPacker.MAX_CHUNK_BYTES);
        packer.closeSlot(0);

        writeEntry();
        assertThat(createScanner(0).isClosed()).isFalse();
        writeEntry();
        assertThat(createScanner(0).isClosed()).isTrue();
    }

    @Test
    void rejectsUnknownFormatVersion() {
        assertThatThrownBy(() -> Entry.decodeEntry(new byte[] {2, 0, 0, 0, 0}))
                .hasMessageContaining("format version 2");
    }

    private void appendRecord(int slot, int size) {
        byte[] record = new byte[size];
        random.nextBytes(record);
        appendedRecords.get(slot).add(record);
        CompletableFuture<Void> completion = new CompletableFuture<>();
        completion.thenRun(() -> acknowledgedCounts[slot]++);
        packer.addRecord(slot, record, completion);
    }

    private void writeEntry() {
        EntryPacker.PackedEntry packed = packer.packEntry(0);
        ByteBuf buffer = packed.entry().encodeEntry(ByteBufAllocator.DEFAULT);
        ledger.add(Entry.decodeEntry(ByteBufUtil.getBytes(buffer)));
        buffer.release();
        packed.completions().forEach(completion -> completion.complete(null));
    }

    private SlotScanner createScanner(int slot) {
        return new SlotScanner(this::readEntries, ledger.size() - 1, slot);
    }

    private List<Entry> readEntries(int[] entryIds) {
        roundTripCount++;
        readEntryCount += entryIds.length;
        return IntStream.of(entryIds).mapToObj(ledger::get).toList();
    }
}
