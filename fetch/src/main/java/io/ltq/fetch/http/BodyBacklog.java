package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * One event loop's queue for the {@link BodyBudget}, as far as admission may depend on it. Immutable.
 *
 * @param users the users whose bodies have waited for some time
 * @param bytesPerSecond the throughput of the reserved windows
 */
record BodyBacklog(Set<String> users, double bytesPerSecond) {
    static final BodyBacklog NONE = new BodyBacklog(Set.of(), 0);

    /** One user holds at most half of the budget, so that user and one bystander do not make a node refuse everyone. */
    static final int MIN_WIDESPREAD_USER_COUNT = 3;

    /** Returns the number of users who wait on any of a process's {@code loops}, or 0 if slow pods are the cause. */
    static int countUsers(Collection<BodyBacklog> loops, long budgetBytes) {
        Set<String> users = new HashSet<>();
        double bytesPerSecond = 0;
        for (BodyBacklog loop : loops) {
            users.addAll(loop.users);
            bytesPerSecond += loop.bytesPerSecond;
        }
        // If the budget outlasts the queries, slow pods hold it, and refusing queries would not free it.
        return bytesPerSecond * (double) NANOSECONDS.toSeconds(QUERY_LIFETIME_NANOS) >= (double) budgetBytes
                ? users.size()
                : 0;
    }
}
