package io.ltq.cluster.log.bookie;

import java.io.File;
import java.nio.file.Path;

/** The free space of the bookie's file system. Limits are in bytes, because 4% of a large disk is ample. */
public enum DiskSpace {
    SUFFICIENT,
    /** Enough for the running queries to end, but not for new ledgers. */
    LOW,
    /** Too little to start a bookie. */
    EXHAUSTED;

    /** About 25 s of a bookie's writes at peak load. */
    private static final long RESERVE_BYTES = 1L << 30;

    public static DiskSpace measureSpace(Path directory) {
        File file = directory.toFile();
        return classifySpace(file.getUsableSpace(), file.getTotalSpace());
    }

    static DiskSpace classifySpace(long usableBytes, long totalBytes) {
        long reserveBytes = Math.min(RESERVE_BYTES, totalBytes / 5);
        if (usableBytes >= reserveBytes) {
            return SUFFICIENT;
        }
        return usableBytes >= reserveBytes / 8 ? LOW : EXHAUSTED;
    }
}
