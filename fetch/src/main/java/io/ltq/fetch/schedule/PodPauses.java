package io.ltq.fetch.schedule;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.ltq.api.Reason;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.DocumentUrl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pauses that a pod has asked for, and the waiters that they hold. A pause applies to one credential, or to the whole
 * pod. Where the storage root is unknown, each top-level directory has pauses of its own. Requests to an issuer obey only the
 * pauses that an issuer's responses have started, and those to a listed issuer obey none. Times are
 * {@link RunningClock#getElapsedNanos}, since a pause also passes while this process is stalled. Confined to the pod's event loop.
 */
final class PodPauses {
    private record CredentialPause(String user, long endNanos) {}

    private final Map<CredentialScope, CredentialPause> pausesByScope = new HashMap<>();
    private final List<Waiter> heldWaiters = new ArrayList<>();
    private final Map<String, PodPauses> pausesByDirectory = new HashMap<>();
    private long issuerEndNanos;
    private long podEndNanos;
    private Reason podReason = Reason.POD_RATE_LIMIT;

    /** Returns until when {@code url} may not be requested under {@code scope}. */
    long getEndNanos(CredentialScope scope, DocumentUrl url) {
        if (url.representation() == Representation.LISTED_ISSUER_METADATA) {
            return 0;
        }
        PodPauses directory = findDirectoryPauses(url);
        return Math.max(
                directory == null ? 0 : directory.getEndNanos(scope, url),
                url.representation().isIssuerResponse()
                        ? Math.max(issuerEndNanos, getCredentialEndNanos(scope))
                        : getOwnEndNanos(scope));
    }

    /** Returns until when no document may be requested under {@code scope}, apart from the pauses of directories. */
    long getOwnEndNanos(CredentialScope scope) {
        return Math.max(podEndNanos, getCredentialEndNanos(scope));
    }

    /** Returns the reason for a waiter of {@code scope} that cannot wait until {@link #getEndNanos}. */
    Reason getReason(CredentialScope scope, DocumentUrl url) {
        PodPauses directory = findDirectoryPauses(url);
        return directory != null && directory.getEndNanos(scope, url) == getEndNanos(scope, url)
                ? directory.getOwnReason(scope)
                : getOwnReason(scope);
    }

    /** Returns the reason for {@link #getOwnEndNanos}. */
    Reason getOwnReason(CredentialScope scope) {
        return getOwnEndNanos(scope) == podEndNanos ? podReason : Reason.POD_RATE_LIMIT;
    }

    PodPauses getOrCreateDirectoryPauses(String directoryKey) {
        return pausesByDirectory.computeIfAbsent(directoryKey, key -> new PodPauses());
    }

    int countPausedDirectories() {
        return pausesByDirectory.size();
    }

    void pauseIssuer(long endNanos) {
        issuerEndNanos = Math.max(issuerEndNanos, endNanos);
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
        copy.pauseIssuer(issuerEndNanos);
        pausesByDirectory.forEach((key, directory) -> copy.pausesByDirectory.put(key, directory.copyPauses()));
        return copy;
    }

    void holdWaiter(Waiter waiter) {
        heldWaiters.add(waiter);
    }

    /** Removes the pauses that have ended, and returns the waiters that are no longer held or needed. */
    List<Waiter> releaseWaiters(long nowNanos) {
        removeEndedPauses(nowNanos);
        Predicate<Waiter> isReleased =
                waiter -> getEndNanos(waiter.scope, waiter.url) <= nowNanos || waiter.requester.isClosed();
        Map<Boolean, List<Waiter>> waitersByRelease = heldWaiters.stream().collect(partitioningBy(isReleased));
        heldWaiters.clear();
        heldWaiters.addAll(requireNonNull(waitersByRelease.get(false)));
        return requireNonNull(waitersByRelease.get(true));
    }

    /** Returns when the next pause ends, or {@link Long#MAX_VALUE} if all have ended. */
    long getNextEndNanos(long nowNanos) {
        long endNanos = podEndNanos > nowNanos ? podEndNanos : Long.MAX_VALUE;
        endNanos = issuerEndNanos > nowNanos ? Math.min(endNanos, issuerEndNanos) : endNanos;
        for (CredentialPause pause : pausesByScope.values()) {
            endNanos = Math.min(endNanos, pause.endNanos());
        }
        for (PodPauses directory : pausesByDirectory.values()) {
            endNanos = Math.min(endNanos, directory.getNextEndNanos(nowNanos));
        }
        return endNanos;
    }

    private void removeEndedPauses(long nowNanos) {
        pausesByScope.values().removeIf(pause -> pause.endNanos() <= nowNanos);
        pausesByDirectory.values().forEach(directory -> directory.removeEndedPauses(nowNanos));
        pausesByDirectory.values().removeIf(directory -> directory.getNextEndNanos(nowNanos) == Long.MAX_VALUE);
    }

    private long getCredentialEndNanos(CredentialScope scope) {
        CredentialPause pause = pausesByScope.get(scope);
        return pause == null ? 0 : pause.endNanos();
    }

    private @Nullable PodPauses findDirectoryPauses(DocumentUrl url) {
        return pausesByDirectory.isEmpty() ? null : pausesByDirectory.get(StorageDiscovery.findDirectoryKey(url));
    }
}
