package io.ltq.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.ClusterStore.StoredHeartbeat;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.ProtocolRange;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** An in-memory store whose requests and responses are delayed, reordered and, for a disconnected client, lost. */
public final class SimulatedCoordinator {
    static final ProtocolRange PEER_PROTOCOLS = new ProtocolRange(4, 5);

    private final Simulation simulation;
    private final Map<Integer, StoredHeartbeat> heartbeats = new HashMap<>();
    private final Map<String, JoinRequest> joinRequests = new TreeMap<>();
    private ClusterView view;
    private int maxDelayMillis = 3;
    private long heartbeatReadCount;
    private long writeCount;
    private int maxViewByteCount;

    public SimulatedCoordinator(Simulation simulation, FetchPolicy policy) {
        this.simulation = simulation;
        this.view = ClusterView.createEmpty("cluster", policy);
    }

    public ClusterView getView() {
        return view;
    }

    long getHeartbeatReadCount() {
        return heartbeatReadCount;
    }

    long getWriteCount() {
        return writeCount;
    }

    /** Returns the size of the largest view that was stored. */
    int getMaxViewByteCount() {
        return maxViewByteCount;
    }

    void setMaxDelayMillis(int millis) {
        maxDelayMillis = millis;
    }

    void eraseData() {
        view = ClusterView.createEmpty(
                "cluster-" + simulation.getNanos(), view.policy().policy());
        heartbeats.clear();
        joinRequests.clear();
    }

    ClusterStore createClient(Executor clientThread, Supplier<Duration> requestDelay, BooleanSupplier connected) {
        return new Client(
                request -> transmitMessage(connected, requestDelay.get(), request),
                response -> transmitMessage(connected, Duration.ZERO, () -> clientThread.execute(response)));
    }

    /** Creates a node's membership with default settings. The two paths carry its messages, and may lose them. */
    public ZooKeeperMembership createMembership(
            Member self,
            TimeSource time,
            ScheduledExecutorService thread,
            Executor requestPath,
            Executor responsePath) {
        return new ZooKeeperMembership(
                new JoinPlanner(self, view.policy().policy(), MembershipConfig.DEFAULT, PEER_PROTOCOLS),
                time,
                thread,
                membership ->
                        new Client(requestPath, response -> responsePath.execute(() -> thread.execute(response))));
    }

    private void transmitMessage(BooleanSupplier connected, Duration minDelay, Runnable delivery) {
        if (connected.getAsBoolean()) {
            simulation.schedule(minDelay.plus(simulation.drawDuration(maxDelayMillis)), delivery);
        }
    }

    private boolean isCurrent(ClusterView expected) {
        return expected.clusterId().equals(view.clusterId()) && expected.version() == view.version();
    }

    /** A view that ZooKeeper would refuse, or that its format does not preserve, fails the test at once. */
    private void storeView(ClusterView next) {
        try {
            byte[] data = ZnodeCodec.encodeStorableView(next);
            maxViewByteCount = Math.max(maxViewByteCount, data.length);
            view = ZnodeCodec.decodeView(data, List.of());
        } catch (IOException e) {
            throw new AssertionError("seed " + simulation.getSeed(), e);
        }
        assertThat(view).isEqualTo(next);
    }

    private boolean storeHeartbeat(int id, Heartbeat heartbeat) {
        return heartbeats.computeIfPresent(id, (key, stored) -> new StoredHeartbeat(stored.version() + 1, heartbeat))
                != null;
    }

    private final class Client implements ClusterStore {
        private final Executor requestPath;
        private final Executor responsePath;

        Client(Executor requestPath, Executor responsePath) {
            this.requestPath = requestPath;
            this.responsePath = responsePath;
        }

        @Override
        public CompletableFuture<ClusterView> readView() {
            return submitOperation(() -> view);
        }

        @Override
        public CompletableFuture<Map<Integer, StoredHeartbeat>> readHeartbeats(
                ClusterView expected, List<Integer> ids) {
            heartbeatReadCount += ids.size();
            return submitOperation(() -> ids.stream()
                    .filter(id -> expected.clusterId().equals(view.clusterId()) && heartbeats.containsKey(id))
                    .collect(Collectors.toMap(id -> id, heartbeats::get)));
        }

        @Override
        public CompletableFuture<Boolean> writeHeartbeat(ClusterView expected, int id, Heartbeat heartbeat) {
            writeCount++;
            return submitOperation(() -> isCurrent(expected) && storeHeartbeat(id, heartbeat));
        }

        @Override
        public CompletableFuture<Boolean> writeUnleasedHeartbeat(ClusterView expected, int id, Heartbeat heartbeat) {
            writeCount++;
            return submitOperation(
                    () -> expected.clusterId().equals(view.clusterId()) && storeHeartbeat(id, heartbeat));
        }

        @Override
        public CompletableFuture<Boolean> replaceView(
                ClusterView expected, ClusterView next, Map<Integer, Integer> expectedHeartbeatVersions) {
            writeCount++;
            return submitOperation(() -> {
                if (!isCurrent(expected)
                        || expectedHeartbeatVersions.entrySet().stream()
                                .anyMatch(
                                        entry -> heartbeats.get(entry.getKey()).version() != entry.getValue())) {
                    return false;
                }
                storeView(next);
                heartbeats.keySet().retainAll(Set.copyOf(next.listRegistrationIds()));
                next.listRegistrationIds()
                        .forEach(id -> heartbeats.putIfAbsent(id, new StoredHeartbeat(0, Heartbeat.INITIAL)));
                return true;
            });
        }

        @Override
        public CompletableFuture<Boolean> checkView(ClusterView expected) {
            writeCount++;
            return submitOperation(() -> isCurrent(expected));
        }

        @Override
        public void addJoinRequest(ClusterView expected, JoinRequest request) {
            writeCount++;
            submitOperation(() -> getJoinRequests(expected).putIfAbsent(request.formatName(), request));
        }

        @Override
        public CompletableFuture<List<JoinRequest>> readJoinRequests(ClusterView expected) {
            return submitOperation(() -> List.copyOf(getJoinRequests(expected).values()));
        }

        @Override
        public void deleteJoinRequest(ClusterView expected, JoinRequest request) {
            writeCount++;
            submitOperation(() -> getJoinRequests(expected).remove(request.formatName()));
        }

        private Map<String, JoinRequest> getJoinRequests(ClusterView expected) {
            return expected.clusterId().equals(view.clusterId()) ? joinRequests : new HashMap<>();
        }

        private <T> CompletableFuture<T> submitOperation(Supplier<T> operation) {
            CompletableFuture<T> response = new CompletableFuture<>();
            requestPath.execute(() -> {
                T result = operation.get();
                responsePath.execute(() -> response.complete(result));
            });
            return response;
        }
    }
}
