package io.ltq.cluster.peer;

import io.ltq.cluster.Member;
import io.ltq.engine.spi.FetchPriority;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups a session's unsent requests by owner, so that each owner gets one message. Reusable; not thread-safe. */
final class RequestBatch {
    /** The slots for one owner, and its connection at the last flush. */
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

    private final ClusterSession session;
    private final RequestRouter router;

    /** Equal members that are not the same instance only split a message. */
    private final IdentityHashMap<@Nullable Member, Group> groupsByOwner = new IdentityHashMap<>();

    private final List<Group> unsentGroups = new ArrayList<>();

    RequestBatch(ClusterSession session, RequestRouter router) {
        this.session = session;
        this.router = router;
    }

    void addRequest(int slot, String url, FetchPriority priority) {
        Group group = groupsByOwner.computeIfAbsent(router.findOwner(url), Group::new);
        if (group.slots.isEmpty()) {
            unsentGroups.add(group);
        }
        group.slots.add(slot);
        if (priority.compareTo(group.priority) < 0) {
            group.priority = priority;
        }
    }

    void sendRequests() {
        for (Group group : unsentGroups) {
            if (group.sender == null || group.sender.isClosed()) {
                group.sender = router.findSender(group.owner);
            }
            if (group.sender != null) {
                group.sender.sendRequests(session, group.slots, group.priority);
            } else {
                router.routeWithoutConnection(group.owner, session, group.slots);
            }
            group.slots.clear();
            group.priority = FetchPriority.BULK;
        }
        unsentGroups.clear();
    }
}
