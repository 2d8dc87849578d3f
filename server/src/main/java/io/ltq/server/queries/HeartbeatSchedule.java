package io.ltq.server.queries;

import io.ltq.engine.execution.EventCursor;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a stream gets its next {@code progress} event. From half the interval on, the event joins another write,
 * which saves a packet. Otherwise it is due at a tick that all streams share, which saves a wake-up. Not thread-safe.
 */
final class HeartbeatSchedule {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(EventCursor.PROGRESS_INTERVAL_MILLIS);
    static final long TICK_NANOS = INTERVAL_NANOS / 4;

    private long lastHeartbeatNanos;

    HeartbeatSchedule(long nowNanos) {
        lastHeartbeatNanos = nowNanos;
    }

    /** Returns whether a heartbeat should be sent now, and if so counts it as sent. */
    boolean tryStartHeartbeat(long nowNanos, boolean hasOtherEvents) {
        boolean isDue =
                hasOtherEvents ? nowNanos - lastHeartbeatNanos >= INTERVAL_NANOS / 2 : getDelayNanos(nowNanos) <= 0;
        if (isDue) {
            lastHeartbeatNanos = nowNanos;
        }
        return isDue;
    }

    /** Returns the time until the last tick within the interval. */
    long getDelayNanos(long nowNanos) {
        return lastHeartbeatNanos - Math.floorMod(lastHeartbeatNanos, TICK_NANOS) + INTERVAL_NANOS - nowNanos;
    }
}
