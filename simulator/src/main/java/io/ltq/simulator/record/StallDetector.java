package io.ltq.simulator.record;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Detects the periods in which a thread did not run, from the lateness of its ticks. Requests that arrive during a
 * stall of an event loop are all recorded at its end, which can resemble a burst by the client. Confined to that thread.
 */
public final class StallDetector {
    private static final long MIN_STALL_MILLIS = 20;
    private static final long HISTORY_MILLIS = 2_000;

    /** With the cap on their number, this keeps a report small enough to be fetched every second. */
    private static final long MIN_LONG_STALL_MILLIS = 100;

    private static final int MAX_LONG_STALL_COUNT = 200;

    private final Deque<Stall> recentStalls = new ArrayDeque<>();
    private final Queue<Stall> longStalls = new PriorityQueue<>(Comparator.comparingLong(Stall::durationMillis));
    private final long tickMicros;
    private long lastTickMicros;
    private long stallCount;
    private long maxStallMillis;

    /** All times are microseconds since the epoch, on a clock that never jumps. */
    public StallDetector(long tickMicros, long nowMicros) {
        this.tickMicros = tickMicros;
        lastTickMicros = nowMicros;
    }

    public void recordTick(long nowMicros) {
        long nowMillis = nowMicros / 1_000;
        long latenessMillis = getLatenessMillis(nowMicros);
        lastTickMicros = nowMicros;
        maxStallMillis = Math.max(maxStallMillis, latenessMillis);
        if (latenessMillis >= MIN_STALL_MILLIS) {
            recordStall(new Stall(nowMillis - latenessMillis, latenessMillis));
        }
        while (!recentStalls.isEmpty()
                && nowMillis - recentStalls.getFirst().computeEndEpochMillis() > HISTORY_MILLIS) {
            recentStalls.removeFirst();
        }
    }

    /** Includes a stall that no tick has followed yet, because an event loop reads its sockets first. */
    long getRecentStallMillis(long nowMicros) {
        long longestMillis =
                recentStalls.stream().mapToLong(Stall::durationMillis).max().orElse(0);
        return Math.max(longestMillis, getLatenessMillis(nowMicros));
    }

    public long getStallCount() {
        return stallCount;
    }

    public long getMaxStallMillis() {
        return maxStallMillis;
    }

    /** Returns the 200 longest stalls of at least 100 ms, in no particular order. */
    public List<Stall> listLongStalls() {
        return List.copyOf(longStalls);
    }

    public void resetCounters() {
        stallCount = 0;
        maxStallMillis = 0;
        longStalls.clear();
    }

    private void recordStall(Stall stall) {
        stallCount++;
        recentStalls.add(stall);
        if (stall.durationMillis() >= MIN_LONG_STALL_MILLIS) {
            longStalls.add(stall);
        }
        if (longStalls.size() > MAX_LONG_STALL_COUNT) {
            longStalls.remove();
        }
    }

    private long getLatenessMillis(long nowMicros) {
        return (nowMicros - lastTickMicros - tickMicros) / 1_000;
    }
}
