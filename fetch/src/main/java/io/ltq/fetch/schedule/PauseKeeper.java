package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Reason;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.DocumentUrl;
import org.jspecify.annotations.Nullable;

/**
 * Obeys a pod's request to pause. A 429 to a request with a credential pauses that credential; any other pause applies to
 * the whole pod. Where the storage root is unknown, the URL's top-level directory stands for the pod. The rest of the origin
 * pauses briefly, and longer with each directory that refuses, since the whole server may be meant.
 *
 * <p>Invariant: no paused request is in the pod's queue. Its waiters are held outside until the pause ends, or skipped at
 * once if their query cannot wait so long. Confined to the scheduler's event loop.
 */
final class PauseKeeper {
    /** The longest pause that one response imposes on other directories, or on all users of an issuer. */
    static final long BYSTANDER_PAUSE_NANOS = SECONDS.toNanos(5);

    private final RunningClock clock;
    private final TimingWheel wheel;
    private final WaiterOutcomes outcomes;
    private final SharedPauses sharedPauses;
    private final SharedStorageRoots sharedRoots;

    PauseKeeper(
            RunningClock clock,
            TimingWheel wheel,
            WaiterOutcomes outcomes,
            SharedPauses sharedPauses,
            SharedStorageRoots sharedRoots) {
        this.sharedRoots = sharedRoots;
        this.sharedPauses = sharedPauses;
        this.clock = clock;
        this.wheel = wheel;
        this.outcomes = outcomes;
    }

    /** Starts the pause that the response of {@code pod} to {@code request} asks for. */
    void startPause(Pod pod, PodRequest request, Reason reason, long durationNanos) {
        boolean pausesCredential = reason == Reason.POD_RATE_LIMIT && !request.scope.isAnonymous();
        CredentialScope scope = pausesCredential ? request.scope : CredentialScope.ANONYMOUS;
        PodPauses pauses = getOrCreatePauses(pod);
        String directoryKey = sharedRoots.containsRoot(pod.getKey()) ? null : findDirectoryKey(pod, request.url);
        long podNanos = durationNanos;
        if (directoryKey != null) {
            PodPauses directory = pauses.getOrCreateDirectoryPauses(directoryKey);
            addPause(directory, scope, request.user, reason, durationNanos);
            sharePauses(directory, directoryKey, false, scope, request.user);
            podNanos = Math.min(durationNanos, pauses.countPausedDirectories() * BYSTANDER_PAUSE_NANOS);
        }
        addPause(pauses, scope, request.user, reason, podNanos);
        sharePauses(
                pauses, pod.getKey(), !pod.location.matchedPattern() && pod.undiscovered == null, scope, request.user);
        if (request.isForIssuer() && !pausesCredential) {
            pauses.pauseIssuer(clock.getElapsedNanos() + Math.min(durationNanos, BYSTANDER_PAUSE_NANOS));
        }
        withdrawPausedRequests(pod);
    }

    /** Applies the pauses that concern {@code waiter} and that {@code pod} has asked of a former owner. */
    void adoptSharedPauses(Pod pod, Waiter waiter) {
        if (sharedPauses.isEmpty() || isPaused(pod, waiter.scope, waiter.url)) {
            return;
        }
        adoptSharedPauses(pod, waiter, null);
        String directoryKey = findDirectoryKey(pod, waiter.url);
        if (directoryKey != null) {
            adoptSharedPauses(pod, waiter, directoryKey);
        }
    }

    /** A null {@code directoryKey} stands for the pod itself. */
    private void adoptSharedPauses(Pod pod, Waiter waiter, @Nullable String directoryKey) {
        adoptSharedPause(pod, directoryKey, CredentialScope.ANONYMOUS, waiter.requester.context.user());
        if (!waiter.scope.isAnonymous()) {
            adoptSharedPause(pod, directoryKey, waiter.scope, waiter.requester.context.user());
        }
    }

    private void adoptSharedPause(Pod pod, @Nullable String directoryKey, CredentialScope scope, String user) {
        SharedPauses.Pause pause =
                sharedPauses.findPause(createTarget(directoryKey == null ? pod.getKey() : directoryKey, scope, user));
        if (pause != null) {
            PodPauses pauses = getOrCreatePauses(pod);
            addPause(
                    directoryKey == null ? pauses : pauses.getOrCreateDirectoryPauses(directoryKey),
                    scope,
                    user,
                    pause.reason(),
                    pause.remainingNanos());
            withdrawPausedRequests(pod);
        }
    }

    /** Shares the pause of {@code scope}, and that of all scopes, which it may have caused. */
    private void sharePauses(PodPauses pauses, String key, boolean isStorageRoot, CredentialScope scope, String user) {
        // A short pause has ended before its pod can change its owner.
        long remainingNanos = pauses.getOwnEndNanos(scope) - clock.getElapsedNanos();
        if (remainingNanos > SendAuthority.WINDOW_NANOS) {
            sharedPauses.addOwnPause(new SharedPauses.Pause(
                    createTarget(key, scope, user), pauses.getOwnReason(scope), isStorageRoot, remainingNanos));
        }
        if (!scope.isAnonymous()) {
            sharePauses(pauses, key, isStorageRoot, CredentialScope.ANONYMOUS, user);
        }
    }

    private static SharedPauses.Target createTarget(String key, CredentialScope scope, String user) {
        return scope.isAnonymous()
                ? SharedPauses.Target.ofPod(key)
                : new SharedPauses.Target(key, user, scope.hashCode());
    }

    private static @Nullable String findDirectoryKey(Pod pod, DocumentUrl url) {
        return pod.undiscovered == null || pod.location.matchedPattern()
                ? null
                : StorageDiscovery.findDirectoryKey(url);
    }

    private static PodPauses getOrCreatePauses(Pod pod) {
        pod.pauses = requireNonNullElseGet(pod.pauses, PodPauses::new);
        return pod.pauses;
    }

    /** The anonymous {@code scope} stands for all scopes. */
    private void addPause(PodPauses pauses, CredentialScope scope, String user, Reason reason, long durationNanos) {
        // A stall since the last update must not shorten the pause.
        clock.updateTime();
        long endNanos = clock.getElapsedNanos() + durationNanos;
        if (scope.isAnonymous()) {
            pauses.pausePod(endNanos, reason);
        } else {
            pauses.pauseCredential(scope, user, endNanos);
        }
    }

    private void withdrawPausedRequests(Pod pod) {
        for (PodRequest queued : pod.listQueuedRequests()) {
            if (isPaused(pod, queued.scope, queued.url)) {
                queued.endRequest(outcomes::resubmitWaiter);
            }
        }
        schedulePod(pod, requireNonNull(pod.pauses).getNextEndNanos(clock.getElapsedNanos()));
    }

    private void schedulePod(Pod pod, long elapsedNanos) {
        wheel.schedulePod(pod, elapsedNanos - clock.getStalledNanos());
    }

    /** Applies the pauses of an origin to a new pod that was discovered in it. */
    static void inheritPauses(Pod pod, Pod originPod) {
        pod.pauses = originPod.pauses == null ? null : originPod.pauses.copyPauses();
    }

    boolean isPaused(Pod pod, CredentialScope scope, DocumentUrl url) {
        return pod.pauses != null && clock.getElapsedNanos() < pod.pauses.getEndNanos(scope, url);
    }

    /** Holds or skips a waiter whose scope {@link #isPaused}. */
    void holdWaiter(Pod pod, Waiter waiter) {
        PodPauses pauses = requireNonNull(pod.pauses);
        if (waiter.canWait(
                pauses.getEndNanos(waiter.scope, waiter.url) - clock.getElapsedNanos(), clock.getMonotonicNanos())) {
            pauses.holdWaiter(waiter);
            schedulePod(pod, pauses.getEndNanos(waiter.scope, waiter.url));
        } else {
            outcomes.skipWaiter(waiter, pauses.getReason(waiter.scope, waiter.url));
        }
    }

    /** Schedules the waiters whose pause has ended again. */
    void releaseWaiters(Pod pod) {
        PodPauses pauses = pod.pauses;
        if (pauses == null) {
            return;
        }
        pauses.releaseWaiters(clock.getElapsedNanos()).forEach(outcomes::resubmitWaiter);
        long nextEndNanos = pauses.getNextEndNanos(clock.getElapsedNanos());
        if (nextEndNanos == Long.MAX_VALUE) {
            pod.pauses = null;
        } else {
            schedulePod(pod, nextEndNanos);
        }
    }
}
