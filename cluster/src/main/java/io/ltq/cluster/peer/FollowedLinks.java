package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The links that owners have followed for one session, until the query requests them. Such a request sends nothing: it takes
 * the link's result, or is held by the link's connection as if it had been sent there. Thread-safe.
 */
final class FollowedLinks {
    private static final int UNCLAIMED = -1;

    private static final class Link {
        final RequestSender sender;
        final String url;
        int slot = UNCLAIMED;

        @Nullable
        FetchResult result;

        Link(RequestSender sender, String url) {
            this.sender = sender;
            this.url = url;
        }
    }

    private final ClusterSession session;

    /** Written under this object's lock. Most requests are for other URLs, and find that out without it. */
    private final Map<String, Link> unclaimedLinksByUrl = new ConcurrentHashMap<>();

    /** Guarded by this. */
    private final Long2ObjectMap<Link> openLinks = new Long2ObjectOpenHashMap<>();

    FollowedLinks(ClusterSession session) {
        this.session = session;
    }

    synchronized void addLink(RequestSender sender, int requestNumber, String url) {
        Link link = new Link(sender, url);
        openLinks.put(toKey(sender, requestNumber), link);
        unclaimedLinksByUrl.put(url, link);
    }

    /** Returns whether an owner has followed {@code url}, in which case the request in {@code slot} needs no routing. */
    boolean claimLink(String url, int slot) {
        if (!unclaimedLinksByUrl.containsKey(url)) {
            return false;
        }
        Link link;
        synchronized (this) {
            link = unclaimedLinksByUrl.remove(url);
            if (link != null && link.result == null) {
                link.slot = slot;
                link.sender.adoptRequest(session, slot);
                return true;
            }
        }
        if (link != null && link.result != null) {
            session.deliverResult(slot, link.result);
        }
        return link != null;
    }

    /**
     * Closes a link with {@code result}, or without one if its owner has returned it.
     *
     * @return the slot of the request that has claimed the link, which the caller must complete; negative if there is none
     */
    synchronized int closeLink(RequestSender sender, int requestNumber, @Nullable FetchResult result) {
        Link link = openLinks.remove(toKey(sender, requestNumber));
        if (link == null) {
            return UNCLAIMED;
        }
        link.result = result;
        if (result == null) {
            unclaimedLinksByUrl.remove(link.url, link);
        }
        return link.slot;
    }

    /** Forgets the open links of a lost connection. Afterwards, it adopts no further request. */
    synchronized void removeLinks(RequestSender sender) {
        openLinks.values().removeIf(link -> link.sender.equals(sender));
        unclaimedLinksByUrl.values().removeIf(link -> link.sender.equals(sender) && link.result == null);
    }

    private static long toKey(RequestSender sender, int requestNumber) {
        return ((long) sender.getHolderId() << Integer.SIZE) | Integer.toUnsignedLong(requestNumber);
    }
}
