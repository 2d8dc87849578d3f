package io.ltq.cluster.log;

import io.ltq.engine.spi.QueryLog;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;

/**
 * The logs of all queries in the cluster. Records are opaque here. Thread-safe; no method blocks.
 *
 * <p>A future fails with an {@code LtqException}: {@code query_not_found} for an id that is malformed, unknown or past
 * retention, and {@code unavailable} where a retry may succeed.
 */
public interface QueryLogStore {
    /** A log that this process may write, with the records of its earlier executors. */
    record WritableLog(String queryId, QueryLog log, List<byte[]> earlierRecords) {}

    /**
     * A log to which nothing can be appended.
     *
     * @param age a lower bound of the time since the last record was written, without the outages in which
     *     the log could not be read. No wall clock affects it.
     * @param retention the longest retention of the nodes that have written the log; zero if it is unknown
     */
    record RecoveredLog(List<byte[]> records, Duration age, Duration retention) {}

    /** The process that last had the right to write a log; {@code generation} counts the claims so far. */
    record LogWriter(String nodeId, long incarnation, int generation) {
        public boolean isProcess(String processNodeId, long processIncarnation) {
            return nodeId.equals(processNodeId) && incarnation == processIncarnation;
        }
    }

    /** Creates the empty log of a new query, whose URL-safe id contains 128 random bits. */
    CompletableFuture<WritableLog> createLog();

    CompletableFuture<LogWriter> findWriter(String queryId);

    /** Returns {@code queryIds} without those that are known to have no log. Its cost does not grow with their number. */
    default CompletableFuture<Set<String>> selectStoredIds(Set<String> queryIds) {
        return CompletableFuture.completedFuture(queryIds);
    }

    /**
     * Stops {@code writer} from appending and reads all the records up to then. Unless the writer has closed this log,
     * that fences its ledger and so stops the other queries in it. It is therefore for a writer that has left the
     * cluster or has given up this query.
     */
    CompletableFuture<RecoveredLog> recoverRecords(String queryId, LogWriter writer);

    /**
     * Recovers the records, and passes the size of each part that it has read to {@code sizeListener}. An exception of the
     * listener fails the read.
     */
    default CompletableFuture<RecoveredLog> recoverRecords(
            String queryId, LogWriter writer, LongConsumer sizeListener) {
        return recoverRecords(queryId, writer).thenApply(log -> {
            log.records().forEach(record -> sizeListener.accept(record.length));
            return log;
        });
    }

    /**
     * Restarts the period for which a log is kept, if {@code isNeeded} accepts its first and last record. That neither
     * stops the writer nor changes {@link RecoveredLog#age}. A log that is unreadable until a full or failed disk works
     * again is kept without the test, and does not age while the calls continue.
     */
    default CompletableFuture<Void> renewRetention(String queryId, BiPredicate<byte[], byte[]> isNeeded) {
        return CompletableFuture.completedFuture(null);
    }

    /** Recovers the records and makes this process the writer; {@code unavailable} if {@code writer} was replaced. */
    CompletableFuture<WritableLog> claimLog(String queryId, LogWriter writer);
}
