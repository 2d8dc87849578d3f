package org.apache.bookkeeper.bookie;

import java.util.concurrent.Future;
import org.jspecify.annotations.NullMarked;

/** Rotates an entry log on demand. BookKeeper does so only by size, and the methods for it are package-private. */
@NullMarked
public final class EntryLogRotation {
    private EntryLogRotation() {}

    /**
     * Moves all entries so far into closed entry logs, which the garbage collector deletes with their ledgers. Runs on
     * the thread that rotates by size, because two rotations must not overlap.
     */
    public static Future<?> rotateEntryLog(SortedLedgerStorage storage) {
        return storage.getScheduler().submit(() -> {
            storage.flush();
            EntryLogManagerBase manager =
                    (EntryLogManagerBase) storage.getEntryLogger().getEntryLogManager();
            BufferedChannel current = manager.getCurrentLogForLedger(DefaultEntryLogger.UNASSIGNED_LEDGERID);
            if (current != null && current.position() > DefaultEntryLogger.LOGFILE_HEADER_SIZE) {
                manager.createNewLog(DefaultEntryLogger.UNASSIGNED_LEDGERID);
            }
            return storage;
        });
    }
}
