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
    private double normalBacklog;
    private double totalBacklog;

    Priority getPriority(String user, double expectedWork) {
        return userBacklogs.getOrDefault(user, 0.0) + expectedWork <= MAX_NORMAL_WORK ? Priority.NORMAL : Priority.LOW;
    }

    /** Returns the backlog that a new query of {@code priority} competes with. */
    double getBacklog(Priority priority) {
        return priority == Priority.NORMAL ? normalBacklog : totalBacklog;
    }

    /** Replaces the charge of one query, which was admitted with {@code priority}. */
    void replaceCharge(String user, Priority priority, double oldWork, double newWork) {
        totalBacklog = Math.max(0, totalBacklog + newWork - oldWork);
        if (priority == Priority.NORMAL) {
            normalBacklog = Math.max(0, normalBacklog + getNormalWork(newWork) - getNormalWork(oldWork));
            double userIncrease = Math.min(newWork, MAX_NORMAL_WORK) - Math.min(oldWork, MAX_NORMAL_WORK);
            userBacklogs.put(user, Math.max(0, userBacklogs.getOrDefault(user, 0.0) + userIncrease));
        }
    }

    void clear() {
        totalBacklog = 0;
        normalBacklog = 0;
    }

    void drainWork(Priority priority, double work) {
        if (priority == Priority.NORMAL) {
            normalBacklog = Math.max(0, normalBacklog - work);
            return;
        }
        totalBacklog = Math.max(0, totalBacklog - work);
        userBacklogs.replaceAll((user, backlog) -> backlog - USER_RATE_SHARE * work);
        userBacklogs.values().removeIf(backlog -> backlog <= 0);
    }

    /** A query that turns out to be very large loses its priority, so its work is repaid from the remaining capacity. */
    private static double getNormalWork(double work) {
        return work <= MAX_NORMAL_WORK ? work : 0;
    }
}
