package io.ltq.server;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.QueryLogStore;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.QueryLogStore.RecoveredLog;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.engine.spi.QueryLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** One node's view of query logs that a test's nodes share in memory. */
public class InMemoryLogStore implements QueryLogStore {
    /** The log of one query. Guarded by itself. */
    public static final class StoredLog {
        private final List<byte[]> records = new ArrayList<>();
        private LogWriter writer;
        private boolean fenced;
        private long appendedAtNanos;
        private Duration retention = Duration.ZERO;

        synchronized void setRetention(Duration retention) {
            this.retention = retention;
        }

        /** Lowers the reported age, as the cluster clock may. */
        synchronized void underestimateAge(Duration error) {
            appendedAtNanos += error.toNanos();
        }

        synchronized boolean testBoundaryRecords(BiPredicate<byte[], byte[]> predicate) {
            return !records.isEmpty() && predicate.test(records.get(0), records.get(records.size() - 1));
        }

        public synchronized LogWriter getWriter() {
            return writer;
        }
    }

    private final Map<String, StoredLog> logs;
    private final Member self;
    private final LongSupplier nanoClock;

    public InMemoryLogStore(Map<String, StoredLog> logs, Member self, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.logs = logs;
        this.self = self;
    }

    @Override
    public CompletableFuture<WritableLog> createLog() {
        String queryId = createQueryId();
        logs.put(queryId, new StoredLog());
        return accessLog(queryId, log -> openLog(queryId, log, 0));
    }

    @Override
    public CompletableFuture<LogWriter> findWriter(String queryId) {
        return accessLog(queryId, log -> log.writer);
    }

    @Override
    public CompletableFuture<RecoveredLog> recoverRecords(String queryId, LogWriter writer) {
        return accessLog(queryId, log -> {
            log.fenced |= log.writer.equals(writer);
            return new RecoveredLog(
                    List.copyOf(log.records),
                    Duration.ofNanos(nanoClock.getAsLong() - log.appendedAtNanos),
                    log.retention);
        });
    }

    @Override
    public CompletableFuture<WritableLog> claimLog(String queryId, LogWriter writer) {
        return accessLog(queryId, log -> {
            requireWriter(log.writer.equals(writer));
            return openLog(queryId, log, writer.generation() + 1);
        });
    }

    private WritableLog openLog(String queryId, StoredLog log, int generation) {
        LogWriter writer = new LogWriter(self.nodeId(), self.incarnation(), generation);
        log.writer = writer;
        log.fenced = false;
        QueryLog appender = new QueryLog() {
            @Override
            public CompletableFuture<Void> appendRecord(byte[] record) {
                return accessLog(queryId, unused -> {
                    requireWriter(!log.fenced && log.writer.equals(writer));
                    log.records.add(record);
                    log.appendedAtNanos = nanoClock.getAsLong();
                    return null;
                });
            }

            @Override
            public void close() {}
        };
        return new WritableLog(queryId, appender, List.copyOf(log.records));
    }

    private static void requireWriter(boolean current) {
        if (!current) {
            throw new LtqException(ErrorCode.UNAVAILABLE, "the writer was replaced");
        }
    }

    protected String createQueryId() {
        return UUID.randomUUID().toString();
    }

    protected <T> CompletableFuture<T> accessLog(String queryId, Function<StoredLog, T> action) {
        return CompletableFuture.completedFuture(logs.get(queryId)).thenApply(log -> {
            if (log == null) {
                throw new LtqException(ErrorCode.QUERY_NOT_FOUND, "no log has the id " + queryId);
            }
            synchronized (log) {
                return action.apply(log);
            }
        });
    }
}
