package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.Heartbeat;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds members whose renewals arrive regularly, but too late to keep a lease. They are never silent, yet cannot serve
 * their pods. Each node times its own renewals and publishes the result in its heartbeat. Confined to the membership
 * thread.
 *
 * <p>A member's timeout runs only while this node's own renewals are timely and few members are late. Slow coordinators
 * and general overload therefore remove nobody. See journal/fault-delay.md.
 */
final class LateRenewalDetector {
    /** At most one in this many members may be late for a removal, but always one member. */
    private static final int MEMBERS_PER_LATE_MEMBER = 3;

    private final long leaseNanos;
    private final long maxRoundTripNanos;
    private final long timeoutNanos;
    private final Map<Integer, Long> timeoutStartNanosById = new HashMap<>();
    private Set<Integer> lateIds = Set.of();
    private boolean selfLate;
    private long lastResponseNanos;

    LateRenewalDetector(MembershipConfig config, long nowNanos) {
        leaseNanos = config.lease().toNanos();
        maxRoundTripNanos = leaseNanos - config.getRenewalInterval().toNanos();
        timeoutNanos = 2 * config.removalTimeout().toNanos();
        lastResponseNanos = nowNanos;
    }

    /** Records that the coordinators accepted or rejected a renewal that this node began at {@code startNanos}. */
    void recordRenewal(long startNanos, long nowNanos) {
        selfLate = nowNanos - startNanos > maxRoundTripNanos;
        if (!isSelfTimely(nowNanos)) {
            timeoutStartNanosById.clear();
        }
        lastResponseNanos = nowNanos;
    }

    /** Records one read of {@code heartbeats} by registration id, in a view with {@code memberCount} members. */
    void recordHeartbeats(Map<Integer, Heartbeat> heartbeats, int memberCount, long nowNanos) {
        lateIds = heartbeats.entrySet().stream()
                .filter(entry -> entry.getValue().late() && isSelfTimely(nowNanos))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        if (heartbeats.size() < memberCount || lateIds.size() > Math.max(1, memberCount / MEMBERS_PER_LATE_MEMBER)) {
            timeoutStartNanosById.clear();
        } else {
            timeoutStartNanosById.keySet().retainAll(lateIds);
            lateIds.forEach(id -> timeoutStartNanosById.putIfAbsent(id, nowNanos));
        }
    }

    boolean isSelfLate() {
        return selfLate;
    }

    /** Returns whether the last read found registration {@code id} late while this node was timely. */
    boolean isLate(int id) {
        return lateIds.contains(id);
    }

    /** Returns whether registration {@code id} has been late for {@code timeoutFactor} times the timeout. */
    boolean hasTimedOut(int id, int timeoutFactor, long nowNanos) {
        return nowNanos - timeoutStartNanosById.getOrDefault(id, nowNanos) >= timeoutFactor * timeoutNanos;
    }

    private boolean isSelfTimely(long nowNanos) {
        return !selfLate && nowNanos - lastResponseNanos <= leaseNanos;
    }
}
