package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.ltq.api.Reason;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.credential.CredentialScope;

/**
 * Obeys a pod's request to pause. A 429 to a request with a credential pauses that credential; any other pause applies to
 * the whole pod.
 *
 * <p>Invariant: no paused request is in the pod's queue. Its waiters are held outside until the pause ends, or skipped at
 * once if their query cannot wait so long. Confined to the scheduler's event loop.
 */
final class PauseKeeper {
    private final RunningClock clock;
    private final TimingWheel wheel;
    private final WaiterOutcomes outcomes;

    PauseKeeper(RunningClock clock, TimingWheel wheel, WaiterOutcomes outcomes) {
        this.clock = clock;
        this.wheel = wheel;
        this.outcomes = outcomes;
    }

    /** Starts the pause that the response to {@code request} asks for. */
    void startPause(PodRequest request, Reason reason, long durationNanos) {
        Pod pod = request.pod;
        PodPauses pauses = requireNonNullElseGet(pod.pauses, PodPauses::new);
        pod.pauses = pauses;
        long endNanos = clock.getNanos() + durationNanos;
        if (reason == Reason.POD_RATE_LIMIT && !request.scope.isAnonymous()) {
            pauses.pauseCredential(request.scope, request.user, endNanos);
        } else {
            pauses.pausePod(endNanos, reason);
        }
        for (PodRequest queued : pod.listQueuedRequests()) {
            if (isPaused(pod, queued.scope)) {
                queued.endRequest(outcomes::resubmitWaiter);
            }
        }
        wheel.schedulePod(pod, pauses.getNextEndNanos(clock.getNanos()));
    }

    /** Applies the pauses of an origin to a new pod that was discovered in it. */
    static void inheritPauses(Pod pod, Pod originPod) {
        pod.pauses = originPod.pauses == null ? null : originPod.pauses.copyPauses();
    }

    boolean isPaused(Pod pod, CredentialScope scope) {
        return pod.pauses != null && clock.getNanos() < pod.pauses.getEndNanos(scope);
    }

    /** Holds or skips a waiter whose scope {@link #isPaused}. */
    void holdWaiter(Pod pod, Waiter waiter) {
        PodPauses pauses = requireNonNull(pod.pauses);
        if (waiter.canWait(pauses.getEndNanos(waiter.scope) - clock.getNanos(), clock.getMonotonicNanos())) {
            pauses.holdWaiter(waiter);
            wheel.schedulePod(pod, pauses.getEndNanos(waiter.scope));
        } else {
            outcomes.skipWaiter(waiter, pauses.getReason(waiter.scope));
        }
    }

    /** Schedules the waiters whose pause has ended again. */
    void releaseWaiters(Pod pod) {
        PodPauses pauses = pod.pauses;
        if (pauses == null) {
            return;
        }
        pauses.releaseWaiters(clock.getNanos()).forEach(outcomes::resubmitWaiter);
        long nextEndNanos = pauses.getNextEndNanos(clock.getNanos());
        if (nextEndNanos == Long.MAX_VALUE) {
            pod.pauses = null;
        } else {
            wheel.schedulePod(pod, nextEndNanos);
        }
    }
}
