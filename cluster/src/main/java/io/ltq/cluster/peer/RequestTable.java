package io.ltq.cluster.peer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The open requests of one connection, by slot. The slot travels with the request and its result, so a result needs no
 * hash lookup. A closed session's slots are reused at once; the session id tells its late results apart. Thread-safe.
 */
final class RequestTable {
    /** Bounds what one executor can make an owner queue, results included. */
    static final int CAPACITY = 1 << 16;

    static final int FULL = -1;

    private final List<@Nullable OpenRequest> requests = new ArrayList<>();
    private final LongArrayList sessionIds = new LongArrayList();
    private final LongArrayList sendTimes = new LongArrayList();

    /** A stack, so that the slots in use stay few and cached. */
    private final IntArrayList freeSlots = new IntArrayList();

    /** Returns the request's slot, or {@link #FULL}. */
    synchronized int addRequest(OpenRequest request, long sentNanos) {
        if (freeSlots.isEmpty()) {
            if (requests.size() == CAPACITY) {
                return FULL;
            }
            freeSlots.push(requests.size());
            requests.add(null);
            sessionIds.add(0);
            sendTimes.add(0);
        }
        int slot = freeSlots.popInt();
        requests.set(slot, request);
        sessionIds.set(slot, request.session().getId());
        sendTimes.set(slot, sentNanos);
        return slot;
    }

    /** Returns null if the session was closed. */
    synchronized @Nullable OpenRequest findRequest(long sessionId, int slot) {
        return sessionIds.getLong(slot) == sessionId ? requests.get(slot) : null;
    }

    synchronized @Nullable OpenRequest removeRequest(long sessionId, int slot) {
        OpenRequest request = findRequest(sessionId, slot);
        if (request != null) {
            requests.set(slot, null);
            freeSlots.push(slot);
        }
        return request;
    }

    synchronized void removeSession(long sessionId) {
        for (int slot = 0; slot < sessionIds.size(); slot++) {
            if (sessionIds.getLong(slot) == sessionId) {
                removeRequest(sessionId, slot);
            }
        }
    }

    synchronized int getFreeCount() {
        return CAPACITY - requests.size() + freeSlots.size();
    }

    /** Passes each request and its send time to {@code action}, which must not send a message. */
    synchronized void forEachRequest(ObjLongConsumer<OpenRequest> action) {
        for (int slot = 0; slot < requests.size(); slot++) {
            OpenRequest request = requests.get(slot);
            if (request != null) {
                action.accept(request, sendTimes.getLong(slot));
            }
        }
    }
}
