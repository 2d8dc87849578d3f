package io.ltq.fetch;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
import static io.ltq.fetch.FetchTimes.MIN_TICK_NANOS;
import static io.ltq.fetch.FetchTimes.TICK_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.http.Connector;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.PodHttpClient;
import io.ltq.fetch.http.SendQuota;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.schedule.PodScheduler;
import io.ltq.fetch.schedule.Requester;
import io.ltq.fetch.schedule.SchedulerHost;
import io.ltq.fetch.schedule.Waiter;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scheduler and an HTTP client on one event loop, and decides when to write. See journal/owner-cost.md.
 *
 * <p>An idle loop writes at once. A busy one writes on its tick, unless a request is urgent. A packet costs as much as
 * several requests, so the tick's period is proportional to the number of HTTP/2 connections that it writes to. Ticks fall on
 * multiples of their period on the monotonic clock, so the loops of a process wake the network stack together.
 *
 * <p>Background waiters are accepted only while the tick is on time, so that a backlog waits in their inbox, where others pass it,
 * instead of in the sockets. Confined to its event loop, except where a method says otherwise.
 */
final class FetchLoop implements SchedulerHost {
    /** The share of a loop's time that background waiters get however late it is. Accepting is a fifth of their cost. */
    private static final double MIN_BACKGROUND_SHARE = 0.05;

    /** Only the end of a query waits for its background requests, and it may be several times as late as its rows. */
    private static final int BACKGROUND_DELAY_DIVISOR = 5;

    final FetchCounters counters = new FetchCounters();
    final PodScheduler scheduler;

    private final int loopIndex;
    private final EventLoop eventLoop;
    private final LoopRouter router;
    private final SendAuthority authority;
    private final SharedPauses sharedPauses;
    private final RunningClock clock;
    private final PodHttpClient client;
    private final long maxFlushIntervalNanos;
    private final int minBatchingDemand;
    private final OriginSpreader spreader;
    private final ResultOutbox outbox;
    private final WaiterInbox foregroundInbox;
    private final WaiterInbox backgroundInbox;
    private final AtomicBoolean workScheduled = new AtomicBoolean();
    private final Runnable workTask = this::runWork;
    private final Runnable tickTask = this::runTick;
    private volatile boolean batching;

    /** The number of HTTP/2 connections that the last tick wrote to. */
    private int writtenConnectionCount;

    // On the monotonic clock.
    private long lastTickNanos;
    private long nextTickNanos;

    // On the running clock.
    private long nextMaintenanceNanos;
    private long currentSecond;

    private boolean closed;

    /** The parts that all loops of a fetcher share. */
    record SharedParts(
            FetchConfig config,
            LoopRouter router,
            SendAuthority authority,
            CacheBudget cacheBudget,
            SharedPauses pauses,
            SharedStorageRoots roots,
            TimeSource timeSource) {}

    FetchLoop(int loopIndex, EventLoop eventLoop, Connector connector, SharedParts shared) {
        this.loopIndex = loopIndex;
        this.eventLoop = eventLoop;
        router = shared.router();
        authority = shared.authority();
        sharedPauses = shared.pauses();
        maxFlushIntervalNanos = shared.config().maxFlushInterval().toNanos();
        DemandThresholds thresholds = shared.config().thresholds();
        minBatchingDemand = thresholds.batching();
        spreader = new OriginSpreader(thresholds.originSpreading());
        clock = new RunningClock(shared.timeSource());
        lastTickNanos = clock.getMonotonicNanos();
        nextTickNanos = lastTickNanos;
        outbox = new ResultOutbox(eventLoop);
        foregroundInbox = new WaiterInbox(clock, shared.timeSource(), this::acceptWaiters);
        backgroundInbox = new WaiterInbox(clock, shared.timeSource(), this::acceptWaiters);

        scheduler = new PodScheduler(
                this,
                shared.authority(),
                shared.cacheBudget(),
                sharedPauses,
                shared.roots(),
                clock,
                counters,
                shared.config().hedgeDelay(),
                thresholds.selectiveCaching());
        client = new PodHttpClient(connector, clock, counters, this::scheduleWork, scheduler.getExchangePrefetcher());
    }

    /** Thread-safe. */
    void startTicks() {
        eventLoop.execute(tickTask);
    }

    /**
     * Takes new requests, of which all or none are background requests. They count as open at once, so that backpressure
     * covers this loop's backlog. Thread-safe.
     */
    void submitWaiters(List<Waiter> waiters) {
        int newCount = 0;
        boolean isUrgent = false;
        for (int index = 0; index < waiters.size(); index++) {
            newCount += waiters.get(index).markCounted() ? 1 : 0;
            isUrgent |= waiters.get(index).isUrgent();
        }
        counters.addRequestedDocuments(newCount);
        (waiters.get(0).isBackground() ? backgroundInbox : foregroundInbox).addWaiters(waiters);
        if (!batching) {
            scheduleWork();
        } else if (isUrgent && !eventLoop.isShuttingDown()) {
            eventLoop.execute(workTask);
        }
    }

    /** Returns the number of submitted waiters that the scheduler has not yet received. Thread-safe. */
    int getBacklogCount() {
        return foregroundInbox.getBacklogCount() + backgroundInbox.getBacklogCount();
    }

    /** Thread-safe. */
    long getBacklogDelayNanos() {
        return Math.max(foregroundInbox.getDelayNanos(), backgroundInbox.getDelayNanos() / BACKGROUND_DELAY_DIVISOR);
    }

    /** Returns {@link RunningClock#getLagNanos}. Thread-safe. */
    long getLagNanos(long nowNanos) {
        return clock.getLagNanos(nowNanos);
    }

    /** Thread-safe. */
    CompletableFuture<Void> stopUnauthorizedSends() {
        return CompletableFuture.runAsync(
                () -> {
                    clock.updateTime();
                    client.resetUnauthorizedConnections();
                    client.stopUnauthorizedRetransmissions();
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
    public @Nullable SendQuota findQuota(OriginRules rules) {
        return client.findQuota(rules);
    }

    @Override
    public void resubmitWaiter(Waiter waiter) {
        submitWaiters(List.of(waiter));
    }

    @Override
    public void postResult(Requester requester, int requestId, FetchResult result, boolean isUrgent) {
        outbox.addResult(requester, requestId, result, isUrgent);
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

    /** Stops accepting once a tick is overdue, because tasks that schedule tasks keep the loop from its timers. */
    private void runWork() {
        if (closed) {
            return;
        }
        long deadlineNanos = lastTickNanos + MAX_TICK_NANOS;
        try {
            clock.updateTime();
            foregroundInbox.acceptWaiters(deadlineNanos);
            if (!batching) {
                backgroundInbox.acceptWaiters(deadlineNanos);
            }
            client.sendRequests(!batching);
        } finally {
            workScheduled.set(false);
            boolean hasWaiters = !foregroundInbox.isEmpty() || !(batching || backgroundInbox.isEmpty());
            if (hasWaiters && clock.getMonotonicNanos() - deadlineNanos < 0) {
                scheduleWork();
            }
        }
    }

    private void acceptWaiters(List<Waiter> waiters) {
        scheduler.prefetchWaiters(waiters);
        LoopRouter.Routing routing = router.getRouting();
        for (Waiter waiter : waiters) {
            waiter.updateLocation(routing.locator());
            int targetIndex = routing.routes().getLoopIndex(waiter.getLocation());
            if (targetIndex == loopIndex) {
                spreader.recordDemand(waiter.getLocation(), routing.routes());
                scheduler.submitWaiter(waiter);
            } else {
                router.getLoops().get(targetIndex).resubmitWaiter(waiter);
            }
        }
    }

    private void runTick() {
        if (closed) {
            return;
        }
        batching = scheduler.getDemandPerSecond() >= minBatchingDemand && maxFlushIntervalNanos > 0;
        clock.beginTick();
        clock.markQueue(eventLoop);
        long nowNanos = clock.getMonotonicNanos();
        long backgroundDeadlineNanos = nextTickNanos + TICK_NANOS;
        long minBackgroundNanos = (long) (MIN_BACKGROUND_SHARE * Math.min(nowNanos - lastTickNanos, MAX_TICK_NANOS));
        long periodNanos = choosePeriodNanos();
        PacedEventLoop.setPollInterval(eventLoop, batching ? Math.min(periodNanos, TICK_NANOS) : 0);
        lastTickNanos = nowNanos;
        nextTickNanos = nowNanos + periodNanos - Math.floorMod(nowNanos, periodNanos);
        eventLoop.schedule(tickTask, nextTickNanos - nowNanos, NANOSECONDS);
        foregroundInbox.acceptWaiters(nowNanos + MAX_TICK_NANOS);
        if (authority.mayBeCutOff()) {
            client.recordOwnOutage();
        }
        scheduler.runTimers();
        clock.updateTime();
        backgroundInbox.acceptWaiters(
                Math.max(backgroundDeadlineNanos, clock.getMonotonicNanos() + minBackgroundNanos));
        runMaintenance();
        writtenConnectionCount = client.sendRequests(true);
    }

    private long choosePeriodNanos() {
        if (batching) {
            int factor = HashCommon.nextPowerOfTwo(Math.max(1, writtenConnectionCount));
            return Math.min(maxFlushIntervalNanos, factor * MIN_TICK_NANOS);
        }
        return scheduler.getPodKeys().isEmpty() ? MAX_TICK_NANOS : TICK_NANOS;
    }

    private void runMaintenance() {
        if (!batching || clock.getNanos() >= nextMaintenanceNanos) {
            nextMaintenanceNanos = clock.getNanos() + TICK_NANOS;
            client.maintainConnections();
        }
        if (NANOSECONDS.toSeconds(clock.getNanos()) != currentSecond) {
            currentSecond = NANOSECONDS.toSeconds(clock.getNanos());
            sharedPauses.removeEndedPauses();
            double meanDemand = router.getLoops().stream()
                    .mapToInt(loop -> loop.spreader.getDemandPerSecond())
                    .average()
                    .orElseThrow();
            spreader.endSecond(meanDemand, scheduler.getPodKeys());
        }
    }
}
