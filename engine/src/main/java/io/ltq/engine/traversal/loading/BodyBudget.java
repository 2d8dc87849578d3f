package io.ltq.engine.traversal.loading;

import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.spi.TimeSource;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bodies that wait on one node, as for a parser or a context. A body's size is unknown when it is requested, so
 * backpressure has two stages: a query that holds or expects a quarter of the budget sends no requests, and a body that
 * arrives beyond half of it, or beyond the whole for the node, is dropped and requested once more after its space is
 * reserved.
 *
 * <p>Invariant: the held and reserved bytes exceed the budget only by a single body, or by the growth of one that was
 * requested again. An array that several queries hold counts once. Thread-safe: all state is guarded by this object.
 */
public final class BodyBudget {
    private static final int QUERY_SHARE_DIVISOR = 2;
    private static final int BACKLOG_DIVISOR = 4;

    /** {@code body} is null for a reservation. {@code chargedBytes} is 0 if another query held the array first. */
    private record Hold(byte @Nullable [] body, int chargedBytes) {}

    private record Waiter(int requestId, int byteCount, Runnable action) {}

    private final MemoryAccount memory;
    private final TimeSource timeSource;
    private final IdentityHashMap<byte[], Integer> holderCounts = new IdentityHashMap<>();
    /** In the order of their turns. */
    private final Set<Account> waitingAccounts = new LinkedHashSet<>();

    public BodyBudget(long maxBytes, TimeSource timeSource) {
        memory = MemoryAccount.ofWorkingMemory("bodies", maxBytes / 4, maxBytes);
        this.timeSource = timeSource;
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    public long getUsedBytes() {
        return memory.getUsedBytes();
    }

    public Account openAccount() {
        return new Account();
    }

    /** Grants one reservation to each account in turn. An account that needs the node's space keeps its turn. */
    private void grantReservations() {
        for (Iterator<Account> accounts = waitingAccounts.iterator(); accounts.hasNext(); ) {
            Account account = accounts.next();
            Waiter waiter = account.waiters.element();
            if (!account.hasRoom(waiter.byteCount())) {
                continue;
            }
            if (!hasNodeRoom(waiter.byteCount())) {
                return;
            }
            accounts.remove();
            account.waiters.remove();
            memory.addUsage(waiter.byteCount());
            account.addHold(waiter.requestId(), new Hold(null, waiter.byteCount()));
            if (!account.waiters.isEmpty()) {
                waitingAccounts.add(account);
            }
            waiter.action().run();
            accounts = waitingAccounts.iterator();
        }
    }

    private boolean hasNodeRoom(int byteCount) {
        return memory.getUsedBytes() == 0 || memory.hasRoom(byteCount);
    }

    /** The bodies of one query, by request id. */
    public final class Account {
        private final Int2ObjectMap<Hold> holds = new Int2ObjectOpenHashMap<>();
        private final Queue<Waiter> waiters = new ArrayDeque<>();
        private final WaitTimer waitTimer = new WaitTimer(timeSource);
        private volatile long chargedBytes;
        private volatile boolean hasHolds;
        private boolean isClosed;

        /** Holds {@code body} if it fits, or if the request already has a hold or a reservation. */
        public boolean tryHoldBody(int requestId, byte[] body) {
            synchronized (BodyBudget.this) {
                boolean isShared = holderCounts.containsKey(body);
                boolean fits = isShared || (hasRoom(body.length) && hasNodeRoom(body.length));
                if (isClosed || !(fits || holds.containsKey(requestId))) {
                    return false;
                }
                removeHold(requestId);
                boolean isFirstHolder = holderCounts.merge(body, 1, Integer::sum) == 1;
                memory.addUsage(isFirstHolder ? body.length : 0);
                addHold(requestId, new Hold(body, isFirstHolder ? body.length : 0));
                return true;
            }
        }

        /** Runs {@code action}, which must not block, on any thread once {@code byteCount} bytes are reserved. */
        public void reserveBytes(int requestId, int byteCount, Runnable action) {
            synchronized (BodyBudget.this) {
                if (!isClosed) {
                    waiters.add(new Waiter(requestId, byteCount, action));
                    waitingAccounts.add(this);
                    updateWaitTimer();
                    grantReservations();
                }
            }
        }

        /** Releases the hold or reservation of {@code requestId}, if it has one. */
        public void releaseRequest(int requestId) {
            synchronized (BodyBudget.this) {
                if (removeHold(requestId)) {
                    grantReservations();
                }
            }
        }

        /** Returns the most that the query may hold in several bodies. */
        long getShareBytes() {
            return memory.getLimitBytes() / QUERY_SHARE_DIVISOR;
        }

        boolean hasHolds() {
            return hasHolds;
        }

        long getChargedBytes() {
            return chargedBytes;
        }

        /** {@code expectedBytes} is the size of the responses that the query has requested and not yet read. */
        boolean isBacklogged(long expectedBytes) {
            return chargedBytes + expectedBytes > memory.getLimitBytes() / BACKLOG_DIVISOR;
        }

        /** Returns the time that the query has lost because other queries held space of its share that it needed. */
        public long getWaitNanos() {
            return waitTimer.getTotalNanos();
        }

        void close() {
            closeAccount(true);
        }

        /** Releases the reservations and refuses further bodies. Those that are held stay until {@link #releaseRequest}. */
        public void stopHolding() {
            closeAccount(false);
        }

        private void closeAccount(boolean releasesBodies) {
            synchronized (BodyBudget.this) {
                isClosed = true;
                waiters.clear();
                waitingAccounts.remove(this);
                for (int requestId : holds.keySet().toIntArray()) {
                    if (releasesBodies || holds.get(requestId).body() == null) {
                        removeHold(requestId);
                    }
                }
                grantReservations();
            }
        }

        private boolean hasRoom(int byteCount) {
            return chargedBytes == 0 || chargedBytes + byteCount <= getShareBytes();
        }

        private void addHold(int requestId, Hold hold) {
            holds.put(requestId, hold);
            addCharge(hold.chargedBytes());
        }

        private boolean removeHold(int requestId) {
            Hold hold = holds.remove(requestId);
            if (hold == null) {
                return false;
            }
            if (hold.body() == null) {
                memory.addUsage(-hold.chargedBytes());
            } else if (holderCounts.merge(hold.body(), -1, Integer::sum) == 0) {
                holderCounts.remove(hold.body());
                memory.addUsage(-hold.body().length);
            }
            addCharge(-hold.chargedBytes());
            return true;
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the budget's lock.
        private void addCharge(int byteCount) {
            chargedBytes += byteCount;
            hasHolds = !holds.isEmpty();
            updateWaitTimer();
        }

        private void updateWaitTimer() {
            Waiter waiter = waiters.peek();
            boolean waitsForOthers = waiter != null && hasRoom(waiter.byteCount());
            waitTimer.setWaitShare(
                    waitsForOthers
                            ? 1 - (double) chargedBytes * QUERY_SHARE_DIVISOR / (double) memory.getLimitBytes()
                            : 0);
        }
    }
}
