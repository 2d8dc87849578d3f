package io.ltq.cluster.peer.transport;

import static io.ltq.cluster.ClusterTimes.SILENCE_TIMEOUT;
import static io.ltq.cluster.ClusterTimes.TICK_INTERVAL;

/**
 * Decides when one end of a connection sends heartbeats, and for how long the other end has been silent. It counts ticks,
 * not time, so that a pause of this process does not make its peers look silent. See journal/idle-cost.md.
 *
 * <p>A connection in use has a heartbeat every {@link #MIN_INTERVAL_TICKS}. The idle connections of a node share {@link
 * #IDLE_HEARTBEATS_PER_TICK}, and each heartbeat announces the next. A message in either direction cancels that
 * announcement, so a request reveals a silent peer as soon as it does on a busy connection.
 *
 * <p>Confined to the connection's event loop, except for {@link #recordUse} and {@link #getSilentTickCount}.
 */
final class HeartbeatTimer {
    static final int NOT_DUE = 0;

    private static final int MIN_INTERVAL_TICKS = 2;
    private static final int IDLE_HEARTBEATS_PER_TICK = 5;

    /** An announcement that arrives this soon after a use may have been sent before the peer saw that use. */
    private static final long CROSSING_TICKS = SILENCE_TIMEOUT.dividedBy(TICK_INTERVAL);

    /** Exceeds the peer's {@link #CROSSING_TICKS} even after a transit time and a pause that are each just below the timeout. */
    private static final long IDLE_TICKS = 3 * CROSSING_TICKS + MIN_INTERVAL_TICKS;

    private final int phase;
    private long tickCount;
    private long lastUseTick;
    private long nextHeartbeatTick;
    private volatile boolean wasUsed;

    /** The part of the peer's announced interval that exceeds the minimum. */
    private int graceTickCount;

    /** Negative until the grace has passed. */
    private volatile int silentTickCount;

    /** Distinct values of {@code phase} spread a node's heartbeats over the ticks, so that it soon notices its own isolation. */
    HeartbeatTimer(int phase) {
        this.phase = phase;
    }

    /** Records a message, sent or received, that is not part of a heartbeat. */
    void recordUse() {
        if (!wasUsed) {
            wasUsed = true;
        }
    }

    void recordInput() {
        silentTickCount = -graceTickCount;
    }

    /** Records a heartbeat that announced the next one in {@code intervalTicks}. */
    void recordHeartbeat(int intervalTicks) {
        graceTickCount = tickCount - lastUseTick < CROSSING_TICKS ? 0 : intervalTicks - MIN_INTERVAL_TICKS;
        recordInput();
    }

    /** Returns the interval in ticks for the heartbeat that is due now to announce, or {@link #NOT_DUE}. */
    int advanceTick(int peerCount) {
        tickCount++;
        int silentTicks = silentTickCount;
        if (wasUsed) {
            wasUsed = false;
            lastUseTick = tickCount;
            graceTickCount = 0;
            silentTicks = Math.max(0, silentTicks);
            if (nextHeartbeatTick - tickCount >= MIN_INTERVAL_TICKS) {
                nextHeartbeatTick = tickCount;
            }
        }
        silentTickCount = silentTicks + 1;
        if (tickCount < nextHeartbeatTick) {
            return NOT_DUE;
        }
        int periodTicks = tickCount - lastUseTick < IDLE_TICKS ? 1 : Math.max(1, peerCount / IDLE_HEARTBEATS_PER_TICK);
        int intervalTicks = Math.max(MIN_INTERVAL_TICKS, periodTicks - Math.floorMod(tickCount + phase, periodTicks));
        nextHeartbeatTick = tickCount + intervalTicks;
        return intervalTicks;
    }

    /** Returns the ticks since the last input, without those that the peer had announced. */
    int getSilentTickCount() {
        return Math.max(0, silentTickCount);
    }
}
