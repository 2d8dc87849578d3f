package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.ARRIVAL_BOUND_NANOS;
import static io.ltq.fetch.SendAuthority.WINDOW_NANOS;

import io.ltq.cluster.membership.view.RetiredLayout.Sender;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * When, on this node's monotonic clock, the permits that members held under retired layouts become free. The view holds
 * durations only; each is counted from the moment this node first saw it, which can only be too late. Immutable.
 */
final class ReleaseTimes {

    /**
     * The release of one member's permits under one layout, in three stages.
     *
     * @param arrivedNanos when the requests that had arrived by its last use of all permits have stopped counting
     * @param inTransitNanos when the requests that were then in transit have stopped counting
     * @param holdbackNanos when the one request per pod that a pause may have delayed has stopped counting
     */
    record Release(long arrivedNanos, long inTransitNanos, long holdbackNanos) {
        static Release of(Sender sender, long nowNanos) {
            long leaseEndNanos = nowNanos + sender.remainingLeaseNanos();
            return new Release(
                    addWindow(leaseEndNanos - sender.reducedLeaseNanos()),
                    addWindow(leaseEndNanos + ARRIVAL_BOUND_NANOS),
                    sender.stopped()
                            ? addWindow(nowNanos + ARRIVAL_BOUND_NANOS)
                            : nowNanos + PermitTable.MAX_HOLDBACK_DURATION.toNanos());
        }

        /** Returns by when the requests in transit have arrived, or lie in the socket buffers of a paused server. */
        long getArrivalNanos() {
            return inTransitNanos - addWindow(0);
        }

        boolean isComplete(long nowNanos) {
            return nowNanos - inTransitNanos >= 0 && nowNanos - holdbackNanos >= 0;
        }

        Release withEarlierTimes(Release other) {
            return new Release(
                    selectEarlier(arrivedNanos, other.arrivedNanos),
                    selectEarlier(inTransitNanos, other.inTransitNanos),
                    selectEarlier(holdbackNanos, other.holdbackNanos));
        }
    }

    private record Key(int layoutVersion, int registrationId) {}

    private final Map<Key, Release> releases = new HashMap<>();
    private final long initialReleaseNanos;

    /** {@code previous} is null for the first view of a cluster that this node sees. */
    ReleaseTimes(ClusterView view, @Nullable ReleaseTimes previous, long leaseNanos, long nowNanos) {
        // A member becomes active only after some node has waited out the lost history.
        boolean hasActiveMember =
                view.listRegistrations().stream().anyMatch(member -> member.state() == MemberState.ACTIVE);
        long historyReleaseNanos = hasActiveMember ? nowNanos : addWindow(nowNanos + leaseNanos + ARRIVAL_BOUND_NANOS);
        initialReleaseNanos = previous == null
                ? historyReleaseNanos
                : selectEarlier(historyReleaseNanos, previous.initialReleaseNanos);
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

    boolean haveAllPassed(ToLongFunction<Release> timeOfRelease, long nowNanos) {
        return releases.values().stream().allMatch(release -> nowNanos - timeOfRelease.applyAsLong(release) >= 0);
    }

    /** Returns when a request that arrives at {@code arrivalNanos} has stopped counting, with the clock drift since its write. */
    private static long addWindow(long arrivalNanos) {
        return arrivalNanos + WINDOW_NANOS + ClockDrift.computeMarginNanos(ARRIVAL_BOUND_NANOS + WINDOW_NANOS);
    }

    private static long selectEarlier(long firstNanos, long secondNanos) {
        return firstNanos - secondNanos < 0 ? firstNanos : secondNanos;
    }
}
