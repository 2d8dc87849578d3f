package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.ltq.api.Reason;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.SharedPauses;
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
    private final SharedPauses sharedPauses;

    PauseKeeper(RunningClock clock, TimingWheel wheel, WaiterOutcomes outcomes, SharedPauses sharedPauses) {
        this.sharedPauses = sharedPauses;
        this.clock = clock;
        this.wheel = wheel;
        this.outcomes = outcomes;
    }

    /** Starts the pause that the response of {@code pod} to {@code request} asks for. */
    void startPause(Pod pod, PodRequest request, Reason reason, long durationNanos) {
        boolean pausesCredential = reason == Reason.POD_RATE_LIMIT && !request.scope.isAnonymous();
        applyPause(
                pod, pausesCredential ? request.scope : CredentialScope.ANONYMOUS, request.user, reason, durationNanos);
        if (pausesCredential) {
            sharePause(pod, request.scope, request.user);
        }
        sharePause(pod, CredentialScope.ANONYMOUS, request.user);
    }

    /** Applies the pauses that concern {@code waiter} and that {@code pod} has asked of a former owner. */
    void adoptSharedPauses(Pod pod, Waiter waiter) {
        if (!sharedPauses.isEmpty() && !isPaused(pod, waiter.scope)) {
            adoptSharedPause(pod, CredentialScope.ANONYMOUS, waiter.requester.context.user());
            if (!waiter.scope.isAnonymous()) {
                adoptSharedPause(pod, waiter.scope, waiter.requester.context.user());
            }
        }
    }

    private void adoptSharedPause(Pod pod, CredentialScope scope, String user) {
        SharedPauses.Pause pause = sharedPauses.findPause(createTarget(pod, scope, user));
        if (pause != null) {
            applyPause(pod, scope, user, pause.reason(), pause.remainingNanos());
        }
    }

    /** A short pause has ended before its pod can change its owner. */
    private void sharePause(Pod pod, CredentialScope scope, String user) {
        PodPauses pauses = requireNonNull(pod.pauses);
        long remainingNanos = pauses.getEndNanos(scope) - clock.getNanos();
        if (remainingNanos > SendAuthority.WINDOW_NANOS) {
            boolean isStorageRoot = !pod.location.matchedPattern() && pod.undiscovered == null;
            sharedPauses.addOwnPause(new SharedPauses.Pause(
                    createTarget(pod, scope, user), pauses.getReason(scope), isStorageRoot, remainingNanos));
        }
    }

    private static SharedPauses.Target createTarget(Pod pod, CredentialScope scope, String user) {
        return scope.isAnonymous()
                ? SharedPauses.Target.ofPod(pod.key)
                : new SharedPauses.Target(pod.key, user, scope.hashCode());
    }

    /** The anonymous {@code scope} stands for the whole pod. */
    private void applyPause(Pod pod, CredentialScope scope, String user, Reason reason, long durationNanos) {
        PodPauses pauses = requireNonNullElseGet(pod.pauses, PodPauses::new);
        pod.pauses = pauses;
        long endNanos = clock.getNanos() + durationNanos;
        if (scope.isAnonymous()) {
            pauses.pausePod(endNanos, reason);
        } else {
            pauses.pauseCredential(scope, user, endNanos);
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
