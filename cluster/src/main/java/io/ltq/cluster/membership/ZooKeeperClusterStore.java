package io.ltq.cluster.membership;

import io.ltq.api.Json;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.fetch.FetchPolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the view in one znode, and each registration's heartbeat and each join request in a znode below it. */
final class ZooKeeperClusterStore implements ClusterStore {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperClusterStore.class);
    private static final String VIEW_PATH = "/ltq-members";
    private static final int ANY_VERSION = -1;
    private static final Set<Code> REJECTIONS = Set.of(Code.BADVERSION, Code.NONODE, Code.NODEEXISTS);

    @FunctionalInterface
    private interface ZnodeDecoder<T> {
        T decodeZnode(OpResult.GetDataResult result) throws IOException;
    }

    private final CoordinatorSessions sessions;
    private final Supplier<FetchPolicy> initialPolicy;

    ZooKeeperClusterStore(CoordinatorSessions sessions, Supplier<FetchPolicy> initialPolicy) {
        this.sessions = sessions;
        this.initialPolicy = initialPolicy;
    }

    @Override
    public void close() {
        sessions.close();
    }

    /** Also sets a watch, which only makes a change known sooner than the next rejected renewal would. */
    @Override
    public CompletableFuture<ClusterView> readView() {
        CompletableFuture<ClusterView> view = sessions.submitOperation((client, response) -> client.getData(
                VIEW_PATH,
                true,
                (code, path, context, data, stat) -> {
                    if (code == Code.OK.intValue()) {
                        completeDecoding(
                                response,
                                () -> ZnodeCodec.decodeView(
                                        data, initialPolicy.get().issuers()));
                    } else {
                        failResponse(response, code);
                    }
                },
                null));
        return view.exceptionallyCompose(failure -> failure.getCause() instanceof KeeperException.NoNodeException
                ? createView().thenCompose(created -> readView())
                : CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<Map<Integer, StoredHeartbeat>> readHeartbeats(ClusterView view, List<Integer> ids) {
        return readZnodes(
                ids,
                id -> getHeartbeatPath(view, id),
                result -> new StoredHeartbeat(
                        result.getStat().getVersion(), ZnodeCodec.decodeHeartbeat(result.getData())));
    }

    @Override
    public CompletableFuture<Boolean> checkView(ClusterView view) {
        return commitTransaction(
                List.of(Op.check(VIEW_PATH, view.version()), Op.check(getClusterPath(view), ANY_VERSION)));
    }

    @Override
    public CompletableFuture<Boolean> writeHeartbeat(ClusterView view, int id, Heartbeat heartbeat) {
        return commitTransaction(List.of(Op.check(VIEW_PATH, view.version()), setHeartbeat(view, id, heartbeat)));
    }

    @Override
    public CompletableFuture<Boolean> writeUnleasedHeartbeat(ClusterView view, int id, Heartbeat heartbeat) {
        return commitTransaction(List.of(setHeartbeat(view, id, heartbeat)));
    }

    @Override
    public CompletableFuture<Boolean> replaceView(
            ClusterView expected, ClusterView next, Map<Integer, Integer> expectedHeartbeatVersions) {
        byte[] data;
        try {
            data = ZnodeCodec.encodeStorableView(next);
        } catch (IOException e) {
            LOG.error("Cannot change the members until retired layouts have expired: {}", e.getMessage());
            return CompletableFuture.failedFuture(e);
        }
        List<Op> operations = new ArrayList<>();
        operations.add(Op.check(getClusterPath(expected), ANY_VERSION));
        operations.add(Op.setData(VIEW_PATH, data, expected.version()));
        expectedHeartbeatVersions.forEach(
                (id, version) -> operations.add(Op.check(getHeartbeatPath(expected, id), version)));
        Set<Integer> expectedIds = Set.copyOf(expected.listRegistrationIds());
        Set<Integer> nextIds = Set.copyOf(next.listRegistrationIds());
        expectedIds.stream()
                .filter(id -> !nextIds.contains(id))
                .forEach(id -> operations.add(Op.delete(getHeartbeatPath(expected, id), ANY_VERSION)));
        nextIds.stream()
                .filter(id -> !expectedIds.contains(id))
                .forEach(id -> operations.add(
                        createZnode(getHeartbeatPath(next, id), ZnodeCodec.encodeHeartbeat(Heartbeat.INITIAL))));
        return commitTransaction(operations);
    }

    @Override
    public void addJoinRequest(ClusterView view, JoinRequest request) {
        commitTransaction(
                List.of(createZnode(getRequestPathPrefix(view) + request.formatName(), Json.encodeValue(request))));
    }

    @Override
    public CompletableFuture<List<JoinRequest>> readJoinRequests(ClusterView view) {
        CompletableFuture<List<String>> childNames = sessions.submitOperation((client, response) -> client.getChildren(
                VIEW_PATH,
                false,
                (code, path, context, children) -> {
                    if (code == Code.OK.intValue()) {
                        response.complete(children);
                    } else {
                        failResponse(response, code);
                    }
                },
                null));
        return childNames
                .thenCompose(names -> readZnodes(
                        names.stream()
                                .map(name -> VIEW_PATH + "/" + name)
                                .filter(path -> path.startsWith(getRequestPathPrefix(view)))
                                .toList(),
                        Function.identity(),
                        result -> Json.decodeValue(result.getData(), JoinRequest.class)))
                .thenApply(requests -> List.copyOf(requests.values()));
    }

    @Override
    public void deleteJoinRequest(ClusterView view, JoinRequest request) {
        commitTransaction(List.of(Op.delete(getRequestPathPrefix(view) + request.formatName(), ANY_VERSION)));
    }

    private CompletableFuture<Boolean> createView() {
        ClusterView view = ClusterView.createEmpty(UUID.randomUUID().toString(), initialPolicy.get());
        return commitTransaction(List.of(
                createZnode(VIEW_PATH, ZnodeCodec.encodeView(view)), createZnode(getClusterPath(view), new byte[0])));
    }

    private CompletableFuture<Boolean> commitTransaction(List<Op> operations) {
        return sessions.submitOperation((client, response) -> client.multi(
                operations,
                (code, path, context, results) -> {
                    if (code == Code.OK.intValue() || REJECTIONS.contains(Code.get(code))) {
                        response.complete(code == Code.OK.intValue());
                    } else {
                        failResponse(response, code);
                    }
                },
                null));
    }

    /** Reads the znodes of {@code keys} in one request, omitting those that do not exist. */
    private <K, T> CompletableFuture<Map<K, T>> readZnodes(
            List<K> keys, Function<K, String> pathOfKey, ZnodeDecoder<T> decoder) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        List<Op> reads = keys.stream().map(pathOfKey).map(Op::getData).toList();
        return sessions.submitOperation((client, response) -> client.multi(
                reads,
                (code, path, context, results) -> {
                    if (results == null) {
                        failResponse(response, code);
                    } else {
                        completeDecoding(response, () -> decodeZnodes(keys, results, decoder));
                    }
                },
                null));
    }

    private static <K, T> Map<K, T> decodeZnodes(List<K> keys, List<OpResult> results, ZnodeDecoder<T> decoder)
            throws IOException {
        Map<K, T> values = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            if (results.get(index) instanceof OpResult.GetDataResult result) {
                values.put(keys.get(index), decoder.decodeZnode(result));
            }
        }
        return values;
    }

    private static <T> void completeDecoding(CompletableFuture<T> response, Callable<T> decoder) {
        try {
            response.complete(decoder.call());
        } catch (Exception e) {
            LOG.error("Cannot decode a znode under {}: {}", VIEW_PATH, e.toString());
            response.completeExceptionally(e);
        }
    }

    private static void failResponse(CompletableFuture<?> response, int code) {
        response.completeExceptionally(KeeperException.create(Code.get(code)));
    }

    private static Op setHeartbeat(ClusterView view, int id, Heartbeat heartbeat) {
        return Op.setData(getHeartbeatPath(view, id), ZnodeCodec.encodeHeartbeat(heartbeat), ANY_VERSION);
    }

    private static Op createZnode(String path, byte[] data) {
        return Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    /** The cluster id in the path makes every write fail that is based on a history the coordinators have lost. */
    private static String getClusterPath(ClusterView view) {
        return VIEW_PATH + "/" + view.clusterId();
    }

    private static String getRequestPathPrefix(ClusterView view) {
        return getClusterPath(view) + "-join-";
    }

    private static String getHeartbeatPath(ClusterView view, int id) {
        return getClusterPath(view) + "/" + id;
    }
}
