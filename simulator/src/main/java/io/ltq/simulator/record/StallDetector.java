package io.ltq.simulator.record;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Detects the periods in which an event loop did not run, from the lateness of its ticks. Requests that arrive during
 * a stall are all recorded at its end, which can resemble a burst by the client. Confined to that event loop.
 */
public final class StallDetector {
    private static final long MIN_STALL_MICROS = 20_000;
    private static final long HISTORY_MICROS = 2_000_000;

    private record Stall(long endMicros, long durationMicros) {}

    private final Deque<Stall> recentStalls = new ArrayDeque<>();
    private final long tickMicros;
    private long lastTickMicros;
    private long stallCount;
    private long maxStallMicros;

    public StallDetector(long tickMicros, long nowMicros) {
        this.tickMicros = tickMicros;
        lastTickMicros = nowMicros;
    }

    public void recordTick(long nowMicros) {
        long latenessMicros = getLatenessMicros(nowMicros);
        lastTickMicros = nowMicros;
        maxStallMicros = Math.max(maxStallMicros, latenessMicros);
        if (latenessMicros >= MIN_STALL_MICROS) {
            stallCount++;
            recentStalls.add(new Stall(nowMicros, latenessMicros));
        }
        while (!recentStalls.isEmpty() && nowMicros - recentStalls.getFirst().endMicros() > HISTORY_MICROS) {
            recentStalls.removeFirst();
        }
    }

    /** Includes a stall that no tick has followed yet, because an event loop reads its sockets first. */
    long getRecentStallMillis(long nowMicros) {
        long longestMicros =
                recentStalls.stream().mapToLong(Stall::durationMicros).max().orElse(0);
        return Math.max(longestMicros, getLatenessMicros(nowMicros)) / 1_000;
    }

    public long getStallCount() {
        return stallCount;
    }

    public long getMaxStallMillis() {
        return maxStallMicros / 1_000;
    }

    public void resetCounters() {
        stallCount = 0;
        maxStallMicros = 0;
    }

    private long getLatenessMicros(long nowMicros) {
        return nowMicros - lastTickMicros - tickMicros;
    }
}
