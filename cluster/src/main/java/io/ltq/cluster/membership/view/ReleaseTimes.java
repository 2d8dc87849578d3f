package io.ltq.cluster.membership.view;

import io.ltq.cluster.membership.view.RetiredLayout.Sender;
import io.ltq.fetch.SendAuthority;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When, on this node's monotonic clock, the permits that members held under retired layouts become free. The view holds
 * durations only; each is counted from the moment this node first saw it, which can only be too late. Immutable.
 */
final class ReleaseTimes {
    /** A request arrives within the arrival bound of its write, and then counts at its pod for a second. */
    private static final long REQUEST_LIFETIME_NANOS =
            SendAuthority.FORWARDING_BOUND_NANOS + Duration.ofSeconds(1).toNanos();

    /**
     * The release of one member's permits under one layout.
     *
     * @param permitsNanos when the requests written under its lease have stopped counting
     * @param holdbackNanos when the one request per pod that a pause may have delayed has stopped counting
     */
    record Release(long permitsNanos, long holdbackNanos) {
        static Release of(Sender sender, long nowNanos) {
            long holdbackDurationNanos =
                    sender.stopped() ? REQUEST_LIFETIME_NANOS : PermitTable.MAX_HOLDBACK_DURATION.toNanos();
            return new Release(
                    nowNanos + sender.remainingLeaseNanos() + REQUEST_LIFETIME_NANOS, nowNanos + holdbackDurationNanos);
        }

        boolean isComplete(long nowNanos) {
            return nowNanos - permitsNanos >= 0 && nowNanos - holdbackNanos >= 0;
        }

        Release withEarlierTimes(Release other) {
            return new Release(
                    permitsNanos + Math.min(0, other.permitsNanos - permitsNanos),
                    holdbackNanos + Math.min(0, other.holdbackNanos - holdbackNanos));
        }
    }

    private record Key(int layoutVersion, int registrationId) {}

    private final Map<Key, Release> releases = new HashMap<>();
    private final long initialReleaseNanos;

    /** {@code previous} is null for the first view of a cluster that this node sees. */
    ReleaseTimes(ClusterView view, @Nullable ReleaseTimes previous, long leaseNanos, long nowNanos) {
        initialReleaseNanos =
                previous == null ? nowNanos + leaseNanos + REQUEST_LIFETIME_NANOS : previous.initialReleaseNanos;
        for (RetiredLayout retired : view.retiredLayouts()) {
            retired.senders()
                    .forEach((id, sender) ->
                            releases.put(new Key(retired.layout().version(), id), Release.of(sender, nowNanos)));
        }
        if (previous != null) {
            releases.replaceAll(
                    (key, release) -> release.withEarlierTimes(previous.releases.getOrDefault(key, release)));
        }
    }

    /** Returns when the permits held under a history that the coordinators may have lost become free. */
    long getInitialReleaseNanos() {
        return initialReleaseNanos;
    }

    /** Returns null if the view no longer lists the member as a sender under {@code layout}. */
    @Nullable
    Release findRelease(Layout layout, Registration registration) {
        return releases.get(new Key(layout.version(), registration.id()));
    }

    boolean arePermitsReleased(long nowNanos) {
        return nowNanos - initialReleaseNanos >= 0
                && releases.values().stream().allMatch(release -> nowNanos - release.permitsNanos() >= 0);
    }
}
