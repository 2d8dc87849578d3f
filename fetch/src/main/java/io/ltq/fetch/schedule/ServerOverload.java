package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchConfig;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides which waiters of a {@link ServerBacklog} are skipped. If a server's demand exceeds its capacity for good, the excess is
 * lost in any case, and a backlog only makes every query wait for its deadline first.
 *
 * <p>An <em>episode</em> lasts while waiters keep becoming overdue. Nothing is skipped until that has happened to several users'
 * queries that began well into the episode, so a burst, a pause or a few users' load is waited out. See journal/slow-servers.md.
 * Times are on the monotonic clock. Confined to the scheduler's event loop.
 */
final class ServerOverload {
    /** A waiter is overdue once its query has used this fraction of its timeout, and it has waited for long itself. */
    private static final int TIMEOUT_DIVISOR = 4;

    /** The age of an episode from which on new queries are evidence. */
    private static final long MIN_EPISODE_NANOS = QUERY_LIFETIME_NANOS / 2;

    private final Set<String> overdueUsers = new HashSet<>();
    private boolean hasEpisode;
    private long episodeStartNanos;
    private long lastOverdueNanos;

    /** Records that {@code waiter} has not got its turn, and returns whether to skip it. */
    boolean reviewWaiter(Waiter waiter, long nowNanos) {
        FetchContext context = waiter.requester.context;
        long timeoutNanos = waiter.requester.getDeadlineNanos() - context.acceptedAtNanos();
        if (waiter.priority != FetchPriority.BACKGROUND
                || nowNanos - waiter.joinedAtNanos < LATE_NANOS
                || nowNanos - context.acceptedAtNanos() < timeoutNanos / TIMEOUT_DIVISOR) {
            return false;
        }
        if (!isInEpisode(nowNanos)) {
            hasEpisode = true;
            episodeStartNanos = nowNanos;
            overdueUsers.clear();
        }
        lastOverdueNanos = nowNanos;
        if (!isSustained() && context.acceptedAtNanos() - episodeStartNanos >= MIN_EPISODE_NANOS) {
            overdueUsers.add(context.user());
        }
        return isSustained();
    }

    /** Skipping shortens the backlog, so an episode with it ends only after a longer interval. */
    boolean isInEpisode(long nowNanos) {
        return hasEpisode && nowNanos - lastOverdueNanos < (isSustained() ? QUERY_LIFETIME_NANOS : SILENCE_NANOS);
    }

    private boolean isSustained() {
        return overdueUsers.size() >= FetchConfig.MIN_SHEDDING_USER_COUNT;
    }
}
