package io.ltq.fetch;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often a busy event loop polls its sockets, as a network card moderates its interrupts. Each wake-up costs a
 * thread switch and starts with cold caches, and a larger batch shares both. See journal/data-plane.md.
 *
 * <p>A loop that is woken again within the poll interval becomes paced: it sleeps without watching its sockets, and polls
 * them at multiples of that interval on the monotonic clock. Timers and tasks that wake the loop still run on time. The
 * first interval without any work ends the pacing, so an idle loop reacts at once and does not wake.
 *
 * <p>Confined to its event loop, except where a method says otherwise.
 */
final class PacedIoHandler implements IoHandler {
    private static final IoHandlerContext NON_BLOCKING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    private final IoHandler delegate;

    private volatile long intervalNanos;
    private volatile boolean paced;
    private volatile @Nullable Thread sleepingThread;
    private long nextPollNanos;
    private boolean hadTasks;

    PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    /** 0 turns pacing off. Thread-safe. */
    void setIntervalNanos(long newIntervalNanos) {
        intervalNanos = newIntervalNanos;
    }

    /** Returns whether a task that is already queued runs within the interval without a wake-up. Thread-safe. */
    boolean isPaced() {
        return paced;
    }

    @Override
    public int run(IoHandlerContext context) {
        long interval = intervalNanos;
        if (paced && interval > 0) {
            return pollIfDue(context, interval);
        }
        paced = false;
        boolean wasIdle = context.canBlock();
        long startNanos = System.nanoTime();
        int eventCount = delegate.run(context);
        long nowNanos = System.nanoTime();
        if (wasIdle && nowNanos - startNanos < interval) {
            paced = true;
            scheduleNextPoll(nowNanos, interval);
        }
        return eventCount;
    }

    @Override
    public void wakeup() {
        // Netty has queued the task before this call, so a thread that is about to sleep sees it.
        Thread thread = sleepingThread;
        if (thread != null) {
            LockSupport.unpark(thread);
        } else {
            delegate.wakeup();
        }
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    private int pollIfDue(IoHandlerContext context, long interval) {
        sleepingThread = Thread.currentThread();
        if (context.canBlock()) {
            long startNanos = System.nanoTime();
            LockSupport.parkNanos(Math.min(nextPollNanos - startNanos, context.delayNanos(startNanos)));
        }
        sleepingThread = null;
        hadTasks |= !context.canBlock();
        long nowNanos = System.nanoTime();
        if (nowNanos - nextPollNanos < 0) {
            return 0;
        }
        int eventCount = delegate.run(NON_BLOCKING);
        paced = eventCount > 0 || hadTasks;
        scheduleNextPoll(nowNanos, interval);
        return eventCount;
    }

    private void scheduleNextPoll(long nowNanos, long interval) {
        nextPollNanos = nowNanos + interval - Math.floorMod(nowNanos, interval);
        hadTasks = false;
    }
}
