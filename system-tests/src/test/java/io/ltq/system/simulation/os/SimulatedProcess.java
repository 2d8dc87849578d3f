package io.ltq.system.simulation.os;

import io.ltq.cluster.membership.Simulation;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.SocketFactory;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.ServerChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;

/** The only process of a host: its threads, its sockets, and a monotonic clock with an arbitrary origin. */
public final class SimulatedProcess implements TimeSource {
    public static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");
    private static final int MAX_TASK_NANOS = 50_000;

    final Host host;
    final Simulation simulation;
    final Set<TcpSocket> sockets = new LinkedHashSet<>();

    private final List<SimulatedThread> threads = new ArrayList<>();
    private final long clockOffsetNanos;
    private long pausedUntilNanos;
    private long cpuNanos;
    private int slowdownFactor = 1;
    private boolean starting;
    private boolean killed;

    public SimulatedProcess(Host host) {
        this.host = host;
        host.startedProcessCount++;
        simulation = host.network.simulation;
        clockOffsetNanos = simulation.getRandom().nextLong(Duration.ofDays(1000).toNanos());
    }

    public EventLoop createThread() {
        SimulatedThread thread = new SimulatedThread(this);
        threads.add(thread);
        return thread;
    }

    public EventLoopGroup createThreads(int threadCount) {
        return new ThreadPool(threadCount, this);
    }

    /** Runs {@code main}, which may block until a port is bound. */
    public <T> T runMain(Callable<T> main) {
        starting = true;
        try {
            return main.call();
        } catch (Exception exception) {
            throw new IllegalStateException("cannot start the process on " + host.getAddress(), exception);
        } finally {
            starting = false;
            threads.forEach(SimulatedThread::scheduleWakeUp);
        }
    }

    /** Stops all threads between two tasks. */
    public void pauseFor(Duration duration) {
        pausedUntilNanos = Math.max(pausedUntilNanos, simulation.getNanos() + duration.toNanos());
    }

    /** Multiplies the time that each task takes. */
    public void setSlowdownFactor(int factor) {
        slowdownFactor = factor;
    }

    public void kill() {
        if (!killed) {
            killed = true;
            host.listenersByPort.clear();
            sockets.forEach(TcpSocket::close);
        }
    }

    public boolean isKilled() {
        return killed;
    }

    public long getCpuNanos() {
        return cpuNanos;
    }

    @Override
    public long getNanos() {
        return simulation.getNanos() + clockOffsetNanos;
    }

    @Override
    public long getEpochMillis() {
        return START_TIME.plusNanos(simulation.getNanos()).toEpochMilli();
    }

    boolean isStarting() {
        return starting;
    }

    public long getPausedUntilNanos() {
        return pausedUntilNanos;
    }

    /** Draws the duration of one task and counts it as CPU time. */
    long chargeTask() {
        long taskNanos = simulation.getRandom().nextLong(1, MAX_TASK_NANOS) * slowdownFactor;
        cpuNanos += taskNanos;
        return taskNanos;
    }

    private static final class ThreadPool extends MultithreadEventLoopGroup implements SocketFactory {
        private final SimulatedProcess process;

        ThreadPool(int threadCount, SimulatedProcess process) {
            super(threadCount, (Executor) Runnable::run, process);
            this.process = process;
        }

        @Override
        protected EventLoop newChild(Executor executor, Object... arguments) {
            return ((SimulatedProcess) arguments[0]).createThread();
        }

        @Override
        public Channel createSocket() {
            return new SimulatedChannel(process);
        }

        @Override
        public ServerChannel createServerSocket() {
            return new SimulatedServerChannel(process);
        }
    }
}
