package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.io.Closeable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.zookeeper.CreateMode;
import org.jspecify.annotations.Nullable;

/** The ephemeral registrations of all nodes, cached from ZooKeeper. Thread-safe; only changes block. */
public final class BookieRegistry implements Closeable {
    private static final String ROOT = "/bookies";

    private final MetadataStore store;
    private final MemberFilter members;
    private final CuratorCache cache;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Map<Registration, Long> sessionIds = Map.of();
    private volatile List<Registration> memberRegistrations = List.of();
    private volatile CopyPlacement placement = new CopyPlacement(Map.of(), Set.of());

    /** The cache replaces the object of a changed node, so the others need not be decoded again. Guarded by this. */
    private IdentityHashMap<ChildData, Registration> decodedNodes = new IdentityHashMap<>();

    public BookieRegistry(MetadataStore store, MemberFilter members) {
        this.store = store;
        this.members = members;
        cache = store.createCache(ROOT);
        cache.listenable().addListener((type, previous, current) -> reloadRegistrations());
        members.addListener(this::updateMembers);
        cache.start();
    }

    /**
     * Must also be called periodically. After a reconnection, the cache updates a node that was deleted and created
     * again without an event, because both have version 0.
     */
    public synchronized void reloadRegistrations() {
        List<ChildData> nodes = cache.stream()
                .filter(node -> node.getStat().getEphemeralOwner() != 0)
                .toList();
        if (nodes.size() == decodedNodes.size() && decodedNodes.keySet().containsAll(nodes)) {
            return;
        }
        IdentityHashMap<ChildData, Registration> decoded = new IdentityHashMap<>();
        for (ChildData node : nodes) {
            decoded.put(
                    node,
                    Objects.requireNonNullElseGet(
                            decodedNodes.get(node), () -> Json.decodeValue(node.getData(), Registration.class)));
        }
        decodedNodes = decoded;
        sessionIds = nodes.stream()
                .collect(Collectors.toUnmodifiableMap(
                        decoded::get, node -> node.getStat().getEphemeralOwner()));
        updateMembers();
    }

    private synchronized void updateMembers() {
        List<Registration> current = getRegistrations().stream()
                .filter(node -> isMember(node.nodeId(), node.incarnation()))
                .sorted(Comparator.comparing(Registration::nodeId))
                .toList();
        if (!current.equals(memberRegistrations)) {
            memberRegistrations = current;
            Map<BookieId, String> zones = new HashMap<>();
            current.forEach(node -> zones.compute(node.bookieId(), (bookie, previous) -> findZone(node.nodeId())));
            placement = new CopyPlacement(zones, selectBookies(Registration::isWritable));
            listeners.forEach(Runnable::run);
        }
    }

    /** Runs {@code listener} now and after every change of {@link #listMembers}. */
    synchronized void addListener(Runnable listener) {
        listeners.add(listener);
        listener.run();
    }

    /** Includes the processes that the cluster has removed, whose copies can still be read. */
    public Set<Registration> getRegistrations() {
        return sessionIds.keySet();
    }

    public boolean isMember(String nodeId, long incarnation) {
        return members.isMember(nodeId, incarnation);
    }

    /** Returns the same object until the members or their registrations change. */
    public List<Registration> listMembers() {
        return memberRegistrations;
    }

    /** Returns null unless {@code nodeId} is a member with a zone. */
    public @Nullable String findZone(String nodeId) {
        return members.findZone(nodeId);
    }

    /** Returns the placement whose candidates are all writable bookies of members. */
    public CopyPlacement getPlacement() {
        return placement;
    }

    /** Returns the bookies of the members that match {@code filter}. */
    public Set<BookieId> selectBookies(Predicate<Registration> filter) {
        return listMembers().stream().filter(filter).map(Registration::bookieId).collect(Collectors.toSet());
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

    /** Removes the registration that this session has made, and returns whether there was one. */
    public boolean unregisterNode(String nodeId) {
        String path = MetadataStore.getChildPath(ROOT, nodeId);
        Optional<MetadataStore.Node> ownNode = findOwnNode(path);
        ownNode.ifPresent(node -> store.deleteNode(path, node.version()));
        return ownNode.isPresent();
    }

    private Optional<MetadataStore.Node> findOwnNode(String path) {
        return store.readNode(path).filter(node -> node.sessionId() == store.getSessionId());
    }

    @Override
    public void close() {
        cache.close();
    }
}
