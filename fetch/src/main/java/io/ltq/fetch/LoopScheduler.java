package io.ltq.fetch;

import static io.ltq.fetch.FetchTimes.MIN_TICK_NANOS;
import static io.ltq.fetch.FetchTimes.TICK_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of paced event loops on as few threads as keep them punctual. Loops that follow each other on one thread share
 * its wake-up, and find their code and each other's batches in that core's cache. See journal/shared-loop-threads.md.
 *
 * <p>Each paced loop lends its own thread to the scheduler, so under load every loop has one. A thread takes the loop that has been
 * due for longest, unless a running thread will reach it in time. Of the sleeping threads, the <em>leader</em>
 * wakes for the next step. The <em>standby</em> wakes periodically, in case a running thread or the leader has lost its core.
 *
 * <p>Invariant: while a loop waits, a thread is awake, or the leader wakes by the time of that loop's step. Thread-safe.
 */
public final class LoopScheduler {
    /** For how long a due loop waits for a running thread before it is overdue. */
    private static final long MAX_DELAY_NANOS = MIN_TICK_NANOS;

    private static final long STANDBY_PERIOD_NANOS = TICK_NANOS;

    private static final int STEP_SMOOTHING_FACTOR = 4;

    private enum LoopState {
        WAITING,
        RUNNING,
        /** The pacing has ended, and the loop belongs to its own thread again. */
        RETURNED
    }

    /** One period of a loop's pacing, and the thread that it lends. Guarded by the scheduler. */
    static final class Entry {
        private final PacedEventLoop loop;
        private final Thread thread = Thread.currentThread();

        private LoopState state = LoopState.RUNNING;
        private long dueNanos;
        private long stepStartNanos;
        private long meanStepNanos;
        private boolean idle;

        /** The entry whose loop {@link #thread} runs. */
        private @Nullable Entry runningEntry;

        private boolean sleeping;
        private long wakeNanos;

        /** A thread that {@link #thread} must unpark once it has released the lock. */
        private @Nullable Thread wokenThread;

        /** To be called on the own thread of {@code loop}. */
        Entry(PacedEventLoop loop) {
            this.loop = loop;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    private @Nullable Entry leader;
    private @Nullable Entry standby;

    /** Runs steps on the thread of {@code own}, which has just run its loop, until the pacing of that loop ends. */
    void runLoops(Entry own) {
        addEntry(own);
        while (true) {
            boolean isReturned = !selectAction(own);
            LockSupport.unpark(own.wokenThread);
            own.wokenThread = null;
            if (isReturned) {
                return;
            }
            if (own.runningEntry != null) {
                own.runningEntry.loop.runStep();
            } else {
                LockSupport.parkNanos(this, own.wakeNanos - System.nanoTime());
            }
        }
    }

    /** Makes the loop of {@code entry} run the tasks that are queued now. Returns false if its pacing has ended. */
    boolean tryWakeLoop(Entry entry) {
        Thread wokenThread = null;
        synchronized (this) {
            if (entry.state != LoopState.WAITING) {
                return entry.state == LoopState.RUNNING;
            }
            long nowNanos = System.nanoTime();
            if (containsThread(Thread.currentThread())) {
                entry.dueNanos = nowNanos + Math.min(0, entry.dueNanos - nowNanos);
            } else if (!isOverdue(entry, nowNanos)) {
                entry.dueNanos = nowNanos - MAX_DELAY_NANOS;
                wokenThread = claimSleepingThread();
            }
        }
        LockSupport.unpark(wokenThread);
        return true;
    }

    private synchronized void addEntry(Entry own) {
        entries.add(own);
        beginStep(own, own, System.nanoTime());
    }

    /** Ends the thread's step or sleep, and assigns it the next of those. Returns false if its own loop is returned instead. */
    private synchronized boolean selectAction(Entry own) {
        long nowNanos = System.nanoTime();
        endSleep(own);
        endStep(own, nowNanos);
        if (own.state == LoopState.RETURNED) {
            entries.remove(own);
            wakeThreadIfNeeded(own, nowNanos);
            return false;
        }
        Entry next = findNextEntry();
        if (next != null && nowNanos - next.dueNanos >= 0 && needsThread(next, nowNanos)) {
            beginStep(own, next, nowNanos);
            wakeThreadIfNeeded(own, nowNanos);
        } else {
            beginSleep(own, next, nowNanos);
        }
        return true;
    }

    private void beginStep(Entry own, Entry next, long nowNanos) {
        own.runningEntry = next;
        next.state = LoopState.RUNNING;
        next.stepStartNanos = nowNanos;
    }

    private void endStep(Entry own, long nowNanos) {
        Entry ended = own.runningEntry;
        if (ended == null) {
            return;
        }
        own.runningEntry = null;
        ended.meanStepNanos += (nowNanos - ended.stepStartNanos - ended.meanStepNanos) / STEP_SMOOTHING_FACTOR;
        ended.idle = ended.loop.isIdle();
        // A returned loop would wait for the step that its thread is running.
        boolean endsPacing = ended.loop.isStopping()
                || (ended.runningEntry == null && (!ended.loop.isPacingEnabled() || areAllIdle()));
        ended.dueNanos = ended.loop.releaseThread(nowNanos);
        ended.state = endsPacing ? LoopState.RETURNED : LoopState.WAITING;
        if (endsPacing && ended.sleeping) {
            endSleep(ended);
            LockSupport.unpark(ended.thread);
        }
    }

    private void beginSleep(Entry own, @Nullable Entry next, long nowNanos) {
        own.sleeping = true;
        if (next != null && needsLeader(next, nowNanos)) {
            leader = own;
            own.wakeNanos = next.dueNanos;
        } else if (standby == null) {
            standby = own;
            own.wakeNanos = nowNanos + STANDBY_PERIOD_NANOS;
        } else {
            own.wakeNanos = nowNanos + Long.MAX_VALUE / 2;
        }
    }

    private void endSleep(Entry entry) {
        entry.sleeping = false;
        leader = entry.equals(leader) ? null : leader;
        standby = entry.equals(standby) ? null : standby;
    }

    private void wakeThreadIfNeeded(Entry own, long nowNanos) {
        Entry next = findNextEntry();
        if (next != null && (standby == null || needsLeader(next, nowNanos))) {
            own.wokenThread = claimSleepingThread();
        }
    }

    private boolean needsLeader(Entry next, long nowNanos) {
        return needsThread(next, nowNanos) && (leader == null || leader.wakeNanos - next.dueNanos > 0);
    }

    /** Returns false if a running thread is expected to reach {@code next} within {@link #MAX_DELAY_NANOS} of its time. */
    private boolean needsThread(Entry next, long nowNanos) {
        for (Entry entry : entries) {
            // A step that has overrun is expected to do so by as much again.
            long remainingNanos = Math.abs(entry.stepStartNanos + entry.meanStepNanos - nowNanos);
            if (entry.state == LoopState.RUNNING && !isOverdue(next, nowNanos + remainingNanos)) {
                return false;
            }
        }
        return true;
    }

    /** Prefers the leader, whose caches are warm, and keeps the standby. Returns null if no thread sleeps. */
    private @Nullable Thread claimSleepingThread() {
        Entry claimed = leader;
        for (int index = 0; claimed == null && index < entries.size(); index++) {
            Entry entry = entries.get(index);
            claimed = entry.sleeping && !entry.equals(standby) ? entry : null;
        }
        claimed = claimed == null ? standby : claimed;
        if (claimed == null) {
            return null;
        }
        endSleep(claimed);
        return claimed.thread;
    }

    /** Of two loops that are due together, the one that polls more often goes first: a peer loop has requests for the others. */
    private @Nullable Entry findNextEntry() {
        Entry next = null;
        for (Entry entry : entries) {
            if (entry.state == LoopState.WAITING
                    && (next == null
                            || entry.dueNanos - next.dueNanos < 0
                            || (entry.dueNanos == next.dueNanos
                                    && entry.loop.getPollIntervalNanos() < next.loop.getPollIntervalNanos()))) {
                next = entry;
            }
        }
        return next;
    }

    private boolean areAllIdle() {
        for (Entry entry : entries) {
            if (!entry.idle && entry.state != LoopState.RETURNED) {
                return false;
            }
        }
        return true;
    }

    private boolean containsThread(Thread thread) {
        for (Entry entry : entries) {
            if (entry.thread.equals(thread)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isOverdue(Entry entry, long nowNanos) {
        return nowNanos - entry.dueNanos >= MAX_DELAY_NANOS;
    }
}
