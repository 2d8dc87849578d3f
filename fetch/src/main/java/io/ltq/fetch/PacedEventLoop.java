package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that limits how often it polls its sockets while it is busy, as a network card moderates its interrupts. Each
 * wake-up costs a thread switch and starts with cold caches, and a larger batch shares both. See journal/data-plane.md.
 *
 * <p>A loop that is woken again within the poll interval becomes paced: nothing watches its sockets, and a {@link LoopScheduler}
 * runs it at multiples of that interval on the monotonic clock, and for its timers and urgent tasks. Once the scheduler's loops have
 * no work, each returns to its own thread and blocks on its sockets, so an idle loop reacts at once and does not wake.
 *
 * <p>One thread at a time runs a loop, but not always the same, so state that is confined to a loop must not be thread-local. The
 * static methods take any loop, because a simulation brings its own, and are thread-safe.
 */
public final class PacedEventLoop extends SingleThreadIoEventLoop {
    /** Netty's bound on the tasks between two polls. */
    private static final long TASK_QUANTUM_NANOS = SECONDS.toNanos(1);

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

    private final LoopScheduler scheduler;

    /** Null while a paced loop waits for its next step. */
    private volatile @Nullable Thread runningThread;

    /** Present while the loop is paced. */
    private volatile LoopScheduler.@Nullable Entry entry;

    private volatile long intervalNanos;
    private long nextPollNanos;
    private boolean hadTasks;
    private boolean idle;
    private @Nullable Throwable stepFailure;

    PacedEventLoop(
            IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory, LoopScheduler scheduler) {
        super(parent, executor, loop -> new PacedIoHandler(handlerFactory.newHandler(loop), (PacedEventLoop) loop));
        this.scheduler = scheduler;
    }

    /** Lets {@code loop}, while it is busy, leave its sockets unread for up to {@code intervalNanos}. 0 turns pacing off. */
    public static void setPollInterval(EventExecutor loop, long intervalNanos) {
        if (loop instanceof PacedEventLoop paced) {
            paced.intervalNanos = intervalNanos;
        }
    }

    /**
     * Runs {@code task} on {@code loop}, unless that is shutting down. A task that is not urgent does not wake a busy loop,
     * and so waits for up to its poll interval.
     */
    public static void postTask(EventExecutor loop, Runnable task, boolean isUrgent) {
        if (loop.isShuttingDown()) {
            return;
        }
        if (!isUrgent && loop instanceof PacedEventLoop paced && paced.entry != null) {
            paced.lazyExecute(task);
            // The pacing may have ended before the task was queued.
            if (paced.entry == null) {
                paced.ioHandler().wakeup();
            }
        } else {
            loop.execute(task);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Threads have no other equality, and Netty calls this for each event.
    public boolean inEventLoop(Thread thread) {
        return thread == runningThread;
    }

    @Override
    protected void run() {
        runningThread = Thread.currentThread();
        super.run();
    }

    @Override
    protected int runIo() {
        LoopScheduler.Entry current = entry;
        if (current != null) {
            scheduler.runLoops(current);
            runningThread = Thread.currentThread();
            entry = null;
            if (stepFailure != null) {
                throw new IllegalStateException("A step of the event loop failed", stepFailure);
            }
            return 0;
        }
        long interval = intervalNanos;
        boolean canBlock = !hasTasks() && !hasScheduledTasks();
        long startNanos = System.nanoTime();
        int eventCount = super.runIo();
        long nowNanos = System.nanoTime();
        if (canBlock && nowNanos - startNanos < interval && !isShuttingDown()) {
            idle = false;
            scheduleNextPoll(nowNanos, interval);
            entry = new LoopScheduler.Entry(this);
        }
        return eventCount;
    }

    /** Returns false unless the scheduler will run the tasks that are queued now. Thread-safe. */
    boolean tryWakePaced() {
        LoopScheduler.Entry current = entry;
        return current != null && scheduler.tryWakeLoop(current);
    }

    /** Polls the sockets if that is due, and runs the tasks. The calling thread has the loop until {@link #releaseThread}. */
    void runStep() {
        runningThread = Thread.currentThread();
        try {
            long interval = intervalNanos;
            long nowNanos = System.nanoTime();
            hadTasks |= hasTasks() || hasScheduledTasks();
            if (nowNanos - nextPollNanos >= 0) {
                idle = ioHandler().run(NON_BLOCKING) == 0 && !hadTasks;
                scheduleNextPoll(nowNanos, interval == 0 ? FetchTimes.MIN_TICK_NANOS : interval);
            }
            runAllTasks(TASK_QUANTUM_NANOS);
        } catch (RuntimeException | Error e) {
            // It must end this loop, and not that of the calling thread.
            stepFailure = e;
        }
    }

    /** Gives the loop up, and returns the time of its next step. */
    long releaseThread(long nowNanos) {
        long delayNanos = hasTasks() ? 0 : Math.min(nextPollNanos - nowNanos, delayNanos(nowNanos));
        runningThread = null;
        return nowNanos + delayNanos;
    }

    /** Returns whether the last poll interval had neither events nor tasks. */
    boolean isIdle() {
        return idle;
    }

    boolean isPacingEnabled() {
        return intervalNanos > 0;
    }

    boolean isStopping() {
        return isShuttingDown() || stepFailure != null;
    }

    long getPollIntervalNanos() {
        return intervalNanos;
    }

    private void scheduleNextPoll(long nowNanos, long interval) {
        nextPollNanos = nowNanos + interval - Math.floorMod(nowNanos, interval);
        hadTasks = false;
    }
}
