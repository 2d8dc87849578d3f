package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
import static io.ltq.fetch.SendAuthority.FORWARDING_BOUND_NANOS;
import static io.ltq.fetch.SendAuthority.MAX_SERVER_PAUSE_NANOS;
import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * The number of permits that a pod has: those of the authority, less a former owner's requests that the server may not have read.
 *
 * <p>Invariant: such requests count until a second after the server has answered one that was sent after their arrival. A
 * server that is paused during a change of owner therefore reads no more than the limit when it resumes. Times are on the
 * monotonic clock. Confined to the scheduler's event loop. See journal/permit-handover.md.
 */
final class PermitSource {
    private final SendAuthority authority;
    private final RunningClock clock;

    /** Filled only while there are former owners. */
    private final Map<String, ServerReads> readsByOrigin = new HashMap<>();

    private long lastExpiryNanos;

    PermitSource(SendAuthority authority, RunningClock clock) {
        this.authority = authority;
        this.clock = clock;
        lastExpiryNanos = clock.getMonotonicNanos();
    }

    PermitGrant getGrant(PodLocation location) {
        return getGrant(location.shard(), location.rules());
    }

    PermitGrant getGrant(int shard, OriginRules rules) {
        long nowNanos = clock.getMonotonicNanos();
        PermitGrant grant = authority.getPermitGrant(shard, nowNanos);
        int unreadCount = grant.permitCount() == 0 ? 0 : countUnreadRequests(shard, rules);
        // Without standby permits, no request would otherwise obtain the response that ends the wait.
        return unreadCount == 0 ? grant : grant.limitPermits(Math.max(1, POD_PERMIT_COUNT - unreadCount));
    }

    boolean allowsBuffering(PodLocation location) {
        return authority.allowsBuffering(location.shard(), clock.getMonotonicNanos());
    }

    /** Returns how many requests of a former owner to a pod in {@code shard} may still count. */
    int countUnreadRequests(int shard, OriginRules rules) {
        long nowNanos = clock.getMonotonicNanos();
        if (!authority.hasFormerOwners(nowNanos)) {
            return 0;
        }
        ServerReads reads = readsByOrigin.get(rules.origin());
        long readUntilNanos = reads == null ? nowNanos - MAX_SERVER_PAUSE_NANOS : reads.getReadUntilNanos(nowNanos);
        return authority.countFormerRequests(shard, readUntilNanos);
    }

    void recordResponse(PodRequest request) {
        long nowNanos = clock.getMonotonicNanos();
        if (authority.hasFormerOwners(nowNanos)) {
            String origin = request.location.rules().origin();
            ServerReads reads = readsByOrigin.get(origin);
            if (reads == null) {
                reads = new ServerReads(nowNanos);
                readsByOrigin.put(origin, reads);
            }
            reads.recordResponse(request.sentAtNanos, nowNanos);
        }
    }

    void removeExpiredOrigins() {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - lastExpiryNanos >= MAX_SERVER_PAUSE_NANOS) {
            lastExpiryNanos = nowNanos;
            readsByOrigin.values().removeIf(reads -> nowNanos - reads.lastResponseNanos > MAX_SERVER_PAUSE_NANOS);
        }
    }

    /** How far one origin's server has read. */
    private static final class ServerReads {
        /** What reached the server's host before {@code sentNanos} stops counting at its pod at {@code releaseNanos}. */
        private record Sample(long sentNanos, long releaseNanos) {}

        private final ArrayDeque<Sample> samples = new ArrayDeque<>(2);
        private long readUntilNanos;
        // From the two ends of samples, so that most calls read no sample.
        private long lastSentNanos;
        private long nextReleaseNanos;

        private long lastResponseNanos;

        /** By when the server has read what it received during its last silence. */
        private long caughtUpNanos;

        ServerReads(long nowNanos) {
            readUntilNanos = nowNanos - MAX_SERVER_PAUSE_NANOS;
            lastResponseNanos = readUntilNanos;
            lastSentNanos = readUntilNanos;
            nextReleaseNanos = nowNanos;
        }

        void recordResponse(long sentNanos, long nowNanos) {
            // After a silence the server may have just resumed, and reads its connections in any order.
            if (nowNanos - lastResponseNanos > FORWARDING_BOUND_NANOS) {
                caughtUpNanos = nowNanos + FORWARDING_BOUND_NANOS;
            }
            lastResponseNanos = nowNanos;
            if (sentNanos - lastSentNanos >= MAX_TICK_NANOS) {
                lastSentNanos = sentNanos;
                applyDueSamples(nowNanos);
                samples.add(new Sample(
                        sentNanos, nowNanos + Math.max(0, caughtUpNanos - nowNanos) + SendAuthority.WINDOW_NANOS));
                nextReleaseNanos = samples.getFirst().releaseNanos();
            }
        }

        /** Returns the time before which all requests that reached the server's host have stopped counting. */
        long getReadUntilNanos(long nowNanos) {
            applyDueSamples(nowNanos);
            return nowNanos - Math.min(nowNanos - readUntilNanos, MAX_SERVER_PAUSE_NANOS);
        }

        private void applyDueSamples(long nowNanos) {
            while (nowNanos - nextReleaseNanos >= 0 && !samples.isEmpty()) {
                readUntilNanos = samples.remove().sentNanos();
                nextReleaseNanos =
                        samples.isEmpty() ? nowNanos : samples.getFirst().releaseNanos();
            }
        }
    }
}
