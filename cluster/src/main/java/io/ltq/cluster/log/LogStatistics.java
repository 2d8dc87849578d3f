package io.ltq.cluster.log;

/** The totals of one node's query log since the node started. */
public record LogStatistics(
        long appendedRecordCount,
        long appendedByteCount,
        long entryCount,
        long failedLedgerCount,
        long claimCount,
        long deletedLedgerCount,
        long restoredLedgerCount) {}
