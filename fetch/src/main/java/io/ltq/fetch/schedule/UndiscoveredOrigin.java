package io.ltq.fetch.schedule;

import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.pod.DocumentUrl;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recent requests to an origin's URLs of unknown storage root, which share one limit. When a root is discovered,
 * its pod's limiter adopts those that lie under it, so the limit holds across the discovery.
 */
final class UndiscoveredOrigin {
    /** One request, from its write until its permit is free. */
    static final class Arrival {
        private final DocumentUrl url;
        private boolean bounded;
        private long latestArrivalNanos;
        private @Nullable PermitLimiter adoptingLimiter;

        private Arrival(DocumentUrl url) {
            this.url = url;
        }

        void recordArrival(long latestNanos) {
            bounded = true;
            latestArrivalNanos = latestNanos;
            if (adoptingLimiter != null) {
                adoptingLimiter.recordArrival(latestNanos);
            }
        }
    }

    private final List<Arrival> arrivals = new ArrayList<>();
    /** The URLs probed since the last discovery. */
    final Set<String> probedUrls = new HashSet<>();

    Arrival recordRequest(DocumentUrl url, long nowNanos) {
        arrivals.removeIf(
                arrival -> arrival.bounded && arrival.latestArrivalNanos + SendAuthority.WINDOW_NANOS <= nowNanos);
        Arrival arrival = new Arrival(url);
        arrivals.add(arrival);
        return arrival;
    }

    /** Counts the recent requests whose URL {@code filter} accepts against {@code limiter} as well. */
    void chargeRequests(Predicate<DocumentUrl> filter, PermitLimiter limiter) {
        for (Arrival arrival : arrivals) {
            if (arrival.adoptingLimiter == null && filter.test(arrival.url)) {
                arrival.adoptingLimiter = limiter;
                limiter.adoptRequest();
                if (arrival.bounded) {
                    limiter.recordArrival(arrival.latestArrivalNanos);
                }
            }
        }
    }
}
