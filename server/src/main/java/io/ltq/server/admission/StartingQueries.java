package io.ltq.server.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;

/**
 * Limits the queries that are admitted but not yet accepted, while the JVM is cold. Their cost is that of the call, not
 * of documents, so the {@link WorkWindow} does not bound it. As in TCP's slow start, the limit grows with each query that
 * starts without delay. It never falls, so a stall of the disk causes no refusals on a node that has shown its capacity.
 * See journal/bugs/cold-keyed-queries-late.md. Thread-safe.
 */
final class StartingQueries {
    /** About half a second of a cold core's time. */
    private static final int INITIAL_LIMIT_PER_CORE = 16;

    private static final Duration MAX_FAST_START = Duration.ofMillis(100);
    private static final double FAST_START_INCREMENT = 0.5;

    /** Lifts the limit in the end also where every start is slow, as with a slow disk. */
    private static final double DELAYED_START_INCREMENT = 0.02;

    private final Multiset<String> users = HashMultiset.create();
    private double limit;

    StartingQueries(int coreCount) {
        limit = INITIAL_LIMIT_PER_CORE * coreCount;
    }

    /** For a {@code user} without a starting query, each other user counts once, so that one user cannot exclude the rest. */
    synchronized boolean hasRoom(String user) {
        return 1 + (users.contains(user) ? users.size() : users.elementSet().size()) <= limit;
    }

    synchronized void addQuery(String user) {
        users.add(user);
    }

    synchronized void removeQuery(String user) {
        users.remove(user);
    }

    /** Records a query that was accepted {@code startDuration} after its admission. */
    synchronized void recordAcceptance(Duration startDuration) {
        limit += startDuration.compareTo(MAX_FAST_START) <= 0 ? FAST_START_INCREMENT : DELAYED_START_INCREMENT;
    }
}
