package io.ltq.cluster.membership.view;

import io.ltq.fetch.SendAuthority;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * When, on this node's monotonic clock, the permits that members held under retired layouts become free. The view holds
 * durations only; each is counted from the moment this node first saw it, which can only be too late. Immutable.
 */
final class ReleaseTimes {
    /** A request written as a lease ends arrives within the arrival bound, and then counts at its pod for a second. */
    private static final long REQUEST_LIFETIME_NANOS =
            SendAuthority.ARRIVAL_BOUND_NANOS + Duration.ofSeconds(1).toNanos();

    private record Key(int layoutVersion, int registrationId) {}

    private final Map<Key, Long> releaseNanos = new HashMap<>();
    private final long initialReleaseNanos;

    /** {@code previous} is null for the first view of a cluster that this node sees. */
    ReleaseTimes(ClusterView view, @Nullable ReleaseTimes previous, long leaseNanos, long nowNanos) {
        initialReleaseNanos =
                previous == null ? nowNanos + leaseNanos + REQUEST_LIFETIME_NANOS : previous.initialReleaseNanos;
        for (RetiredLayout retired : view.retiredLayouts()) {
            retired.senders().forEach((id, sender) -> {
                Key key = new Key(retired.layout().version(), id);
                long bound = nowNanos + sender.remainingLeaseNanos() + REQUEST_LIFETIME_NANOS;
                long previousBound = previous == null ? bound : previous.releaseNanos.getOrDefault(key, bound);
                releaseNanos.put(key, previousBound - bound < 0 ? previousBound : bound);
            });
        }
    }

    /** Returns when the permits held under a history that the coordinators may have lost become free. */
    long getInitialReleaseNanos() {
        return initialReleaseNanos;
    }

    long getReleaseNanos(Layout layout, int registrationId) {
        return Objects.requireNonNull(releaseNanos.get(new Key(layout.version(), registrationId)));
    }

    boolean areAllReleased(long nowNanos) {
        return nowNanos - initialReleaseNanos >= 0
                && releaseNanos.values().stream().allMatch(time -> nowNanos - time >= 0);
    }
}
