package io.ltq.system.simulation;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.QueryLogStore;
import io.ltq.engine.spi.QueryLog;
import io.ltq.system.simulation.os.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * One process's access to the query logs, which stands in for BookKeeper: a linearizable store with fencing, across the network.
 * Operations take effect in order, and an append can take effect although its writer never learns of it.
 */
final class SimulatedLogStore implements QueryLogStore {
    private static final Duration RETRANSMISSION_INTERVAL = Duration.ofMillis(200);

    static final class StoredLog {
        private final List<byte[]> records = new ArrayList<>();
        private LogWriter writer;
        private boolean fenced;
        private long lastAppendNanos;

        private StoredLog(LogWriter writer) {
            this.writer = writer;
        }

        int getClaimCount() {
            return writer.generation();
        }
    }

    private final ClusterSimulation cluster;
    private final Member self;
    private final Executor thread;
    private final MessageQueue requests;
    private final MessageQueue responses;

    SimulatedLogStore(ClusterSimulation cluster, Member self, Host host, Executor thread) {
        this.cluster = cluster;
        this.self = self;
        this.thread = thread;
        requests = new MessageQueue(host, cluster.logHost);
        responses = new MessageQueue(cluster.logHost, host);
    }

    @Override
    public CompletableFuture<WritableLog> createLog() {
        String queryId = "query-" + cluster.logsById.size();
        cluster.logsById.put(queryId, new StoredLog(new LogWriter(self.nodeId(), self.incarnation(), 0)));
        return accessLog(queryId, log -> openLog(queryId, log));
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
                    List.copyOf(log.records), Duration.ofNanos(cluster.simulation.getNanos() - log.lastAppendNanos));
        });
    }

    @Override
    public CompletableFuture<WritableLog> claimLog(String queryId, LogWriter writer) {
        return accessLog(queryId, log -> {
            requireWriter(log.writer.equals(writer));
            log.writer = new LogWriter(self.nodeId(), self.incarnation(), writer.generation() + 1);
            log.fenced = false;
            return openLog(queryId, log);
        });
    }

    private WritableLog openLog(String queryId, StoredLog opened) {
        LogWriter writer = opened.writer;
        QueryLog appender = new QueryLog() {
            @Override
            public CompletableFuture<Void> appendRecord(byte[] record) {
                return accessLog(queryId, log -> {
                            requireWriter(!log.fenced && log.writer.equals(writer));
                            log.lastAppendNanos = cluster.simulation.getNanos();
                            return log.records.add(record);
                        })
                        .thenRun(() -> {});
            }

            @Override
            public void close() {}
        };
        return new WritableLog(queryId, appender, List.copyOf(opened.records));
    }

    private static void requireWriter(boolean isCurrent) {
        if (!isCurrent) {
            throw new LtqException(ErrorCode.UNAVAILABLE, "the writer was replaced");
        }
    }

    private <T> CompletableFuture<T> accessLog(String queryId, Function<StoredLog, T> operation) {
        return CompletableFuture.supplyAsync(() -> operation.apply(cluster.logsById.get(queryId)), requests)
                .whenCompleteAsync((result, failure) -> {}, task -> responses.execute(() -> thread.execute(task)));
    }

    /** Delivers each message once and in order, however long the path is broken. */
    private final class MessageQueue implements Executor {
        private final Host source;
        private final Host target;
        private final Deque<Runnable> unsent = new ArrayDeque<>();

        MessageQueue(Host source, Host target) {
            this.source = source;
            this.target = target;
        }

        @Override
        public void execute(Runnable message) {
            unsent.add(message);
            if (unsent.size() == 1) {
                sendMessages();
            }
        }

        private void sendMessages() {
            while (!unsent.isEmpty() && cluster.network.sendPacket(source, target, unsent.element())) {
                unsent.remove();
            }
            if (!unsent.isEmpty()) {
                cluster.simulation.schedule(RETRANSMISSION_INTERVAL, this::sendMessages);
            }
        }
    }
}
