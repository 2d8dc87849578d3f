package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.MAX_SERVER_PAUSE_NANOS;
import static java.util.Objects.requireNonNull;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ShardAllocator.Allocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests of other nodes that a paused server may still hold in its socket buffers. The view forgets a layout once its
 * requests have reached the servers' hosts, so each node remembers it for the longest pause of a server.
 *
 * <p>Thread-safe. Shards are computed on first use; the cache holds immutable values, so races are harmless.
 */
public final class FormerOwners {
    /** By registration id, when the last requests of each member that was not idle have reached their servers' hosts. */
    private record PastLayout(ShardAllocator allocator, Map<Integer, Long> arrivalNanosById) {}

    /** At most {@code count} requests to each pod of a shard, which reach the server's host by {@code arrivalNanos}. */
    private record Requests(int count, long arrivalNanos) {}

    private record ShardHistory(List<Requests> requests) {}

    private final Member self;
    private final int podPatternsVersion;
    private final Map<Integer, PastLayout> layoutsByVersion = new TreeMap<>();
    private final ShardCache<ShardHistory> histories = new ShardCache<>();
    private final long expiryNanos;
    private final long prunedExpiryNanos;

    /**
     * @param allocators those of the retired layouts, at the same indexes
     * @param previous null for the first view of a cluster that this node sees
     */
    FormerOwners(
            ClusterView view,
            List<ShardAllocator> allocators,
            Member self,
            ReleaseTimes releaseTimes,
            @Nullable FormerOwners previous,
            long nowNanos) {
        this.self = self;
        podPatternsVersion = view.layout().podPatternsVersion();
        Map<Integer, PastLayout> pruned = new HashMap<>();
        if (previous != null) {
            previous.layoutsByVersion.forEach((version, past) -> {
                Map<Integer, Long> arrivals = new HashMap<>(past.arrivalNanosById());
                arrivals.values().removeIf(arrivalNanos -> nowNanos - arrivalNanos > MAX_SERVER_PAUSE_NANOS);
                pruned.put(version, new PastLayout(past.allocator(), arrivals));
            });
        }
        for (RetiredLayout retired : view.retiredLayouts()) {
            PastLayout past = pruned.get(retired.layout().version());
            if (past != null) {
                past.arrivalNanosById().keySet().removeAll(retired.senders().keySet());
            }
        }
        prunedExpiryNanos = computeExpiryNanos(pruned, nowNanos);
        layoutsByVersion.putAll(pruned);
        for (int index = 0; index < view.retiredLayouts().size(); index++) {
            addSenders(view.retiredLayouts().get(index), allocators.get(index), releaseTimes);
        }
        layoutsByVersion.values().removeIf(past -> past.arrivalNanosById().isEmpty());
        expiryNanos = computeExpiryNanos(layoutsByVersion, nowNanos);
    }

    public boolean hasUnreadRequests(long nowNanos) {
        return !layoutsByVersion.isEmpty() && nowNanos - expiryNanos < 0;
    }

    /** Returns whether there may be unread requests that a node which joins now cannot infer from the view. */
    public boolean hasPrunedRequests(long nowNanos) {
        return nowNanos - prunedExpiryNanos < 0;
    }

    /** Returns the most requests to a pod of {@code shard} that one former owner can have delivered after {@code sinceNanos}. */
    public int countRequests(int shard, long sinceNanos) {
        if (!hasUnreadRequests(sinceNanos + MAX_SERVER_PAUSE_NANOS)) {
            // No shard has a later arrival.
            return 0;
        }
        ShardHistory history = histories.findValue(shard);
        if (history == null) {
            history = computeHistory(shard);
            histories.putValue(shard, history);
        }
        int count = 0;
        for (Requests requests : history.requests()) {
            if (requests.arrivalNanos() - sinceNanos > 0) {
                count = Math.max(count, requests.count());
            }
        }
        return count;
    }

    private void addSenders(RetiredLayout retired, ShardAllocator allocator, ReleaseTimes releaseTimes) {
        Layout layout = retired.layout();
        PastLayout past = layoutsByVersion.computeIfAbsent(
                layout.version(), version -> new PastLayout(allocator, new HashMap<>()));
        for (Registration registration : layout.registrations()) {
            RetiredLayout.Sender sender = retired.senders().get(registration.id());
            if (sender != null && !sender.idle()) {
                past.arrivalNanosById()
                        .put(
                                registration.id(),
                                requireNonNull(releaseTimes.findRelease(layout, registration))
                                        .getArrivalNanos());
            }
        }
    }

    private ShardHistory computeHistory(int shard) {
        List<Requests> requests = new ArrayList<>();
        for (PastLayout past : layoutsByVersion.values()) {
            Layout layout = past.allocator().getLayout();
            Allocation allocation = past.allocator().allocateShard(shard);
            if (layout.podPatternsVersion() != podPatternsVersion) {
                // Any member may have owned this shard's URLs, and its limiter counted them for other pods.
                layout.registrations()
                        .forEach(holder -> addRequests(requests, past, holder, holder.maxInTransitCount()));
            } else if (allocation != null && !allocation.owner().member().equals(self)) {
                Registration owner = allocation.owner();
                addRequests(requests, past, owner, allocation.grant().maxInTransitCount());
            }
        }
        return new ShardHistory(List.copyOf(requests));
    }

    private static void addRequests(List<Requests> requests, PastLayout past, Registration owner, int inTransitCount) {
        Long arrivalNanos = past.arrivalNanosById().get(owner.id());
        if (arrivalNanos != null) {
            requests.add(new Requests(inTransitCount, arrivalNanos));
        }
    }

    private static long computeExpiryNanos(Map<Integer, PastLayout> layouts, long nowNanos) {
        return nowNanos
                + layouts.values().stream()
                        .flatMap(past -> past.arrivalNanosById().values().stream())
                        .mapToLong(arrivalNanos -> arrivalNanos + MAX_SERVER_PAUSE_NANOS - nowNanos)
                        .max()
                        .orElse(0);
    }
}
