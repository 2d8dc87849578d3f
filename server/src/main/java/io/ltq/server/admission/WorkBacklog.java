package io.ltq.server.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * The admitted work, in documents, that exceeds what the rate limit has allowed so far: a leaky bucket for all work, one
 * for work of normal priority, and one per user.
 *
 * <p>Invariant: no user, whatever the number or size of its queries, adds much more than {@link #MAX_NORMAL_WORK}
 * at once, or {@link #USER_RATE_SHARE} of the rate limit over time, to the backlog that other users' queries are
 * tested against. Not thread-safe.
 */
final class WorkBacklog {
    /** Half the default {@code maxDocuments}: above the largest homepage, and below a query through a hub. */
    static final int MAX_NORMAL_WORK = 25_000;

    private static final double USER_RATE_SHARE = 0.05;

    private final Map<String, Double> userBacklogs = new HashMap<>();
    private final PriorityBuckets buckets = new PriorityBuckets(MAX_NORMAL_WORK);

    Priority getPriority(String user, double expectedWork) {
        return userBacklogs.getOrDefault(user, 0.0) + expectedWork <= MAX_NORMAL_WORK ? Priority.NORMAL : Priority.LOW;
    }

    /** Returns the backlog that a new query of {@code priority} competes with. */
    double getBacklog(Priority priority) {
        return buckets.getLevel(priority);
    }

    /** Replaces the charge of one query, which was admitted with {@code priority}. */
    void replaceCharge(String user, Priority priority, double oldWork, double newWork) {
        buckets.replaceCharge(priority, oldWork, newWork);
        if (priority == Priority.NORMAL) {
            double userIncrease = Math.min(newWork, MAX_NORMAL_WORK) - Math.min(oldWork, MAX_NORMAL_WORK);
            userBacklogs.put(user, Math.max(0, userBacklogs.getOrDefault(user, 0.0) + userIncrease));
        }
    }

    void clear() {
        buckets.clear();
    }

    void drainWork(Priority priority, double work) {
        buckets.drainBucket(priority, work);
        if (priority == Priority.LOW) {
            userBacklogs.replaceAll((user, backlog) -> backlog - USER_RATE_SHARE * work);
            userBacklogs.values().removeIf(backlog -> backlog <= 0);
        }
    }
}
