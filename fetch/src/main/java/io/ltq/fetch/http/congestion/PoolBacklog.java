package io.ltq.fetch.http.congestion;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * The state of one event loop's pools, as far as admission may depend on it. Only origins that a pod pattern names are counted,
 * because anyone can create other origins. Immutable.
 *
 * @param origins the named origins that have a pool
 * @param backloggedOrigins those of them that respond, but have had waiting requests for some time
 * @param respondingBusyCount the connections in use at named origins that respond
 * @param busyCount all connections in use
 */
public record PoolBacklog(Set<String> origins, Set<String> backloggedOrigins, int respondingBusyCount, int busyCount) {
    private static final int MIN_BACKLOGGED_ORIGIN_COUNT = 2;
    /** Below this share, the backlog may be due to other origins, which hold the file descriptors. */
    private static final double MIN_RESPONDING_CONNECTION_SHARE = 0.75;

    /** Returns whether the backlog of a process's {@code loops} is too widespread for one origin to have caused it. */
    public static boolean isWidespread(Collection<PoolBacklog> loops) {
        Set<String> origins = new HashSet<>();
        Set<String> backloggedOrigins = new HashSet<>();
        int respondingBusyCount = 0;
        int busyCount = 0;
        for (PoolBacklog loop : loops) {
            origins.addAll(loop.origins);
            backloggedOrigins.addAll(loop.backloggedOrigins);
            respondingBusyCount += loop.respondingBusyCount;
            busyCount += loop.busyCount;
        }
        return backloggedOrigins.size() >= MIN_BACKLOGGED_ORIGIN_COUNT
                && 2 * backloggedOrigins.size() > origins.size()
                && respondingBusyCount >= MIN_RESPONDING_CONNECTION_SHARE * busyCount;
    }
}
