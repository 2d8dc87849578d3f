package io.ltq.cluster.membership.view;

import java.util.HashMap;
import java.util.Map;

/**
 * A replaced layout under which requests may still reach pods.
 *
 * @param senders by registration id, the members whose requests under {@code layout} may still count at a pod
 */
public record RetiredLayout(Layout layout, Map<Integer, Sender> senders) {
    /**
     * What is known about one member's requests under a retired layout.
     *
     * @param remainingLeaseNanos the lease ends at most this long after a reader sees this value; negative if it had
     *     ended that long before
     * @param reducedLeaseNanos for how long before that end the member has used none of its standby permits
     * @param stopped whether the member is known to have no request between its lease check and the socket write
     * @param idle whether the member has stopped, and knows that no server can hold an unread request of its shards
     */
    public record Sender(long remainingLeaseNanos, long reducedLeaseNanos, boolean stopped, boolean idle) {
        Sender withStopped(boolean knownIdle) {
            return new Sender(remainingLeaseNanos, reducedLeaseNanos, true, idle || knownIdle);
        }

        /** Applies the member's {@code heartbeat}, which may show that it has stopped sending under {@code layout}. */
        Sender withAcknowledgement(Layout layout, Heartbeat heartbeat) {
            return heartbeat.acknowledgedLayoutVersion() > layout.version()
                    ? withLeaseLimit(0, 0).withStopped(heartbeat.idle())
                    : this;
        }

        Sender withLeaseLimit(long maxRemainingNanos, long reducedNanos) {
            long remainingNanos = Math.min(remainingLeaseNanos, maxRemainingNanos);
            long fullUseNanos = Math.min(remainingLeaseNanos - reducedLeaseNanos, maxRemainingNanos - reducedNanos);
            return new Sender(remainingNanos, remainingNanos - fullUseNanos, stopped, idle);
        }
    }

    static RetiredLayout of(Layout layout) {
        Map<Integer, Sender> senders = new HashMap<>();
        for (Registration registration : layout.registrations()) {
            senders.put(
                    registration.id(),
                    new Sender(registration.leaseNanos(), registration.reducedLeaseNanos(), false, false));
        }
        return new RetiredLayout(layout, senders);
    }
}
