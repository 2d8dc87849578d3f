package io.ltq.cluster.log.metadata;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;

/** Adapts {@link BookieRegistry} to the interface from which BookKeeper's client picks and resolves bookies. */
public final class RegistryClient implements RegistrationClient {
    private final BookieRegistry registry;
    private final String nodeId;
    private final int copyCount;
    private volatile CopyPlacement placement;

    public RegistryClient(BookieRegistry registry, String nodeId, int copyCount) {
        this.registry = registry;
        this.nodeId = nodeId;
        this.copyCount = copyCount;
        placement = registry.getPlacement();
        registry.addListener(() -> placement = selectPlacement());
    }

    /** Returns the placement of this node's ledgers. */
    public CopyPlacement getPlacement() {
        return placement;
    }

    /**
     * Omits this node's own bookie where the others suffice in number and zones: the crash of a writer
     * then costs no copy, and its ledger stays recoverable through the crash of any second node.
     */
    private CopyPlacement selectPlacement() {
        CopyPlacement all = registry.getPlacement();
        CopyPlacement others = all.withoutCandidates(
                registry.selectBookies(node -> node.nodeId().equals(nodeId)));
        return others.getCandidates().size() >= copyCount
                        && all.countZones(others.getCandidates())
                                >= Math.min(copyCount, all.countZones(all.getCandidates()))
                ? others
                : all;
    }

    @Override
    public CompletableFuture<Versioned<BookieServiceInfo>> getBookieServiceInfo(BookieId bookieId) {
        for (Registration node : registry.getRegistrations()) {
            if (node.isRunning() && node.diskId().equals(bookieId.getId())) {
                BookieServiceInfo.Endpoint endpoint = new BookieServiceInfo.Endpoint(
                        node.diskId(), node.port(), node.host(), "bookie-rpc", List.of(), List.of());
                return createResult(new BookieServiceInfo(Map.of(), List.of(endpoint)));
            }
        }
        return CompletableFuture.failedFuture(new BKException.BKBookieHandleNotAvailableException());
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getWritableBookies() {
        return createResult(placement.getCandidates());
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getReadOnlyBookies() {
        return createResult(Set.of());
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getAllBookies() {
        return createResult(registry.selectBookies(Registration::isRunning));
    }

    @Override
    public CompletableFuture<Void> watchWritableBookies(RegistrationListener listener) {
        registry.addListener(() -> listener.onBookiesChanged(new Versioned<>(placement.getCandidates(), Version.ANY)));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> watchReadOnlyBookies(RegistrationListener listener) {
        // No bookie is ever read-only.
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void unwatchWritableBookies(RegistrationListener listener) {}

    @Override
    public void unwatchReadOnlyBookies(RegistrationListener listener) {}

    @Override
    public void close() {}

    private static <T> CompletableFuture<Versioned<T>> createResult(T value) {
        return CompletableFuture.completedFuture(new Versioned<>(value, Version.ANY));
    }
}
