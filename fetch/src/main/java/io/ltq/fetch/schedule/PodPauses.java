package io.ltq.fetch.schedule;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.ltq.api.Reason;
import io.ltq.fetch.credential.CredentialScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * The pauses that a pod has asked for, and the waiters that they hold. A pause applies to one credential, or to the whole
 * pod. Times are on the running clock. Confined to the pod's event loop.
 */
final class PodPauses {
    private record CredentialPause(String user, long endNanos) {}

    private final Map<CredentialScope, CredentialPause> pausesByScope = new HashMap<>();
    private final List<Waiter> heldWaiters = new ArrayList<>();
    private long podEndNanos;
    private Reason podReason = Reason.POD_RATE_LIMIT;

    /** Returns until when no request may be sent under {@code scope}. */
    long getEndNanos(CredentialScope scope) {
        CredentialPause pause = pausesByScope.get(scope);
        return pause == null ? podEndNanos : Math.max(podEndNanos, pause.endNanos());
    }

    /** Returns the reason for a waiter of {@code scope} that cannot wait until {@link #getEndNanos}. */
    Reason getReason(CredentialScope scope) {
        return getEndNanos(scope) == podEndNanos ? podReason : Reason.POD_RATE_LIMIT;
    }

    void pausePod(long endNanos, Reason reason) {
        if (endNanos > podEndNanos) {
            podEndNanos = endNanos;
            podReason = reason;
        }
    }

    /** The whole pod is paused for as long as credentials of two users are. */
    void pauseCredential(CredentialScope scope, String user, long endNanos) {
        for (CredentialPause other : pausesByScope.values()) {
            if (!other.user().equals(user)) {
                pausePod(Math.min(endNanos, other.endNanos()), Reason.POD_RATE_LIMIT);
            }
        }
        pausesByScope.merge(
                scope,
                new CredentialPause(user, endNanos),
                BinaryOperator.maxBy(comparingLong(CredentialPause::endNanos)));
    }

    /** Returns the same pauses without waiters. */
    PodPauses copyPauses() {
        PodPauses copy = new PodPauses();
        copy.pausesByScope.putAll(pausesByScope);
        copy.pausePod(podEndNanos, podReason);
        return copy;
    }

    void holdWaiter(Waiter waiter) {
        heldWaiters.add(waiter);
    }

    /** Removes the pauses that have ended, and returns the waiters that are no longer held or needed. */
    List<Waiter> releaseWaiters(long nowNanos) {
        pausesByScope.values().removeIf(pause -> pause.endNanos() <= nowNanos);
        Predicate<Waiter> isReleased = waiter -> getEndNanos(waiter.scope) <= nowNanos || waiter.requester.isClosed();
        Map<Boolean, List<Waiter>> waitersByRelease = heldWaiters.stream().collect(partitioningBy(isReleased));
        heldWaiters.clear();
        heldWaiters.addAll(requireNonNull(waitersByRelease.get(false)));
        return requireNonNull(waitersByRelease.get(true));
    }

    /** Returns when the next pause ends, or {@link Long#MAX_VALUE} if all have ended. */
    long getNextEndNanos(long nowNanos) {
        long endNanos = podEndNanos > nowNanos ? podEndNanos : Long.MAX_VALUE;
        for (CredentialPause pause : pausesByScope.values()) {
            endNanos = Math.min(endNanos, pause.endNanos());
        }
        return endNanos;
    }
}
