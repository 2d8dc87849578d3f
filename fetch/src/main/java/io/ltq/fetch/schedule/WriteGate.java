package io.ltq.fetch.schedule;

import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.http.Exchange;

/**
 * The last check before a request is written, and the bookkeeping of its permit from then on.
 *
 * <p>Invariant: a request is written only under the current policy, with a permit of the current authority, and outside a
 * pause. The process can be suspended between the check and the write for longer than its lease, so only one request per
 * pod is let into that gap, and a successor holds one permit back for it. Confined to the scheduler's event loop.
 */
final class WriteGate {
    private final SchedulerHost host;
    private final PermitSource permits;
    private final RunningClock clock;
    private final FetchCounters counters;
    private final TimingWheel wheel;
    private final StorageDiscovery discovery;
    private final WaiterOutcomes outcomes;

    WriteGate(
            SchedulerHost host,
            PermitSource permits,
            RunningClock clock,
            FetchCounters counters,
            TimingWheel wheel,
            StorageDiscovery discovery,
            WaiterOutcomes outcomes) {
        this.host = host;
        this.permits = permits;
        this.clock = clock;
        this.counters = counters;
        this.wheel = wheel;
        this.discovery = discovery;
        this.outcomes = outcomes;
    }

    boolean isAuthorized(PodRequest request) {
        return permits.getGrant(request.location).permitCount() > 0;
    }

    long getWaitNanos(PodExchange exchange) {
        return clock.getNanos() - exchange.startNanos;
    }

    Exchange.WriteDecision beginWrite(PodExchange exchange, Exchange.Handle handle) {
        PodRequest request = exchange.request;
        Pod pod = request.pod;
        if (pod.writeInProgress) {
            return Exchange.WriteDecision.DEFER;
        }
        long nowNanos = clock.updateTime();
        // The policy is read after the permits, because it changes before permits are granted under it.
        PermitGrant grant = permits.getGrant(request.location);
        boolean permitted = request.locator.equals(host.getLocator())
                && request.isNeeded()
                && (pod.pauses == null || clock.getElapsedNanos() >= pod.pauses.getEndNanos(request.scope, request.url))
                && !discovery.belongsToOtherPod(request)
                && pod.limiter.tryUseReservation(grant, nowNanos);
        if (!permitted) {
            withdrawExchange(exchange);
            return Exchange.WriteDecision.WITHDRAW;
        }
        if (request.hedgedRequest == null) {
            counters.permitWaits.recordDuration(
                    clock.getMonotonicNanos() - request.createdAtNanos - getWaitNanos(exchange));
        }
        exchange.handle = handle;
        exchange.startNanos = nowNanos;
        exchange.sentAtMillis = clock.getEpochMillis();
        if (pod.undiscovered != null) {
            exchange.undiscoveredArrival = pod.undiscovered.recordRequest(request.url, nowNanos);
        }
        request.state = PodRequest.State.SENT;
        request.sentAtNanos = clock.getMonotonicNanos();
        pod.writeInProgress = true;
        pod.addExchange(exchange);
        counters.addCount(FetchCounter.REQUESTS_SENT, 1);
        return Exchange.WriteDecision.WRITE;
    }

    void endWrite(PodExchange exchange) {
        exchange.request.pod.writeInProgress = false;
    }

    /** Records that the request arrives within {@code delayNanos} or never, which lets another be in transit. */
    void recordArrival(PodExchange exchange, long delayNanos) {
        Pod pod = exchange.request.pod;
        long arrivalNanos = clock.updateTime() + delayNanos;
        exchange.arrivalBounded = true;
        exchange.latestArrivalNanos = arrivalNanos;
        if (exchange.unanswered) {
            pod.limiter.releaseUnanswered(exchange.readWhileUnanswered);
        }
        pod.limiter.recordArrival(arrivalNanos);
        if (pod.queue != null) {
            wheel.schedulePod(
                    pod, pod.foregroundCount > 0 ? arrivalNanos : Math.max(arrivalNanos, pod.nextBackgroundNanos));
        }
        if (exchange.undiscoveredArrival != null) {
            exchange.undiscoveredArrival.recordArrival(arrivalNanos);
        }
    }

    /** Records that the request may be queued for a stalled backend. */
    void recordUnanswered(PodExchange exchange) {
        exchange.unanswered = true;
        exchange.request.pod.limiter.recordUnanswered();
        wheel.schedulePod(exchange.request.pod, clock.getNanos());
    }

    /** Records that the server's process has read an unanswered request, which lets a probe follow it. */
    void recordUnansweredRead(PodExchange exchange) {
        exchange.readWhileUnanswered = true;
        exchange.request.pod.limiter.recordUnansweredRead();
        wheel.schedulePod(exchange.request.pod, clock.getNanos());
    }

    /**
     * Returns the part of the backend's {@code silenceNanos} that counts against the pod of the unanswered {@code exchange}: 0
     * unless the pod can get no request until its origin answers or its next probe is due. A change of owner restarts the
     * silence, because this process may have had no permit for a request that would have ended it.
     */
    long measureBlockingSilenceNanos(PodExchange exchange, long silenceNanos) {
        long nowNanos = clock.getNanos();
        PermitGrant grant = permits.getGrant(exchange.request.location);
        if (!grant.hasMostPermits()) {
            exchange.lastPermitShortageNanos = nowNanos;
        }
        return exchange.request.pod.limiter.isBlockedByUnanswered(grant, nowNanos)
                ? Math.min(silenceNanos, nowNanos - exchange.lastPermitShortageNanos)
                : 0;
    }

    /** Ends an exchange that was not written, and schedules its waiters again. */
    void withdrawExchange(PodExchange exchange) {
        releaseExchange(exchange);
        exchange.request.endRequest(outcomes::resubmitWaiter);
    }

    /** Removes an exchange that has ended from its pod. */
    void releaseExchange(PodExchange exchange) {
        Pod pod = exchange.request.pod;
        if (exchange.handle != null) {
            pod.removeExchange(exchange);
            counters.responseTimes.recordDuration(getWaitNanos(exchange));
        } else {
            pod.limiter.cancelReservation();
            wheel.schedulePod(pod, clock.getNanos());
        }
    }
}
