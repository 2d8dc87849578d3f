package io.ltq.cluster.log.metadata;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Measures on the monotonic clock for how long this process has observed a condition on each key. A restart starts the
 * time again, so a timeout can be late but never early. Not thread-safe.
 */
public final class ConditionTimer<K> {
    private final TimeSource clock;
    private final long timeoutNanos;
    private final Map<K, Long> startNanosByKey = new HashMap<>();

    public ConditionTimer(TimeSource clock, Duration timeout) {
        this.clock = clock;
        timeoutNanos = timeout.toNanos();
    }

    /** Takes all keys for which the condition holds now, and returns those for which it has held for the timeout. */
    public Set<K> selectTimedOutKeys(Set<K> keys) {
        long nowNanos = clock.getNanos();
        startNanosByKey.keySet().retainAll(keys);
        return keys.stream()
                .filter(key -> nowNanos - startNanosByKey.computeIfAbsent(key, ignored -> nowNanos) >= timeoutNanos)
                .collect(Collectors.toSet());
    }
}
