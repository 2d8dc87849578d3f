package io.ltq.cluster.membership;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.coordinator.CoordinatorAddress;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.engine.spi.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.BiConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one session with every coordinator and sends each operation through one that responds. A single ZooKeeper
 * client needs 4 s to give up on a paused server and sleeps up to 2 s before it reconnects, either of which outlasts
 * the lease. Membership uses no ephemeral znodes, so a broken session is simply replaced.
 *
 * <p>Confined to the membership thread.
 */
final class CoordinatorSessions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorSessions.class);
    private static final ThreadFactory CLOSING_THREADS = new DefaultThreadFactory("ltq-session-close", true);
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(100);

    /** The pause grows with each of this many attempts, which together outlast an election. */
    private static final int MAX_BACKOFF_FACTOR = 20;

    private final CoordinatorClients clients;
    private final Executor membershipThread;
    private final TimeSource time;
    private final Runnable watchListener;

    /** In order of preference. */
    private final List<Session> sessions = new ArrayList<>();

    CoordinatorSessions(
            CoordinatorClients clients, Executor membershipThread, TimeSource time, Runnable watchListener) {
        this.clients = clients;
        this.membershipThread = membershipThread;
        this.time = time;
        this.watchListener = watchListener;
        clients.getAddresses().forEach(address -> sessions.add(new Session(address)));
        Collections.shuffle(sessions);
    }

    /** Starts {@code operation}, which completes its argument. The returned future completes on the membership thread. */
    <T> CompletableFuture<T> submitOperation(BiConsumer<ZooKeeper, CompletableFuture<T>> operation) {
        sessions.forEach(Session::reconnectIfDue);
        for (int index = 0; index < sessions.size(); index++) {
            if (sessions.get(index).isResponsive()) {
                Collections.rotate(sessions, -index);
                break;
            }
        }
        for (Session session : sessions) {
            ZooKeeper client = session.findConnectedClient();
            if (client != null) {
                CompletableFuture<T> response = new CompletableFuture<>();
                operation.accept(client, response);
                return session.trackResponse(response);
            }
        }
        return CompletableFuture.failedFuture(KeeperException.create(Code.CONNECTIONLOSS));
    }

    @Override
    public void close() {
        sessions.forEach(Session::closeClient);
        sessions.clear();
    }

    private final class Session {
        private final CoordinatorAddress address;
        private @Nullable ZooKeeper client;
        private long nextAttemptNanos = time.getNanos();
        private int attemptCount;
        private int pendingCount;
        private long waitingSinceNanos;

        Session(CoordinatorAddress address) {
            this.address = address;
        }

        @Nullable
        ZooKeeper findConnectedClient() {
            return client != null && client.getState().isConnected() ? client : null;
        }

        boolean isResponsive() {
            return findConnectedClient() != null
                    && (pendingCount == 0 || time.getNanos() - waitingSinceNanos < STALL_TIMEOUT.toNanos());
        }

        <T> CompletableFuture<T> trackResponse(CompletableFuture<T> response) {
            if (pendingCount++ == 0) {
                waitingSinceNanos = time.getNanos();
            }
            return response.whenCompleteAsync(
                    (result, failure) -> {
                        pendingCount--;
                        waitingSinceNanos = time.getNanos();
                    },
                    membershipThread);
        }

        void reconnectIfDue() {
            if (client != null || time.getNanos() - nextAttemptNanos < 0) {
                return;
            }
            if (++attemptCount == MAX_BACKOFF_FACTOR) {
                LOG.warn("Coordinator {} is unreachable, has no quorum or uses other certificates", address);
            }
            nextAttemptNanos = time.getNanos()
                    + Math.min(attemptCount, MAX_BACKOFF_FACTOR) * ClusterTimes.RETRY_INTERVAL.toNanos();
            try {
                client = createClient();
            } catch (IOException e) {
                LOG.warn("Cannot create a client for coordinator {}", address, e);
            }
        }

        private ZooKeeper createClient() throws IOException {
            CompletableFuture<Void> broken = new CompletableFuture<>();
            broken.thenRunAsync(this::closeClient, membershipThread);
            ZooKeeper created = clients.createSession(address, event -> {
                if (event.getType() != EventType.None) {
                    membershipThread.execute(watchListener);
                } else if (event.getState() == KeeperState.SyncConnected) {
                    membershipThread.execute(() -> attemptCount = 0);
                } else {
                    broken.complete(null);
                }
            });
            // The client reports a failed first connection attempt only by failing its pending operations.
            created.exists(
                    "/",
                    false,
                    (code, path, context, stat) -> {
                        if (code != Code.OK.intValue()) {
                            broken.complete(null);
                        }
                    },
                    null);
            return created;
        }

        /** Closing blocks until the server answers or times out, so it gets its own thread. */
        void closeClient() {
            ZooKeeper closing = client;
            client = null;
            if (closing == null) {
                return;
            }
            CLOSING_THREADS
                    .newThread(() -> {
                        try {
                            closing.close();
                        } catch (InterruptedException e) {
                            Thread.currentThread().interrupt();
                        }
                    })
                    .start();
        }
    }
}
