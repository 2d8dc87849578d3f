package io.ltq.fetch.http;

import io.ltq.engine.memory.MemoryAccount;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.List;

/**
 * The heap for the large bodies in transfer: one limit for windows that are reserved before a server may fill them, and an equal one
 * for bytes that arrive within an initial window. A user's windows must leave as much free as they hold, so other users' bodies
 * still pass. One body at a time may be exempt, which guarantees progress. See journal/http-bystanders.md. Thread-safe.
 */
final class BodyBudget {
    /** A window need not leave more than this multiple of itself free, so a user's large bodies do not block their smaller ones. */
    private static final int MAX_HEADROOM_FACTOR = 16;

    private final Object2LongOpenHashMap<String> windowBytesByUser = new Object2LongOpenHashMap<>();
    private final MemoryAccount windows;
    private final MemoryAccount arrivals;
    private boolean exemptionTaken;

    BodyBudget(long limitBytes) {
        windows = MemoryAccount.ofWorkingMemory("transfer_windows", limitBytes / 4, limitBytes);
        arrivals = MemoryAccount.ofWorkingMemory("transfer_arrivals", limitBytes / 4, limitBytes);
    }

    List<MemoryAccount> listMemoryAccounts() {
        return List.of(windows, arrivals);
    }

    /** Raises one body's window from {@code heldBytes} to {@code targetBytes}. */
    synchronized boolean tryReserveWindow(String user, long heldBytes, long targetBytes) {
        long increment = targetBytes - heldBytes;
        long headroomBytes = Math.min(windowBytesByUser.getLong(user) + increment, MAX_HEADROOM_FACTOR * targetBytes);
        if (!windows.hasRoom(increment + headroomBytes)) {
            return false;
        }
        windows.addUsage(increment);
        windowBytesByUser.addTo(user, increment);
        return true;
    }

    synchronized boolean tryReserveArrived(long byteCount) {
        boolean available = arrivals.hasRoom(byteCount);
        arrivals.addUsage(available ? byteCount : 0);
        return available;
    }

    synchronized boolean tryTakeExemption() {
        boolean available = !exemptionTaken;
        exemptionTaken = true;
        return available;
    }

    synchronized void releaseBody(String user, long windowBytes, long arrivedBytes, boolean exempt) {
        windows.addUsage(-windowBytes);
        arrivals.addUsage(-arrivedBytes);
        exemptionTaken &= !exempt;
        if (windowBytes > 0 && windowBytesByUser.addTo(user, -windowBytes) == windowBytes) {
            windowBytesByUser.removeLong(user);
        }
    }
}
