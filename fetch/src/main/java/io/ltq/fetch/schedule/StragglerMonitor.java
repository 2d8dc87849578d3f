package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.Objects.requireNonNull;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.http.Exchange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies fetch timeouts to requests, detects pods that have stopped answering, and picks the requests to hedge.
 * Confined to the scheduler's event loop.
 */
final class StragglerMonitor {

    /** One document that hangs says little about the others of its pod. */
    private static final int UNAVAILABLE_FAILURE_COUNT = 3;

    /** Until the permits of the requests that timed out are free again. */
    private static final long UNAVAILABLE_NANOS = SendAuthority.FORWARDING_BOUND_NANOS + SendAuthority.WINDOW_NANOS;

    /** A request whose timeout awaits a probe is checked again after this fraction of the time since it was due. */
    private static final int RECHECK_DIVISOR = 8;

    private final RunningClock clock;
    private final FetchCounters counters;
    private final TimingWheel wheel;
    private final WaiterOutcomes outcomes;
    private final long hedgeDelayNanos;

    StragglerMonitor(
            RunningClock clock,
            FetchCounters counters,
            TimingWheel wheel,
            WaiterOutcomes outcomes,
            Duration hedgeDelay) {
        this.clock = clock;
        this.counters = counters;
        this.wheel = wheel;
        this.outcomes = outcomes;
        hedgeDelayNanos = hedgeDelay.toNanos();
    }

    /** Returns whether {@code pod} has never responded, and is marked unavailable if its open requests time out. */
    static boolean mayBecomeUnavailable(Pod pod) {
        int openCount = pod.lastResponseNanos == 0 ? pod.listExchanges().size() : 0;
        return openCount > 0
                && openCount + (pod.silence == null ? 0 : pod.silence.failureCount) >= UNAVAILABLE_FAILURE_COUNT;
    }

    /** Makes the pod of {@code exchange} due by its next timeout or hedge. */
    void scheduleCheck(PodExchange exchange) {
        PodRequest request = exchange.request;
        long delayNanos = request.hasWaiters() ? request.getMinTimeoutNanos() : SILENCE_NANOS;
        long dueNanos =
                exchange.startNanos + (awaitsHedge(exchange) ? Math.min(delayNanos, hedgeDelayNanos) : delayNanos);
        long nowNanos = clock.getNanos();
        // The sessions of a request with a long timeout may close meanwhile.
        long waitNanos =
                Math.min(SILENCE_NANOS, Math.max(dueNanos - nowNanos, (nowNanos - dueNanos) / RECHECK_DIVISOR));
        request.pod.nextCheckNanos = Math.min(request.pod.nextCheckNanos, nowNanos + waitNanos);
        wheel.schedulePod(request.pod, request.pod.nextCheckNanos);
    }

    /** Applies the timeouts that are due, and passes each request that is due for a hedge to {@code hedgeSender}. */
    void checkExchanges(Pod pod, Consumer<PodRequest> hedgeSender) {
        if (clock.getNanos() < pod.nextCheckNanos) {
            wheel.schedulePod(pod, pod.nextCheckNanos);
            return;
        }
        pod.nextCheckNanos = Long.MAX_VALUE;
        for (PodExchange exchange : pod.listExchanges()) {
            if (!requireNonNull(exchange.handle).isReceived()) {
                checkExchange(exchange, exchange.handle, hedgeSender);
            }
        }
    }

    /**
     * Frees a permit for an issuer's request if late requests hold all of {@code grant}, which a query can make last for its
     * whole fetch timeout. The newest of them is cancelled and sent again later. Returns when to call this again.
     */
    long preemptExchange(Pod pod, PermitGrant grant, boolean isForListedIssuer) {
        List<PodExchange> inTransit = pod.listExchanges().stream()
                .filter(exchange -> !exchange.arrivalBounded)
                .toList();
        PodExchange newest = inTransit.stream()
                .filter(exchange ->
                        isForListedIssuer ? !exchange.request.isForListedIssuer() : !exchange.request.isForIssuer())
                .max(Comparator.comparingLong(exchange -> exchange.startNanos))
                .orElse(null);
        if (newest == null || inTransit.size() < pod.limiter.getMaxInTransitCount(grant)) {
            return Long.MAX_VALUE;
        }
        long ageNanos = clock.getNanos() - newest.startNanos;
        if (ageNanos < LATE_NANOS) {
            return newest.startNanos + LATE_NANOS;
        }
        recordPoolDelay(newest, ageNanos);
        cancelExchange(newest, requireNonNull(newest.handle), outcomes::resubmitWaiter);
        return clock.getNanos();
    }

    /** Ends the waiters whose fetch timeout has passed while connecting for {@code request} hung for {@code silenceNanos}. */
    void applyConnectTimeouts(PodRequest request, long silenceNanos) {
        if (!request.hasWaiters() || silenceNanos < request.getMinTimeoutNanos()) {
            return;
        }
        long nowNanos = clock.getMonotonicNanos();
        request.removeWaiters(
                waiter -> Math.min(silenceNanos, nowNanos - waiter.joinedAtNanos) >= waiter.getTimeoutNanos(),
                waiter -> {
                    counters.addCount(FetchCounter.TIMEOUTS, 1);
                    completeWithTimeout(waiter, "No connection");
                });
    }

    /** Skips the waiters that would time out at a silent server. A whole query or a sign-in can depend on an urgent one, which waits. */
    void skipForServerSilence(PodRequest request, long silenceNanos) {
        if (request.hasWaiters() && !request.isForIssuer()) {
            request.removeWaiters(
                    waiter -> !waiter.isUrgent() && waiter.getTimeoutNanos() <= silenceNanos,
                    waiter -> outcomes.skipWaiter(waiter, Reason.POD_UNAVAILABLE));
        }
    }

    /**
     * Keeps the last {@code delayNanos} off the deadlines of the queries of {@code exchange}. It waited for a connection or,
     * once answered, for a body buffer.
     */
    void recordPoolDelay(PodExchange exchange, long delayNanos) {
        exchange.request.forEachWaiter(waiter -> {
            if (!(exchange.answered && waiter.requester.hasStalledBody)) {
                waiter.requester.recordPoolDelay(delayNanos, clock.getMonotonicNanos());
            }
        });
    }

    /** Records that the server has reacted after a silence, through which {@code exchange} was held. */
    void recordServerRecovery(PodExchange exchange) {
        exchange.request.forEachWaiter(waiter -> {
            waiter.markSilence();
            waiter.recordRecovery(clock.getMonotonicNanos());
        });
    }

    void recordResponse(PodExchange exchange) {
        exchange.answered = true;
        exchange.request.pod.lastResponseNanos = clock.getNanos();
        exchange.request.pod.silence = null;
    }

    /** Counts a request for which no connection to {@code pod} could be established by an attempt from {@code startNanos}. */
    void recordUnreachable(Pod pod, long startNanos) {
        recordFailure(pod, startNanos, Long.MAX_VALUE, clock.getMonotonicNanos());
        requireNonNull(pod.silence).serverSilenceNanos = Long.MAX_VALUE;
    }

    /** An unread request keeps its permit indefinitely, so queued waiters must be skipped instead of timing out in turn. */
    void recordUnreadRequest(PodExchange exchange, long silenceNanos) {
        Pod pod = exchange.request.pod;
        if (exchange.startNanos >= pod.lastResponseNanos) {
            recordServerSilence(pod, silenceNanos);
        }
    }

    /** Marks {@code pod} as unavailable until the next review, because its server has not reacted for {@code silenceNanos}. */
    void recordServerSilence(Pod pod, long silenceNanos) {
        PodSilence silence = markFailing(pod, clock.getMonotonicNanos());
        silence.recordSilence(
                Math.max(silence.getSilenceNanos(clock), silenceNanos),
                clock.getMonotonicNanos(),
                Math.max(silence.getRemainingNanos(clock), RunningClock.MAX_GAP_NANOS),
                clock);
        silence.timedOutAtNanos = PodSilence.WHOLE_SERVER;
        silence.serverSilenceNanos = silenceNanos;
        if (pod.queue != null) {
            wheel.schedulePod(pod, clock.getNanos());
        }
    }

    private void checkExchange(PodExchange exchange, Exchange.Handle handle, Consumer<PodRequest> hedgeSender) {
        PodRequest request = exchange.request;
        long ageNanos = clock.getNanos() - exchange.startNanos;
        if (request.hasWaiters() && handle.hasTimedOut(request.getMinTimeoutNanos())) {
            if (handle.mayHaveLostResponse()) {
                recordPoolDelay(exchange, ageNanos);
                cancelExchange(exchange, handle, outcomes::resubmitWaiter);
                return;
            }
            applyTimeouts(exchange, handle);
        } else if (!exchange.answered
                && request.hasWaiters()
                && ageNanos >= request.getMinTimeoutNanos()
                && handle.mayHaveLostResponse()) {
            // The timeout awaits evidence until the outage ends, and a deadline may pass before that.
            recordPoolDelay(exchange, ageNanos);
        }
        // Cancelling sooner would cost an HTTP/1.1 connection, and delay the permit.
        if (!request.isNeeded() && ageNanos >= SILENCE_NANOS) {
            cancelExchange(exchange, handle, outcomes::discardWaiter);
            return;
        }
        if (awaitsHedge(exchange) && ageNanos >= hedgeDelayNanos) {
            exchange.hedged = true;
            hedgeSender.accept(request);
        }
        scheduleCheck(exchange);
    }

    private static void cancelExchange(PodExchange exchange, Exchange.Handle handle, Consumer<Waiter> waiterHandler) {
        handle.cancelExchange();
        exchange.request.pod.removeExchange(exchange);
        exchange.request.endRequest(waiterHandler);
    }

    private void applyTimeouts(PodExchange exchange, Exchange.Handle handle) {
        PodRequest request = exchange.request;
        long expiredNanos = request.getMinTimeoutNanos();
        counters.addCount(FetchCounter.TIMEOUTS, 1);
        // A document that no rule has reached must not cause others to be skipped.
        if (!exchange.answered
                && request.priority != FetchPriority.PREFETCH
                && exchange.startNanos >= request.pod.lastResponseNanos) {
            recordFailure(request.pod, request.sentAtNanos, expiredNanos, request.sentAtNanos + expiredNanos);
            if (StorageDiscovery.isUndiscovered(request)) {
                requireNonNull(request.pod.silence).recordDirectory(request.url);
            }
        }
        request.removeWaiters(
                waiter -> waiter.getTimeoutNanos() == expiredNanos || handle.hasTimedOut(waiter.getTimeoutNanos()),
                waiter -> {
                    if (handle.hasLargeBody()) {
                        waiter.requester.hasStalledBody = true;
                    }
                    completeWithTimeout(waiter, exchange.answered ? "No complete body" : "No response");
                });
    }

    private void completeWithTimeout(Waiter waiter, String missingPart) {
        String detail = missingPart + " within fetchTimeoutMs=" + waiter.requester.context.fetchTimeoutMs();
        outcomes.completeWaiter(waiter, new FetchResult.Missed(Reason.TIMEOUT, 0, detail));
    }

    private boolean awaitsHedge(PodExchange exchange) {
        return hedgeDelayNanos > 0 && !exchange.hedged && !exchange.answered && exchange.request.hasWaiters();
    }

    private void recordFailure(Pod pod, long failingAtNanos, long silenceNanos, long monotonicNanos) {
        PodSilence silence = markFailing(pod, failingAtNanos);
        if (++silence.failureCount >= UNAVAILABLE_FAILURE_COUNT) {
            silence.recordSilence(silenceNanos, monotonicNanos, UNAVAILABLE_NANOS, clock);
            silence.timedOutAtNanos = silenceNanos == Long.MAX_VALUE ? PodSilence.WHOLE_SERVER : clock.getNanos();
        }
    }

    private static PodSilence markFailing(Pod pod, long failingAtNanos) {
        if (pod.silence == null) {
            pod.silence = new PodSilence(failingAtNanos);
        } else if (failingAtNanos - pod.silence.failingAtNanos > 0) {
            pod.silence.failingAtNanos = failingAtNanos;
        }
        return pod.silence;
    }
}
