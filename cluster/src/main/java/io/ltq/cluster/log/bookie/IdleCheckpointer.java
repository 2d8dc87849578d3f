package io.ltq.cluster.log.bookie;

import com.google.common.util.concurrent.Futures;
import io.ltq.cluster.ClusterTimes;
import io.ltq.engine.spi.TimeSource;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.EntryLogRotation;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.apache.bookkeeper.bookie.SortedLedgerStorage;

/**
 * Takes the checkpoints of a bookie that receives few entries. BookKeeper replaces its journal file and its entry log
 * only when they are full, so the private rows in them would outlive their ledgers for any length of time.
 *
 * <p>Invariant: after a checkpoint, the earlier entries exist only in closed entry logs, which are deleted with their
 * ledgers. See journal/retention.md. One thread at a time calls an instance.
 */
final class IdleCheckpointer {

    // Version 6 of BookKeeper's journal format. A padding record is this tag, a length, and that many bytes.
    private static final int JOURNAL_HEADER_BYTES = 512;
    private static final int PADDING_TAG = -0x100;
    private static final int PADDING_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int PADDING_START = JOURNAL_HEADER_BYTES + PADDING_HEADER_BYTES;

    private static final byte[] ZEROS = new byte[64 * 1024];

    private final SortedLedgerStorage storage;
    private final Journal journal;
    private final Path markFile;
    private final TimeSource clock;
    private long lastCheckNanos;
    private long lastJournalId;
    private LogMark erasedMark = new LogMark();

    IdleCheckpointer(BookieImpl bookie, TimeSource clock) {
        this.clock = clock;
        storage = (SortedLedgerStorage) bookie.getLedgerStorage();
        journal = bookie.getJournals().get(0);
        markFile =
                bookie.getLedgerDirsManager().getAllLedgerDirs().get(0).toPath().resolve("lastMark");
        lastCheckNanos = clock.getNanos();
    }

    /** Takes a checkpoint if one journal file has been current for a whole interval. */
    void checkpointIfDue() throws IOException {
        if (clock.getNanos() - lastCheckNanos < ClusterTimes.LOG_SEGMENT_DURATION.toNanos()) {
            return;
        }
        lastCheckNanos = clock.getNanos();
        long journalId = journal.getLastLogMark().getCurMark().getLogFileId();
        if (journalId == lastJournalId) {
            takeCheckpoint();
            eraseJournal(readStoredMark());
        }
        lastJournalId = journalId;
    }

    private void takeCheckpoint() throws IOException {
        Checkpoint checkpoint = journal.newCheckpoint();
        Futures.getChecked(EntryLogRotation.rotateEntryLog(storage), IOException.class);
        // Syncs the closed entry logs and the index, and leaves newer entries in memory.
        storage.checkpoint(Checkpoint.MIN);
        journal.checkpointComplete(checkpoint, /* compact= */ true);
        storage.forceGC(/* forceMajor= */ false, /* forceMinor= */ false);
    }

    /** Returns where a replay would start. That is the beginning if BookKeeper's last write of the file is incomplete. */
    private LogMark readStoredMark() throws IOException {
        LogMark mark = new LogMark();
        byte[] bytes = Files.readAllBytes(markFile);
        if (bytes.length == 2 * Long.BYTES) {
            mark.readLogMark(ByteBuffer.wrap(bytes));
        }
        return mark;
    }

    /**
     * Replaces the records before {@code mark} with one padding record of zeros. Zeros alone would end a replay from the
     * beginning of the file, which follows a crash while the mark was being rewritten.
     */
    private void eraseJournal(LogMark mark) throws IOException {
        long end = mark.getLogFileOffset();
        long start = mark.getLogFileId() == erasedMark.getLogFileId() ? erasedMark.getLogFileOffset() : PADDING_START;
        if (start >= end) {
            return;
        }
        File path = new File(journal.getJournalDirectory(), Long.toHexString(mark.getLogFileId()) + ".txn");
        try (FileChannel file = FileChannel.open(path.toPath(), StandardOpenOption.WRITE)) {
            OutputStream output = Channels.newOutputStream(file.position(JOURNAL_HEADER_BYTES));
            output.write(ByteBuffer.allocate(PADDING_HEADER_BYTES)
                    .putInt(PADDING_TAG)
                    .putInt(Math.toIntExact(end - PADDING_START))
                    .array());
            file.force(false);
            file.position(start);
            while (file.position() < end) {
                output.write(ZEROS, 0, (int) Math.min(ZEROS.length, end - file.position()));
            }
            file.force(false);
        }
        erasedMark = mark;
    }
}
