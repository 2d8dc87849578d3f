package io.ltq.system.simulation.os;

import io.ltq.fetch.SocketFactory;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * An event loop whose tasks are events of the simulation. A task takes effect at once, and then occupies the thread for a
 * random time, so that each seed interleaves the threads differently.
 */
final class SimulatedThread extends AbstractScheduledEventExecutor implements EventLoop, SocketFactory {
    private static final long NEVER = Long.MAX_VALUE;

    private final SimulatedProcess process;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Ticker ticker = new Ticker() {
        @Override
        public long initialNanoTime() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return process.simulation.getNanos();
        }

        @Override
        public void sleep(long delay, TimeUnit unit) {
            throw new UnsupportedOperationException("a simulated thread cannot block");
        }
    };
    private long wakeUpNanos = NEVER;
    private long busyUntilNanos;
    private boolean running;

    SimulatedThread(SimulatedProcess process) {
        this.process = process;
    }

    @Override
    public void execute(Runnable task) {
        if (!process.isKilled()) {
            tasks.add(task);
            scheduleWakeUp();
        }
    }

    void runQueuedTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    void scheduleWakeUp() {
        long dueNanos = tasks.isEmpty() ? nextScheduledTaskDeadlineNanos() : 0;
        long startNanos = Math.max(dueNanos, getEarliestStartNanos());
        if (running || dueNanos < 0 || startNanos >= wakeUpNanos) {
            return;
        }
        wakeUpNanos = startNanos;
        process.simulation.schedule(Duration.ofNanos(startNanos - ticker.nanoTime()), () -> {
            if (wakeUpNanos == startNanos && !process.isKilled()) {
                wakeUpNanos = NEVER;
                if (getEarliestStartNanos() == startNanos) {
                    runNextTask();
                }
                scheduleWakeUp();
            }
        });
    }

    private long getEarliestStartNanos() {
        return Math.max(ticker.nanoTime(), Math.max(busyUntilNanos, process.getPausedUntilNanos()));
    }

    /** After a pause, a real loop may run its timers before or after it reads its sockets. */
    private void runNextTask() {
        running = true;
        Runnable timer = tasks.isEmpty() || process.simulation.getRandom().nextBoolean() ? pollScheduledTask() : null;
        Runnable task = timer == null ? tasks.poll() : timer;
        if (task != null) {
            task.run();
            busyUntilNanos = ticker.nanoTime() + process.chargeTask();
        }
        running = false;
    }

    @Override
    public Ticker ticker() {
        return ticker;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return running || process.isStarting();
    }

    @Override
    public Channel createSocket() {
        return new SimulatedChannel(process);
    }

    @Override
    public ServerChannel createServerSocket() {
        return new SimulatedServerChannel(process);
    }

    @Override
    public EventLoopGroup parent() {
        return this;
    }

    @Override
    public EventLoop next() {
        return this;
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        return register(promise);
    }

    @Override
    public boolean isShuttingDown() {
        return process.isKilled();
    }

    @Override
    public boolean isShutdown() {
        return process.isKilled();
    }

    @Override
    public boolean isTerminated() {
        return process.isKilled();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return process.isKilled();
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException("a simulated thread ends only with its process");
    }

    @Override
    @SuppressWarnings("deprecation")
    public void shutdown() {
        shutdownGracefully();
    }

    @Override
    public Future<?> terminationFuture() {
        return newPromise();
    }
}
