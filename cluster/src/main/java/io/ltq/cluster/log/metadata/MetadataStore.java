package io.ltq.cluster.log.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.curator.CuratorZookeeperClient;
import org.apache.curator.RetryLoop;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.data.Stat;

/**
 * The log's subtree in ZooKeeper, with reads that follow a {@code sync} and so never see a lagging follower's state.
 * Thread-safe; methods block and throw {@code unavailable} while ZooKeeper cannot be reached.
 *
 * <p>Curator repeats a write whose reply was lost, and the repetition then conflicts with the first attempt. A write
 * therefore also counts as successful if the node has exactly the data and the version that it would have produced.
 */
public final class MetadataStore {
    static final int ANY_VERSION = -1;
    private static final String ROOT = "/log";

    /** Keeps a reply below ZooKeeper's limit of 1 MiB. The metadata of a ledger has about 400 bytes. */
    private static final int MAX_NODES_PER_READ = 100;

    /** The state of a ZooKeeper node; {@code sessionId} is 0 unless it is ephemeral. */
    public record Node(byte[] data, int version, long sessionId) {}

    private final CuratorFramework zooKeeper;

    public MetadataStore(CuratorFramework zooKeeper) {
        this.zooKeeper = zooKeeper;
    }

    /** Returns the path of the child of {@code parent} for {@code name}, which may contain any character. */
    public static String getChildPath(String parent, String name) {
        return parent + "/" + URLEncoder.encode(name, UTF_8);
    }

    public Optional<Node> readNode(String path) {
        syncWithLeader();
        return readLocalNode(path);
    }

    public List<String> listChildren(String path) {
        syncWithLeader();
        return callZooKeeper(() -> zooKeeper.getChildren().forPath(ROOT + path)).orElse(List.of());
    }

    /** Returns false if {@code path} exists with other data. */
    public boolean createNode(String path, byte[] data, CreateMode mode) {
        return callZooKeeper(() -> zooKeeper
                                .create()
                                .creatingParentsIfNeeded()
                                .withMode(mode)
                                .forPath(ROOT + path, data))
                        .isPresent()
                || hasState(path, data, 0);
    }

    /** Returns false if {@code path} is missing or its version is not {@code expectedVersion}. */
    public boolean updateNode(String path, byte[] data, int expectedVersion) {
        return callZooKeeper(() ->
                                zooKeeper.setData().withVersion(expectedVersion).forPath(ROOT + path, data))
                        .isPresent()
                || hasState(path, data, expectedVersion + 1);
    }

    /** Does nothing if {@code path} is missing or its version is not {@code expectedVersion}. */
    public void deleteNode(String path, int expectedVersion) {
        callZooKeeper(() -> zooKeeper.delete().withVersion(expectedVersion).forPath(ROOT + path));
    }

    public boolean isConnected() {
        return zooKeeper.getZookeeperClient().isConnected();
    }

    long getSessionId() {
        return callZooKeeper(() -> zooKeeper.getZookeeperClient().getZooKeeper().getSessionId())
                .orElseThrow();
    }

    CuratorCache createCache(String path) {
        return CuratorCache.build(zooKeeper, ROOT + path);
    }

    private boolean hasState(String path, byte[] data, int version) {
        return readNode(path)
                .filter(node -> node.version() == version && Arrays.equals(node.data(), data))
                .isPresent();
    }

    /** Returns a state that is at least as recent as this session's previous read. */
    Optional<Node> readLocalNode(String path) {
        Stat stat = new Stat();
        return callZooKeeper(() -> zooKeeper.getData().storingStatIn(stat).forPath(ROOT + path))
                .map(data -> toNode(data, stat));
    }

    /** Returns the existing nodes of {@code keys}, in one round trip for every {@link #MAX_NODES_PER_READ} and one more. */
    public <K> Map<K, Node> readNodes(Collection<K> keys, Function<K, String> getPath) {
        if (keys.isEmpty()) {
            return Map.of();
        }
        syncWithLeader();
        Map<K, Node> nodes = new LinkedHashMap<>();
        for (List<K> batch : Iterables.partition(keys, MAX_NODES_PER_READ)) {
            List<OpResult> results = executeReads(batch.stream()
                    .map(key -> Op.getData(ROOT + getPath.apply(key)))
                    .toList());
            for (int index = 0; index < batch.size(); index++) {
                if (results.get(index) instanceof OpResult.GetDataResult result) {
                    nodes.put(batch.get(index), toNode(result.getData(), result.getStat()));
                } else if (results.get(index) instanceof OpResult.ErrorResult error
                        && error.getErr() != KeeperException.Code.NONODE.intValue()) {
                    throw LogFailures.createUnavailable(
                            "reach ZooKeeper", KeeperException.create(KeeperException.Code.get(error.getErr())));
                }
            }
        }
        return nodes;
    }

    /** Curator's transactions cannot contain reads. */
    private List<OpResult> executeReads(List<Op> reads) {
        CuratorZookeeperClient client = zooKeeper.getZookeeperClient();
        return callZooKeeper(() -> RetryLoop.callWithRetry(
                        client, () -> client.getZooKeeper().multi(reads)))
                .orElseThrow();
    }

    private static Node toNode(byte[] data, Stat stat) {
        return new Node(data, stat.getVersion(), stat.getEphemeralOwner());
    }

    private void syncWithLeader() {
        CompletableFuture<Integer> reply = new CompletableFuture<>();
        callZooKeeper(() -> zooKeeper
                .sync()
                .inBackground((client, event) -> reply.complete(event.getResultCode()))
                .forPath(ROOT));
        KeeperException.Code code = KeeperException.Code.get(LogFailures.awaitResult("reach ZooKeeper", reply));
        if (code != KeeperException.Code.OK) {
            throw LogFailures.createUnavailable("reach ZooKeeper", KeeperException.create(code));
        }
    }

    /** Returns the result of {@code operation}, or nothing if its precondition on the node does not hold. */
    private static <T> Optional<T> callZooKeeper(Callable<T> operation) {
        try {
            return Optional.ofNullable(operation.call());
        } catch (KeeperException.NoNodeException
                | KeeperException.NodeExistsException
                | KeeperException.BadVersionException e) {
            return Optional.empty();
        } catch (Exception e) {
            throw LogFailures.createUnavailable("reach ZooKeeper", e);
        }
    }
}
