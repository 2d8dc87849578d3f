package io.ltq.cluster.membership;

import java.time.Duration;

/** Delays the return of a node that is removed repeatedly, since each removal pauses pods. Confined to the membership thread. */
final class RejoinBackoff {
    private static final Duration DELAY_PER_EARLIER_REMOVAL = Duration.ofSeconds(5);

    private final RecentEvents removals = new RecentEvents(Duration.ofMinutes(2));
    private long earliestRejoinNanos;

    RejoinBackoff(long nowNanos) {
        earliestRejoinNanos = nowNanos;
    }

    void recordRemoval(long nowNanos) {
        earliestRejoinNanos = nowNanos + removals.countEvents(nowNanos) * DELAY_PER_EARLIER_REMOVAL.toNanos();
        removals.recordEvent(nowNanos);
    }

    boolean allowsRejoin(long nowNanos) {
        return nowNanos - earliestRejoinNanos >= 0;
    }
}
