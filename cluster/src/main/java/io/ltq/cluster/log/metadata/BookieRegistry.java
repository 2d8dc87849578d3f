package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.zookeeper.CreateMode;

/** The ephemeral registrations of all nodes, cached from ZooKeeper. Thread-safe; only changes block. */
public final class BookieRegistry implements Closeable {
    private static final String ROOT = "/bookies";

    private final MetadataStore store;
    private final CuratorCache cache;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Map<Registration, Long> sessionIds = Map.of();

    public BookieRegistry(MetadataStore store) {
        this.store = store;
        cache = store.createCache(ROOT);
        cache.listenable().addListener((type, previous, current) -> reloadRegistrations());
        cache.start();
    }

    private synchronized void reloadRegistrations() {
        sessionIds = cache.stream()
                .filter(node -> node.getStat().getEphemeralOwner() != 0)
                .collect(Collectors.toUnmodifiableMap(
                        node -> Json.decodeValue(node.getData(), Registration.class),
                        node -> node.getStat().getEphemeralOwner()));
        listeners.forEach(Runnable::run);
    }

    /** Runs {@code listener} now and after every change. */
    synchronized void addListener(Runnable listener) {
        listeners.add(listener);
        listener.run();
    }

    public Set<Registration> getRegistrations() {
        return sessionIds.keySet();
    }

    public Set<BookieId> selectBookies(Predicate<Registration> filter) {
        return getRegistrations().stream()
                .filter(filter)
                .map(Registration::bookieId)
                .collect(Collectors.toSet());
    }

    public boolean isRegistered(String nodeId, long incarnation) {
        return getRegistrations().stream()
                .anyMatch(node -> node.nodeId().equals(nodeId) && node.incarnation() == incarnation);
    }

    /** Publishes {@code registration} unless it is current, without waiting for an earlier session to expire. */
    public void registerNode(Registration registration) {
        Long sessionId = sessionIds.get(registration);
        if (sessionId != null && sessionId == store.getSessionId()) {
            return;
        }
        String path = MetadataStore.getChildPath(ROOT, registration.nodeId());
        byte[] data = Json.encodeValue(registration);
        findOwnNode(path).ifPresentOrElse(node -> store.updateNode(path, data, node.version()), () -> {
            store.deleteNode(path, MetadataStore.ANY_VERSION);
            store.createNode(path, data, CreateMode.EPHEMERAL);
        });
    }

    /** Removes the registration that this session has made, if any. */
    public void unregisterNode(String nodeId) {
        String path = MetadataStore.getChildPath(ROOT, nodeId);
        findOwnNode(path).ifPresent(node -> store.deleteNode(path, node.version()));
    }

    private Optional<MetadataStore.Node> findOwnNode(String path) {
        return store.readNode(path).filter(node -> node.sessionId() == store.getSessionId());
    }

    @Override
    public void close() {
        cache.close();
    }
}
