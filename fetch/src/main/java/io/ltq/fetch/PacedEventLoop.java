package io.ltq.fetch;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;

/**
 * An event loop that can poll its sockets in batches, as {@link PacedIoHandler} describes. The static methods take any loop,
 * because a simulation brings its own, and are thread-safe.
 */
public final class PacedEventLoop extends SingleThreadIoEventLoop {
    PacedEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
        super(parent, executor, loop -> new PacedIoHandler(handlerFactory.newHandler(loop)));
    }

    /** Lets {@code loop}, while it is busy, leave its sockets unread for up to {@code intervalNanos}. */
    public static void setPollInterval(EventExecutor loop, long intervalNanos) {
        if (loop instanceof PacedEventLoop paced) {
            paced.getHandler().setIntervalNanos(intervalNanos);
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
        if (!isUrgent
                && loop instanceof PacedEventLoop paced
                && paced.getHandler().isPaced()) {
            paced.lazyExecute(task);
            // The pacing may have ended before the task was queued.
            if (!paced.getHandler().isPaced()) {
                paced.getHandler().wakeup();
            }
        } else {
            loop.execute(task);
        }
    }

    private PacedIoHandler getHandler() {
        return (PacedIoHandler) ioHandler();
    }
}
