package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.cache.ResponseCache;
import io.ltq.fetch.http.Connector;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.PodHttpClient;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.schedule.PodScheduler;
import io.ltq.fetch.schedule.SchedulerHost;
import io.ltq.fetch.schedule.Waiter;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a scheduler and an HTTP client on one event loop, and decides when to write. An idle loop writes at once. A busy
 * one takes new requests, unless they are urgent, and writes them on its tick. Ticks fall on multiples of their period
 * on the monotonic clock, so all loops of a process send in one burst, which wakes the network stack once.
 * Confined to its event loop, except where a method says otherwise.
 */
final class FetchLoop implements SchedulerHost {
    /** The demand per second from which requests are batched. Below it, a batch would rarely hold two pods. */
    private static final int MIN_BATCHING_DEMAND = 3000;
    /** The demand per second from which the whole flush interval is used, rather than half of it. */
    private static final int FULL_BATCHING_DEMAND = 6000;

    private static final long ACTIVE_TICK_NANOS = MILLISECONDS.toNanos(10);
    private static final int PREFETCH_BATCH_SIZE = 128;
    /**
     * For how long after a tick new requests are accepted. Other threads can fill the inbox faster than an overloaded loop
     * drains it, and that must not keep the loop from sending requests and reading responses.
     */
    private static final long ACCEPT_WINDOW_NANOS = RunningClock.MAX_TICK_NANOS;

    /**
     * The shares of a tick's period for accepting background requests, which is about a fifth of their total cost. They make
     * a backlog wait here, where other requests pass it, instead of in the sockets. See journal/thread-layout.md.
     */
    private static final double BACKGROUND_SHARE = 0.5;

    private static final double SATURATED_BACKGROUND_SHARE = 0.2;

    final FetchCounters counters = new FetchCounters();
    final PodScheduler scheduler;
    private final EventLoop eventLoop;
    private final LoopRouter router;
    private final RunningClock clock;
    private final PodHttpClient client;
    private final long maxFlushIntervalNanos;
    private final DominantOrigins dominantOrigins = new DominantOrigins();

    private final Queue<List<Waiter>> inbox = new ConcurrentLinkedQueue<>();
    private final Queue<Waiter> backgroundWaiters = new ArrayDeque<>();
    private final List<Waiter> batch = new ArrayList<>();
    private final AtomicInteger backlogCount = new AtomicInteger();
    private final AtomicBoolean workScheduled = new AtomicBoolean();
    private final Runnable workTask = this::runWork;
    private volatile boolean batching;
    private long acceptUntilNanos;
    private long nextTickNanos;
    private boolean closed;

    /** The parts that all loops of a fetcher share. */
    record SharedParts(
            FetchConfig config,
            LoopRouter router,
            SendAuthority authority,
            ResponseCache cache,
            TimeSource timeSource) {}

    FetchLoop(EventLoop eventLoop, Connector connector, SharedParts shared) {
        this.eventLoop = eventLoop;
        router = shared.router();
        maxFlushIntervalNanos = shared.config().maxFlushInterval().toNanos();
        clock = new RunningClock(shared.timeSource());
        client = new PodHttpClient(connector, clock, counters, this::scheduleWork);
        scheduler = new PodScheduler(
                this,
                shared.authority(),
                shared.cache(),
                clock,
                counters,
                shared.config().hedgeDelay());
    }

    /** Thread-safe. */
    void startTicks() {
        eventLoop.execute(this::runTick);
    }

    /** Takes new requests. They count as open at once, so that backpressure covers this loop's backlog. Thread-safe. */
    void submitWaiters(List<Waiter> waiters) {
        int newCount = 0;
        for (int index = 0; index < waiters.size(); index++) {
            newCount += waiters.get(index).markCounted() ? 1 : 0;
        }
        counters.addRequestedDocuments(newCount);
        backlogCount.addAndGet(waiters.size());
        inbox.add(waiters);
        if (!batching) {
            scheduleWork();
        } else if (containsUrgent(waiters) && !eventLoop.isShuttingDown()) {
            eventLoop.execute(workTask);
        }
    }

    /** Returns the number of submitted waiters that the scheduler has not yet received. Thread-safe. */
    int getBacklogCount() {
        return backlogCount.get();
    }

    /** Thread-safe. */
    CompletableFuture<Void> stopUnauthorizedSends() {
        return CompletableFuture.runAsync(
                () -> {
                    clock.updateTime();
                    client.resetUnauthorizedConnections();
                },
                eventLoop);
    }

    /** Thread-safe. */
    void closeLoop() {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> {
                closed = true;
                client.close();
            });
        }
    }

    @Override
    public PodLocator getLocator() {
        return router.getLocator();
    }

    @Override
    public void sendExchange(Exchange exchange) {
        client.submitExchange(exchange);
    }

    @Override
    public void resubmitWaiter(Waiter waiter) {
        submitWaiters(List.of(waiter));
    }

    private static boolean containsUrgent(List<Waiter> waiters) {
        for (int index = 0; index < waiters.size(); index++) {
            if (waiters.get(index).isUrgent()) {
                return true;
            }
        }
        return false;
    }

    private void scheduleWork() {
        if (workScheduled.get() || workScheduled.getAndSet(true) || eventLoop.isShuttingDown()) {
            return;
        }
        if (batching && eventLoop instanceof AbstractEventExecutor executor) {
            executor.lazyExecute(workTask);
        } else {
            eventLoop.execute(workTask);
        }
    }

    private void runWork() {
        if (closed) {
            return;
        }
        try {
            clock.updateTime();
            drainInbox();
            client.sendRequests(!batching);
        } finally {
            workScheduled.set(false);
            if (!inbox.isEmpty() && isAccepting()) {
                scheduleWork();
            }
        }
    }

    private boolean isAccepting() {
        return clock.getMonotonicNanos() - acceptUntilNanos < 0;
    }

    private void drainInbox() {
        for (List<Waiter> waiters; isAccepting() && (waiters = inbox.poll()) != null; ) {
            for (Waiter waiter : waiters) {
                if (batching && waiter.isBackground()) {
                    backgroundWaiters.add(waiter);
                } else {
                    addToBatch(waiter);
                }
            }
        }
        acceptBatch();
    }

    private void acceptBackgroundWaiters(long budgetNanos) {
        clock.updateTime();
        long deadlineNanos = clock.getMonotonicNanos() + budgetNanos;
        while (!backgroundWaiters.isEmpty() && clock.getMonotonicNanos() - deadlineNanos < 0) {
            addToBatch(backgroundWaiters.remove());
        }
        acceptBatch();
    }

    private void addToBatch(Waiter waiter) {
        batch.add(waiter);
        if (batch.size() == PREFETCH_BATCH_SIZE) {
            acceptBatch();
            clock.updateTime();
        }
    }

    private void acceptBatch() {
        backlogCount.addAndGet(-batch.size());
        try {
            scheduler.prefetchWaiters(batch);
            batch.forEach(this::acceptWaiter);
        } finally {
            batch.clear();
        }
    }

    private void acceptWaiter(Waiter waiter) {
        if (waiter.updateLocation(router.getLocator())) {
            getHomeLoop(waiter).resubmitWaiter(waiter);
            return;
        }
        FetchLoop target = router.isRoutedByOrigin(waiter) ? spreadDominantOrigin(waiter) : this;
        if (equals(target)) {
            scheduler.submitWaiter(waiter);
        } else {
            target.resubmitWaiter(waiter);
        }
    }

    /** Counts the demand for the origin of {@code waiter}, and returns the loop that is to hold its pod's state. */
    private FetchLoop spreadDominantOrigin(Waiter waiter) {
        PodLocation location = waiter.getLocation();
        boolean spread = equals(getHomeLoop(waiter))
                && location.matchedPattern()
                && dominantOrigins.recordDemand(location.rules().origin(), clock.getNanos())
                && !scheduler.containsPod(location.podKey());
        return spread ? router.getLoops().get(router.getHashIndex(waiter)) : this;
    }

    private FetchLoop getHomeLoop(Waiter waiter) {
        return router.getLoops().get(router.getHomeIndex(waiter));
    }

    private void runTick() {
        if (closed) {
            return;
        }
        int demand = scheduler.getDemandPerSecond();
        batching = demand >= MIN_BATCHING_DEMAND && maxFlushIntervalNanos > 0;
        long unbatchedPeriodNanos = demand > 0 ? ACTIVE_TICK_NANOS : RunningClock.MAX_TICK_NANOS;
        long flushIntervalNanos = demand >= FULL_BATCHING_DEMAND ? maxFlushIntervalNanos : maxFlushIntervalNanos / 2;
        long periodNanos = batching ? flushIntervalNanos : unbatchedPeriodNanos;
        clock.beginTick();
        long nowNanos = clock.getMonotonicNanos();
        boolean saturated = nowNanos - nextTickNanos > periodNanos / 2;
        nextTickNanos = nowNanos + periodNanos - Math.floorMod(nowNanos, periodNanos);
        eventLoop.schedule(this::runTick, nextTickNanos - nowNanos, NANOSECONDS);
        scheduler.runTimers();
        clock.updateTime();
        acceptUntilNanos = clock.getMonotonicNanos() + ACCEPT_WINDOW_NANOS;
        drainInbox();
        acceptBackgroundWaiters((long) (periodNanos * (saturated ? SATURATED_BACKGROUND_SHARE : BACKGROUND_SHARE)));
        client.maintainConnections();
        client.sendRequests(true);
    }
}
