package io.ltq.simulator.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.AttributeKey;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Slowdown} by blocking one origin's event loop, as a lack of CPU time does. Confined to that loop. */
final class Throttle {
    static final AttributeKey<Throttle> KEY = AttributeKey.valueOf(Throttle.class, "throttle");

    /** A few requests, so that ticks and other connections get their turn, and the backlog stays in the socket buffers. */
    private static final int READ_BYTES = 2048;

    /** Idle time up to this length counts as service time, which makes up for late wake-ups. */
    private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(10);

    private final EventLoop eventLoop;
    private final ChannelGroup channels;
    private @Nullable Future<?> pauses;
    private long serviceNanos;
    private long busyUntilNanos = System.nanoTime();

    Throttle(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        channels = new DefaultChannelGroup(eventLoop);
    }

    /** Closes the origin's connections, because the size of their reads cannot change. Thread-safe. */
    void setSlowdown(Slowdown slowdown) {
        eventLoop.submit(() -> applySlowdown(slowdown)).syncUninterruptibly();
    }

    /** To be called before the first read of {@code channel}. */
    void addChannel(Channel channel) {
        channels.add(channel);
        if (serviceNanos > 0) {
            channel.attr(KEY).set(this);
            channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
        }
    }

    void spendServiceTime() {
        busyUntilNanos += serviceNanos + Math.max(0, System.nanoTime() - MAX_CREDIT_NANOS - busyUntilNanos);
        blockUntil(busyUntilNanos);
    }

    private void applySlowdown(Slowdown slowdown) {
        channels.close();
        serviceNanos = slowdown.requestsPerSecond() == 0 ? 0 : SECONDS.toNanos(1) / slowdown.requestsPerSecond();
        if (pauses != null) {
            pauses.cancel(false);
        }
        pauses = eventLoop.scheduleAtFixedRate(
                () -> blockUntil(System.nanoTime() + MILLISECONDS.toNanos(slowdown.pauseMs())),
                Slowdown.PAUSE_PERIOD_MS,
                Slowdown.PAUSE_PERIOD_MS,
                MILLISECONDS);
    }

    private static void blockUntil(long endNanos) {
        while (endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }
}
