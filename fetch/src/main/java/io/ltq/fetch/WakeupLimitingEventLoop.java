package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that limits how often it is woken, as a network card coalesces interrupts. Above the limit it sleeps
 * briefly without watching its sockets or its task queue, and then handles their events together. A loop that is seldom
 * woken, or that has work, never sleeps that way, and timers are not delayed. See journal/http-client.md.
 */
final class WakeupLimitingEventLoop extends SingleThreadIoEventLoop {
    private static final long WAKEUP_INTERVAL_NANOS =
            MILLISECONDS.toNanos(Integer.getInteger("ltq.wakeupIntervalMs", 0));
    /** The saved time from which a burst of wake-ups is served without delay. */
    private static final long MAX_CREDIT_NANOS = 50 * WAKEUP_INTERVAL_NANOS;

    private long nextWakeupNanos = System.nanoTime() - MAX_CREDIT_NANOS;

    WakeupLimitingEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
        super(parent, executor, handlerFactory);
    }

    @Override
    protected int runIo() {
        if (!hasTasks()) {
            awaitNextWakeup();
        }
        return super.runIo();
    }

    private void awaitNextWakeup() {
        long nowNanos = System.nanoTime();
        long waitNanos = Math.min(Math.max(nextWakeupNanos - nowNanos, -MAX_CREDIT_NANOS), 0) + WAKEUP_INTERVAL_NANOS;
        nextWakeupNanos = nowNanos + waitNanos;
        if (waitNanos > 0) {
            LockSupport.parkNanos(Math.min(waitNanos, delayNanos(ticker().nanoTime())));
        }
    }
}
