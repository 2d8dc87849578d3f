package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import java.time.Duration;

/** Applies fetch timeouts to sent requests, detects pods that have stopped answering, and hedges slow requests. */
final class StragglerMonitor {
    /** A request without waiters stays open this long: cancelling costs an HTTP/1.1 connection, and delays the permit. */
    private static final long ABANDON_NANOS = SECONDS.toNanos(3);
    /** One document that hangs says little about the others of its pod. */
    private static final int UNAVAILABLE_TIMEOUT_COUNT = 3;
    /** Until the permits of the requests that timed out are free again. */
    private static final long UNAVAILABLE_NANOS =
            SendAuthority.FORWARDING_BOUND_NANOS + PermitLimiter.RELEASE_DELAY_NANOS;
    /** Longer than the interval between two reports of an unread request. */
    private static final long UNREAD_UNAVAILABLE_NANOS = MILLISECONDS.toNanos(300);
    /** A hedge leaves this many permits for the documents that the slow one links to. */
    private static final int HEDGE_RESERVE_PERMITS = 4;
    /** A request whose timeout awaits a probe is checked again after this fraction of the time since it was due. */
    private static final int RECHECK_DIVISOR = 8;

    private static final FetchResult TIMEOUT = new FetchResult.Missed(Reason.TIMEOUT, 0);

    private final PodScheduler scheduler;
    private final long hedgeDelayNanos;

    StragglerMonitor(PodScheduler scheduler, Duration hedgeDelay) {
        this.scheduler = scheduler;
        hedgeDelayNanos = hedgeDelay.toNanos();
    }

    /** Returns whether {@code pod} has never responded, and is marked unavailable if its open requests time out. */
    static boolean mayBecomeUnavailable(Pod pod) {
        return pod.lastResponseNanos == 0
                && !pod.openExchanges.isEmpty()
                && pod.openExchanges.size() + pod.silentTimeoutCount >= UNAVAILABLE_TIMEOUT_COUNT;
    }

    /** Makes the pod of {@code exchange} due by its next timeout or hedge. */
    void scheduleCheck(PodExchange exchange) {
        PodRequest request = exchange.request;
        long delayNanos = request.hasWaiters() ? request.getMinTimeoutNanos() : ABANDON_NANOS;
        long dueNanos =
                exchange.startNanos + (awaitsHedge(exchange) ? Math.min(delayNanos, hedgeDelayNanos) : delayNanos);
        long nowNanos = scheduler.clock.getNanos();
        scheduler.wheel.schedulePod(
                request.pod, Math.max(dueNanos, nowNanos + (nowNanos - dueNanos) / RECHECK_DIVISOR));
    }

    void checkExchanges(Pod pod, long nowNanos) {
        // Cancelling one exchange can reset a connection and so end others.
        for (PodExchange exchange : pod.openExchanges.toArray(new PodExchange[0])) {
            if (!exchange.isReceived()) {
                checkExchange(exchange, nowNanos);
            }
        }
    }

    /** Ends the waiters whose fetch timeout has passed while connecting for {@code request} hung for {@code silenceNanos}. */
    void applyConnectTimeouts(PodRequest request, long silenceNanos) {
        if (!request.hasWaiters() || silenceNanos < request.getMinTimeoutNanos()) {
            return;
        }
        long nowNanos = scheduler.clock.getMonotonicNanos();
        request.removeWaiters(
                waiter -> Math.min(silenceNanos, nowNanos - waiter.joinedAtNanos)
                        >= MILLISECONDS.toNanos(waiter.requester.context.fetchTimeoutMs()),
                waiter -> {
                    scheduler.counters.addCount(FetchCounter.TIMEOUTS, 1);
                    scheduler.outcomes.completeWaiter(waiter, TIMEOUT);
                });
    }

    /** Counts a request that {@code pod} refused. Such requests keep their permits too, so a queue would build up. */
    void recordUnreachable(Pod pod) {
        if (++pod.silentTimeoutCount >= UNAVAILABLE_TIMEOUT_COUNT) {
            pod.markUnavailable(Long.MAX_VALUE, UNAVAILABLE_NANOS, scheduler.clock);
        }
    }

    /** An unread request keeps its permit indefinitely, so queued waiters must be skipped instead of timing out in turn. */
    void recordUnreadRequest(PodExchange exchange, long silenceNanos) {
        Pod pod = exchange.request.pod;
        RunningClock clock = scheduler.clock;
        if (exchange.startNanos < pod.lastResponseNanos) {
            return;
        }
        long remainingNanos = pod.getRemainingUnavailableNanos(clock);
        pod.markUnavailable(
                remainingNanos > 0 ? Math.max(pod.silenceNanos, silenceNanos) : silenceNanos,
                Math.max(remainingNanos, UNREAD_UNAVAILABLE_NANOS),
                clock);
        if (pod.queue != null) {
            scheduler.wheel.schedulePod(pod, clock.getNanos());
        }
    }

    private void checkExchange(PodExchange exchange, long nowNanos) {
        PodRequest request = exchange.request;
        long ageNanos = nowNanos - exchange.startNanos;
        if (request.hasWaiters() && exchange.hasTimedOut(request.getMinTimeoutNanos())) {
            long expiredNanos = request.getMinTimeoutNanos();
            recordTimeout(exchange, nowNanos);
            request.removeWaiters(
                    waiter -> {
                        long timeoutNanos = MILLISECONDS.toNanos(waiter.requester.context.fetchTimeoutMs());
                        return timeoutNanos == expiredNanos || exchange.hasTimedOut(timeoutNanos);
                    },
                    waiter -> scheduler.outcomes.completeWaiter(waiter, TIMEOUT));
        }
        if (!request.isNeeded() && ageNanos >= ABANDON_NANOS) {
            exchange.cancelExchange();
            return;
        }
        if (awaitsHedge(exchange) && ageNanos >= hedgeDelayNanos) {
            exchange.hedged = true;
            if (scheduler.dispatcher.canSendAtOnce(request, HEDGE_RESERVE_PERMITS)) {
                scheduler.counters.addCount(FetchCounter.HEDGES, 1);
                scheduler.dispatcher.sendRequest(request.createHedge());
            }
        }
        if (request.hasWaiters() || ageNanos < ABANDON_NANOS) {
            scheduleCheck(exchange);
        }
    }

    private boolean awaitsHedge(PodExchange exchange) {
        return hedgeDelayNanos > 0 && !exchange.hedged && !exchange.answered && exchange.request.hasWaiters();
    }

    private void recordTimeout(PodExchange exchange, long nowNanos) {
        scheduler.counters.addCount(FetchCounter.TIMEOUTS, 1);
        Pod pod = exchange.request.pod;
        if (!exchange.answered
                && exchange.startNanos >= pod.lastResponseNanos
                && ++pod.silentTimeoutCount >= UNAVAILABLE_TIMEOUT_COUNT) {
            pod.silenceNanos = exchange.request.getMinTimeoutNanos();
            pod.unavailableUntilNanos = nowNanos + UNAVAILABLE_NANOS;
            pod.evidenceExpiryNanos = exchange.request.sentAtNanos + pod.silenceNanos + UNAVAILABLE_NANOS;
        }
    }
}
