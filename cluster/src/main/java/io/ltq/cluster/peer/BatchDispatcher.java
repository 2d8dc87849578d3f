package io.ltq.cluster.peer;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.PacedEventLoop;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides batches of requests among their owners, so that each gets one message. A batch has about two requests per owner
 * in a large cluster. This work therefore runs on a peer loop, whose core has the connections' state in its cache, and a
 * query's thread hands over one task. Confined to that loop, except where a method says otherwise.
 */
final class BatchDispatcher {
    /** The slots for one owner, and its connection at the last batch. */
    private static final class Group {
        final @Nullable Member owner;
        final IntArrayList slots = new IntArrayList();

        @Nullable
        RequestSender sender;

        /** The highest among the requests. */
        FetchPriority priority = FetchPriority.BULK;

        Group(@Nullable Member owner) {
            this.owner = owner;
        }
    }

    private final EventExecutor eventLoop;
    private final Membership membership;
    private final RequestRouter.SenderLookup senders;

    /** Equal members that are not the same instance only split a message. */
    private final IdentityHashMap<@Nullable Member, Group> groupsByOwner = new IdentityHashMap<>();

    private final List<Group> unsentGroups = new ArrayList<>();

    BatchDispatcher(EventExecutor eventLoop, Membership membership, RequestRouter.SenderLookup senders) {
        this.eventLoop = eventLoop;
        this.membership = membership;
        this.senders = senders;
    }

    /** Takes over {@code batch}. Thread-safe. */
    void dispatchBatch(RequestBatch batch) {
        if (!batch.slots.isEmpty()) {
            PacedEventLoop.postTask(eventLoop, () -> sendBatch(batch), batch.isUrgent);
        }
    }

    private void sendBatch(RequestBatch batch) {
        // Each of the first two loops reads a table of all shards, and is short enough for its misses to overlap.
        int requestCount = batch.slots.size();
        for (int index = 0; index < requestCount; index++) {
            membership.countRequest(batch.shards.getInt(index));
        }
        @Nullable Member[] owners = new Member[requestCount];
        for (int index = 0; index < requestCount; index++) {
            owners[index] = membership.getOwner(batch.shards.getInt(index));
        }
        try {
            for (int index = 0; index < requestCount; index++) {
                int slot = batch.slots.getInt(index);
                addRequest(owners[index], slot, batch.session.getRequests().getPriority(slot));
            }
            unsentGroups.forEach(group -> sendGroup(group, batch.session));
        } finally {
            // Slots that remained would be sent as those of the next session.
            for (Group group : unsentGroups) {
                group.slots.clear();
                group.priority = FetchPriority.BULK;
            }
            unsentGroups.clear();
        }
        // Each view has instances of its own.
        if (groupsByOwner.size() > 2 * membership.getMembers().size()) {
            groupsByOwner.clear();
        }
    }

    private void addRequest(@Nullable Member owner, int slot, FetchPriority priority) {
        Group group = groupsByOwner.computeIfAbsent(owner, Group::new);
        if (group.slots.isEmpty()) {
            unsentGroups.add(group);
        }
        group.slots.add(slot);
        if (priority.compareTo(group.priority) < 0) {
            group.priority = priority;
        }
    }

    private void sendGroup(Group group, ClusterSession session) {
        if (group.owner != null && (group.sender == null || group.sender.isClosed())) {
            group.sender = senders.findSender(group.owner);
        }
        if (group.sender != null) {
            group.sender.sendRequests(session, group.slots, group.priority);
        } else if (membership.getSelf().equals(group.owner)) {
            session.requestLocally(group.slots);
        } else {
            group.slots.forEach(session::deferRequest);
        }
    }
}
