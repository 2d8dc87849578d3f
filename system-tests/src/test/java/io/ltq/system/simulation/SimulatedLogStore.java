package io.ltq.system.simulation;

import io.ltq.cluster.Member;
import io.ltq.server.InMemoryLogStore;
import io.ltq.system.simulation.os.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * One process's access to the query logs, which stands in for BookKeeper: a linearizable store with fencing, across the network.
 * Operations take effect in order, and an append can take effect although its writer never learns of it.
 */
final class SimulatedLogStore extends InMemoryLogStore {
    private static final Duration RETRANSMISSION_INTERVAL = Duration.ofMillis(200);

    private final SimulatedCluster cluster;
    private final Executor thread;
    private final MessageQueue requests;
    private final MessageQueue responses;

    SimulatedLogStore(SimulatedCluster cluster, Member self, Host host, Executor thread) {
        super(cluster.logsById, self, cluster.simulation::getNanos);
        this.cluster = cluster;
        this.thread = thread;
        requests = new MessageQueue(host, cluster.logHost);
        responses = new MessageQueue(cluster.logHost, host);
    }

    @Override
    protected String createQueryId() {
        return "query-" + cluster.logsById.size();
    }

    @Override
    protected <T> CompletableFuture<T> accessLog(String queryId, Function<StoredLog, T> action) {
        return CompletableFuture.completedFuture(queryId)
                .thenComposeAsync(id -> super.accessLog(id, action), requests)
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
