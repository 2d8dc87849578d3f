package io.ltq.cluster.peer;

import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.BodyBudget;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The large bodies that the executor of one connection may still read. An owner can receive and decode bodies faster than
 * it sends them, so they count toward the node's {@link BodyBudget}. A body without room is dropped, and its request is
 * returned to the executor once room is reserved for it. Thread-safe.
 */
final class AnnouncedBodies {
    static final long NO_BODY_ID = -1;

    /** A returned request may go to another owner, or get a response without a large body. */
    private static final long RESERVATION_LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

    private record Body(byte[] bytes, BodyBudget.Account account, int holdId) {}

    private record Reservation(int holdId, long createdAtNanos) {}

    private final BodyBudget budget;
    private final TimeSource time;
    private final Long2ObjectMap<Body> bodiesById = new Long2ObjectOpenHashMap<>();
    private long nextBodyId;

    AnnouncedBodies(BodyBudget budget, TimeSource time) {
        this.budget = budget;
        this.time = time;
    }

    Session openSession() {
        return new Session();
    }

    synchronized byte[] getBody(long bodyId) {
        return bodiesById.get(bodyId).bytes();
    }

    synchronized void releaseBody(long bodyId) {
        Body body = bodiesById.remove(bodyId);
        body.account().releaseRequest(body.holdId());
    }

    /** Requires that all sessions are closed. */
    synchronized void releaseAllBodies() {
        for (long bodyId : bodiesById.keySet().toLongArray()) {
            releaseBody(bodyId);
        }
    }

    /** The share of one query. */
    final class Session {
        private final BodyBudget.Account account = budget.openAccount();

        /** Any body may use one, because a returned request can come back with another number. */
        private final Queue<Reservation> reservations = new ConcurrentLinkedQueue<>();

        private int nextHoldId;

        /** Returns the id of the stored body, or {@link #NO_BODY_ID} if {@code returnAction} will run, on any thread, instead. */
        long addBody(byte[] bytes, Runnable returnAction) {
            synchronized (AnnouncedBodies.this) {
                Reservation reservation = reservations.poll();
                int holdId = reservation == null ? nextHoldId++ : reservation.holdId();
                if (account.tryHoldBody(holdId, bytes)) {
                    bodiesById.put(nextBodyId, new Body(bytes, account, holdId));
                    return nextBodyId++;
                }
                account.reserveBytes(holdId, bytes.length, () -> {
                    reservations.add(new Reservation(holdId, time.getNanos()));
                    returnAction.run();
                });
                return NO_BODY_ID;
            }
        }

        void releaseExpiredReservations() {
            for (Reservation reservation : List.copyOf(reservations)) {
                if (time.getNanos() - reservation.createdAtNanos() >= RESERVATION_LIFETIME_NANOS
                        && reservations.remove(reservation)) {
                    account.releaseRequest(reservation.holdId());
                }
            }
        }

        /** Returns the time that the query has lost because other queries' bodies filled the budget. */
        long getWaitNanos() {
            return account.getWaitNanos();
        }

        /** The stored bodies stay until the executor releases them. */
        void close() {
            account.stopHolding();
        }
    }
}
