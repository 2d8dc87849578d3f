package org.apache.bookkeeper.bookie;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.NullMarked;

/** Compacts chosen entry logs. BookKeeper chooses only by their share of live bytes, and the method is not public. */
@NullMarked
public final class EntryLogCompaction {
    private EntryLogCompaction() {}

    /**
     * Rewrites the selected entry logs that contain entries of deleted ledgers, and deletes their files.
     *
     * @param selector takes the ids of all closed entry logs
     */
    public static void compactEntryLogs(SortedLedgerStorage storage, UnaryOperator<Set<Long>> selector) {
        GarbageCollectorThread collector = ((InterleavedLedgerStorage) storage.getUnderlyingLedgerStorage()).gcThread;
        Map<Long, EntryLogMetadata> entryLogs = new HashMap<>();
        try {
            collector.getEntryLogMetaMap().forEach(entryLogs::put);
        } catch (BookieException.EntryLogMetadataMapException e) {
            throw new IllegalStateException("The metadata of the entry logs cannot be read", e);
        }
        Set<Long> selectedIds = selector.apply(entryLogs.keySet());
        entryLogs.forEach((entryLogId, entryLog) -> {
            if (selectedIds.contains(entryLogId) && entryLog.getRemainingSize() < entryLog.getTotalSize()) {
                collector.compactEntryLog(entryLog);
            }
        });
    }
}
