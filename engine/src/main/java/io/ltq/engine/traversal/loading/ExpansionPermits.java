package io.ltq.engine.traversal.loading;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reserves memory for the queries of a node that take in a very large document. Going through a hub multiplies a query's
 * memory on a single response, after admission, so such queries take turns. A permit starts with room for the largest hub,
 * and shrinks to what its query turns out to need. A user who holds a permit leaves room for another user's. Thread-safe.
 */
public final class ExpansionPermits {
    /** Almost twice the 80 MB of a query that goes through 200,000 links: room for longer IRIs and other queries. */
    static final long MAX_PERMIT_BYTES = 150L << 20;

    /** One query's reservation, or its request for one. */
    static final class Permit {
        final CompletableFuture<Void> grant = new CompletableFuture<>();
        private final String user;
        private long reservedBytes;

        private Permit(String user) {
            this.user = user;
        }
    }

    private final long maxBytes;
    private final Set<Permit> waitingPermits = new LinkedHashSet<>();
    private final Set<Permit> grantedPermits = new LinkedHashSet<>();
    private long reservedBytes;

    /** {@code maxBytes} is the heap for all running queries. */
    public ExpansionPermits(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public synchronized int getWaitingCount() {
        return waitingPermits.size();
    }

    /** Returns a permit that must be passed to {@link #releasePermit}, whether or not it has been granted. */
    Permit requestPermit(String user) {
        Permit permit = new Permit(user);
        synchronized (this) {
            waitingPermits.add(permit);
        }
        grantPermits();
        return permit;
    }

    /** Sets the size of {@code permit}, if it is granted, without waiting for room. */
    void resizePermit(Permit permit, long expectedBytes) {
        synchronized (this) {
            if (grantedPermits.contains(permit)) {
                setReservedBytes(permit, Math.min(expectedBytes, MAX_PERMIT_BYTES));
            }
        }
        grantPermits();
    }

    void releasePermit(Permit permit) {
        synchronized (this) {
            waitingPermits.remove(permit);
            grantedPermits.remove(permit);
            setReservedBytes(permit, 0);
        }
        grantPermits();
    }

    private void grantPermits() {
        reserveWaitingPermits().forEach(permit -> permit.grant.complete(null));
    }

    private synchronized List<Permit> reserveWaitingPermits() {
        List<Permit> permits = new ArrayList<>();
        for (Iterator<Permit> iterator = waitingPermits.iterator(); iterator.hasNext() && hasRoom(0); ) {
            Permit permit = iterator.next();
            boolean isHolder = grantedPermits.stream().anyMatch(granted -> granted.user.equals(permit.user));
            if (!isHolder || hasRoom(Math.min(MAX_PERMIT_BYTES, maxBytes / 4))) {
                iterator.remove();
                grantedPermits.add(permit);
                setReservedBytes(permit, MAX_PERMIT_BYTES);
                permits.add(permit);
            }
        }
        return permits;
    }

    private boolean hasRoom(long headroomBytes) {
        return grantedPermits.isEmpty() || reservedBytes + MAX_PERMIT_BYTES + headroomBytes <= maxBytes;
    }

    private void setReservedBytes(Permit permit, long byteCount) {
        reservedBytes += byteCount - permit.reservedBytes;
        permit.reservedBytes = byteCount;
    }
}
