package io.ltq.simulator.http;

import io.ltq.simulator.auth.AuthSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one process serves its pods. None of this changes what the pods contain.
 *
 * @param threadCount the maximum number of event loops; there is never more than one per origin
 * @param tickInterval the period at which due responses are sent, with one write per connection. A response is late by
 *     at most this much, and never early.
 * @param idleTimeout the time after which a connection without an open request is closed; zero for never
 * @param offersHttp2 whether HTTP/2 is accepted, by ALPN or prior knowledge
 * @param watchedPods the pods whose requests are also counted per user
 * @param requestLogDirectory receives the log of every request; null for no log
 */
public record ServerSettings(
        int threadCount,
        Duration tickInterval,
        Duration idleTimeout,
        boolean offersHttp2,
        AuthSettings auth,
        List<Integer> watchedPods,
        @Nullable Path requestLogDirectory) {

    /** The settings for a simulator inside a test or the demo. */
    public static final ServerSettings DEFAULT =
            new ServerSettings(2, Duration.ofMillis(5), Duration.ZERO, true, AuthSettings.DEFAULT, List.of(), null);

    public ServerSettings {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threadCount must be positive, got " + threadCount);
        }
        if (tickInterval.toMillis() < 1 || tickInterval.toMillis() > 100) {
            throw new IllegalArgumentException("tickInterval must be in [1, 100] ms, got " + tickInterval.toMillis());
        }
        if (idleTimeout.isNegative()) {
            throw new IllegalArgumentException(
                    "idleTimeout must not be negative, got " + idleTimeout.toMillis() + " ms");
        }
        watchedPods = List.copyOf(watchedPods);
    }

    public ServerSettings withIdleTimeout(Duration timeout) {
        return new ServerSettings(
                threadCount, tickInterval, timeout, offersHttp2, auth, watchedPods, requestLogDirectory);
    }

    public ServerSettings withoutHttp2() {
        return new ServerSettings(
                threadCount, tickInterval, idleTimeout, false, auth, watchedPods, requestLogDirectory);
    }

    public ServerSettings withAuth(AuthSettings newAuth) {
        return new ServerSettings(
                threadCount, tickInterval, idleTimeout, offersHttp2, newAuth, watchedPods, requestLogDirectory);
    }

    public ServerSettings withWatchedPods(List<Integer> pods) {
        return new ServerSettings(threadCount, tickInterval, idleTimeout, offersHttp2, auth, pods, requestLogDirectory);
    }

    public ServerSettings withRequestLog(Path directory) {
        return new ServerSettings(threadCount, tickInterval, idleTimeout, offersHttp2, auth, watchedPods, directory);
    }
}
