package io.ltq.cluster.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the events in a sliding window. Confined to the membership thread. */
final class RecentEvents {
    private final long windowNanos;
    private final Deque<Long> eventTimes = new ArrayDeque<>();

    RecentEvents(Duration window) {
        windowNanos = window.toNanos();
    }

    void recordEvent(long nowNanos) {
        eventTimes.add(nowNanos);
    }

    int countEvents(long nowNanos) {
        eventTimes.removeIf(eventNanos -> nowNanos - eventNanos > windowNanos);
        return eventTimes.size();
    }
}
