package io.ltq.server.warmup;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.QueryLogStore;
import io.ltq.engine.spi.QueryLog;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Confirms records without storing them. The id of a query starts with that of its node. Thread-safe. */
public record DiscardingLogStore(Member self) implements QueryLogStore {
    private static final class DiscardingLog implements QueryLog {
        @Override
        public CompletableFuture<Void> appendRecord(byte[] record) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void close() {}
    }

    @Override
    public CompletableFuture<WritableLog> createLog() {
        return CompletableFuture.completedFuture(
                new WritableLog(self.nodeId() + "_" + UUID.randomUUID(), new DiscardingLog(), List.of()));
    }

    @Override
    public CompletableFuture<LogWriter> findWriter(String queryId) {
        return CompletableFuture.completedFuture(
                new LogWriter(queryId.substring(0, queryId.indexOf('_')), self.incarnation(), 0));
    }

    @Override
    public CompletableFuture<RecoveredLog> recoverRecords(String queryId, LogWriter writer) {
        return rejectRead();
    }

    @Override
    public CompletableFuture<WritableLog> claimLog(String queryId, LogWriter writer) {
        return rejectRead();
    }

    private static <T> CompletableFuture<T> rejectRead() {
        return CompletableFuture.failedFuture(new LtqException(ErrorCode.QUERY_NOT_FOUND, "the warm-up stores no log"));
    }
}
