package io.ltq.fetch.schedule;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.pod.DocumentUrl;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The evidence that a pod has stopped answering, since its last response. Confined to the pod's event loop. */
final class PodSilence {
    static final long WHOLE_SERVER = Long.MAX_VALUE;

    /** Timeouts in this many top-level directories are evidence against all undiscovered pods of an origin. */
    private static final int WHOLE_ORIGIN_DIRECTORY_COUNT = 3;

    /** When a request last timed out, on the running clock; {@link #WHOLE_SERVER} if the server does not connect or read. */
    long timedOutAtNanos = WHOLE_SERVER;

    /** The number of requests that were sent after the last response and timed out or were refused. */
    int failureCount;

    /** The latest time, on the monotonic clock, at which the pod is known to have been failing. */
    long failingAtNanos;

    /** For how long the server has not connected or read, which concerns all directories. */
    long serverSilenceNanos;

    /** Those with a timeout; empty unless the pod stands for an origin's URLs of unknown storage root. */
    private final Set<@Nullable String> directoryKeys = new ObjectArraySet<>();

    /** For how long a request went unanswered. */
    private long silenceNanos;

    private long expiryNanos;

    /** The same bound on the monotonic clock, which ends the evidence early if this process stalls. */
    private long monotonicExpiryNanos;

    PodSilence(long failingAtNanos) {
        this.failingAtNanos = failingAtNanos;
    }

    /** Records a silence of {@code observedNanos} that ended at {@code monotonicNanos}, as valid for {@code validNanos}. */
    void recordSilence(long observedNanos, long monotonicNanos, long validNanos, RunningClock clock) {
        silenceNanos = observedNanos;
        expiryNanos = clock.getNanos() + validNanos;
        monotonicExpiryNanos = monotonicNanos + validNanos;
    }

    /** Records a timeout of {@code url}, whose storage root is unknown. */
    void recordDirectory(DocumentUrl url) {
        if (directoryKeys.size() < WHOLE_ORIGIN_DIRECTORY_COUNT) {
            directoryKeys.add(StorageDiscovery.findDirectoryKey(url));
        }
    }

    /** Returns the longest fetch timeout that a new request is expected to exceed; 0 if the evidence has expired. */
    long getSilenceNanos(RunningClock clock) {
        return getRemainingNanos(clock) > 0 ? silenceNanos : 0;
    }

    /**
     * Returns whether {@code waiter} is expected to fail too. The pod may have recovered, and a whole query can depend on an
     * urgent request, so that needs a failure that followed the query's acceptance. Documents that time out say nothing
     * about an issuer. See journal/unavailable-pods.md.
     */
    boolean appliesTo(Waiter waiter) {
        return waiter.getTimeoutNanos() <= silenceNanos
                && (waiter.getTimeoutNanos() <= serverSilenceNanos || appliesToDirectory(waiter.url))
                && (timedOutAtNanos == WHOLE_SERVER
                        || !waiter.url.representation().isIssuerResponse())
                && (!waiter.isUrgent() || failingAtNanos - waiter.requester.context.acceptedAtNanos() >= 0);
    }

    /** Returns whether {@code pod} has a later request, whose response would show that only some documents time out. */
    boolean awaitsLaterRequest(Pod pod) {
        return timedOutAtNanos != WHOLE_SERVER
                && (pod.limiter.hasReservations() || pod.hasExchangeSince(timedOutAtNanos));
    }

    /** Returns for how much longer the evidence is valid. */
    long getRemainingNanos(RunningClock clock) {
        return Math.min(expiryNanos - clock.getNanos(), monotonicExpiryNanos - clock.getMonotonicNanos());
    }

    private boolean appliesToDirectory(DocumentUrl url) {
        return directoryKeys.isEmpty()
                || directoryKeys.size() == WHOLE_ORIGIN_DIRECTORY_COUNT
                || directoryKeys.contains(StorageDiscovery.findDirectoryKey(url));
    }
}
