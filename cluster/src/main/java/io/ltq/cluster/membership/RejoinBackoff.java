package io.ltq.cluster.membership;

import java.time.Duration;

/** Delays the return of a node that is removed repeatedly, since each removal pauses pods. Confined to the membership thread. */
final class RejoinBackoff {
    private final long delayPerRemovalNanos;
    private final RecentEvents removals;
    private long earliestRejoinNanos;

    RejoinBackoff(long nowNanos) {
        this(Duration.ofSeconds(5), Duration.ofMinutes(2), nowNanos);
    }

    /** A return waits {@code delayPerRemoval} for each earlier removal within {@code window}. */
    RejoinBackoff(Duration delayPerRemoval, Duration window, long nowNanos) {
        delayPerRemovalNanos = delayPerRemoval.toNanos();
        removals = new RecentEvents(window);
        earliestRejoinNanos = nowNanos;
    }

    void recordRemoval(long nowNanos) {
        earliestRejoinNanos = nowNanos + removals.countEvents(nowNanos) * delayPerRemovalNanos;
        removals.recordEvent(nowNanos);
    }

    boolean allowsRejoin(long nowNanos) {
        return nowNanos - earliestRejoinNanos >= 0;
    }
}
