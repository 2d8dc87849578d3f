package io.ltq.engine.execution;

import java.util.PriorityQueue;
import java.util.Queue;

/** The queries that wait for one executor, by earliest deadline and then by arrival. Thread-safe. */
final class SliceQueue {
    private record Entry(SliceScheduler scheduler, long deadlineNanos, long sequenceNumber)
            implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return Long.signum(
                    deadlineNanos == other.deadlineNanos
                            ? sequenceNumber - other.sequenceNumber
                            : deadlineNanos - other.deadlineNanos);
        }
    }

    private final Queue<Entry> entries = new PriorityQueue<>();
    private final SharedTick tick = new SharedTick();
    private long nextSequenceNumber;

    SharedTick getTick() {
        return tick;
    }

    synchronized void addScheduler(SliceScheduler scheduler, long deadlineNanos) {
        entries.add(new Entry(scheduler, deadlineNanos, nextSequenceNumber++));
    }

    /** Each call must follow its own call of {@link #addScheduler}. */
    synchronized SliceScheduler removeEarliest() {
        return entries.remove().scheduler();
    }
}
