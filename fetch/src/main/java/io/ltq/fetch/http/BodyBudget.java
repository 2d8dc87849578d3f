package io.ltq.fetch.http;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * The heap for the large bodies in transfer: one limit for windows that are reserved before a server may fill them, and an equal one
 * for bytes that arrive within an initial window. A user's windows must leave as much free as they hold, so other users' bodies
 * still pass. One body at a time may be exempt, which guarantees progress. See journal/http-bystanders.md. Thread-safe.
 */
final class BodyBudget {
    /** A window need not leave more than this multiple of itself free, so a user's large bodies do not block their smaller ones. */
    private static final int MAX_HEADROOM_FACTOR = 16;

    private final Object2LongOpenHashMap<String> windowBytesByUser = new Object2LongOpenHashMap<>();
    private long freeWindowBytes;
    private long freeArrivalBytes;
    private boolean exemptionTaken;

    BodyBudget(long limitBytes) {
        freeWindowBytes = limitBytes;
        freeArrivalBytes = limitBytes;
    }

    /** Raises one body's window from {@code heldBytes} to {@code targetBytes}. */
    synchronized boolean tryReserveWindow(String user, long heldBytes, long targetBytes) {
        long increment = targetBytes - heldBytes;
        long headroomBytes = Math.min(windowBytesByUser.getLong(user) + increment, MAX_HEADROOM_FACTOR * targetBytes);
        if (freeWindowBytes - increment < headroomBytes) {
            return false;
        }
        freeWindowBytes -= increment;
        windowBytesByUser.addTo(user, increment);
        return true;
    }

    synchronized boolean tryReserveArrived(long byteCount) {
        boolean available = freeArrivalBytes >= byteCount;
        freeArrivalBytes -= available ? byteCount : 0;
        return available;
    }

    synchronized boolean tryTakeExemption() {
        boolean available = !exemptionTaken;
        exemptionTaken = true;
        return available;
    }

    synchronized void releaseBody(String user, long windowBytes, long arrivedBytes, boolean exempt) {
        freeWindowBytes += windowBytes;
        freeArrivalBytes += arrivedBytes;
        exemptionTaken &= !exempt;
        if (windowBytes > 0 && windowBytesByUser.addTo(user, -windowBytes) == windowBytes) {
            windowBytesByUser.removeLong(user);
        }
    }
}
