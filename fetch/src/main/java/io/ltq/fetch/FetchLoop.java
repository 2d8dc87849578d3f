package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.cache.CacheBudget;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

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

    final FetchCounters counters = new FetchCounters();
    final PodScheduler scheduler;
    private final EventLoop eventLoop;
    private final LoopRouter router;
    private final RunningClock clock;
    private final PodHttpClient client;
    private final long maxFlushIntervalNanos;
    private final DominantOrigins dominantOrigins = new DominantOrigins();

    private final WaiterInbox inbox;
    private final AtomicBoolean workScheduled = new AtomicBoolean();
    private final Runnable workTask = this::runWork;
    private volatile boolean batching;
    private long nextTickNanos;
    private boolean closed;

    /** The parts that all loops of a fetcher share. */
    record SharedParts(
            FetchConfig config,
            LoopRouter router,
            SendAuthority authority,
            CacheBudget cacheBudget,
            TimeSource timeSource) {}

    FetchLoop(EventLoop eventLoop, Connector connector, SharedParts shared) {
        this.eventLoop = eventLoop;
        router = shared.router();
        maxFlushIntervalNanos = shared.config().maxFlushInterval().toNanos();
        clock = new RunningClock(shared.timeSource());
        inbox = new WaiterInbox(clock, this::acceptWaiters);
        client = new PodHttpClient(connector, clock, counters, this::scheduleWork);
        scheduler = new PodScheduler(
                this,
                shared.authority(),
                shared.cacheBudget(),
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
        inbox.addWaiters(waiters);
        if (!batching) {
            scheduleWork();
        } else if (containsUrgent(waiters) && !eventLoop.isShuttingDown()) {
            eventLoop.execute(workTask);
        }
    }

    /** Returns the number of submitted waiters that the scheduler has not yet received. Thread-safe. */
    int getBacklogCount() {
        return inbox.getBacklogCount();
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
            inbox.acceptSubmissions(batching);
            client.sendRequests(!batching);
        } finally {
            workScheduled.set(false);
            if (inbox.hasAcceptableSubmissions()) {
                scheduleWork();
            }
        }
    }

    private void acceptWaiters(List<Waiter> waiters) {
        scheduler.prefetchWaiters(waiters);
        waiters.forEach(this::acceptWaiter);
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
        inbox.runTick(batching, periodNanos, saturated);
        client.maintainConnections();
        client.sendRequests(true);
    }
}
