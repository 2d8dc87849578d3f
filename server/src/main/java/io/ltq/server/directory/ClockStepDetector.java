package io.ltq.server.directory;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Detects steps of the wall clock by comparing it with the monotonic clock. Not thread-safe. */
final class ClockStepDetector {
    private static final long MIN_STEP_MILLIS = 1_000;

    private final TimeSource time;
    private long offsetMillis;
    private OptionalLong lastStepNanos = OptionalLong.empty();

    ClockStepDetector(TimeSource time) {
        this.time = time;
        offsetMillis = readOffsetMillis();
    }

    /** Dates a step to the first call after it, so it should be called periodically. */
    void compareClocks() {
        long previousOffsetMillis = offsetMillis;
        offsetMillis = readOffsetMillis();
        if (Math.abs(offsetMillis - previousOffsetMillis) >= MIN_STEP_MILLIS) {
            lastStepNanos = OptionalLong.of(time.getNanos());
        }
    }

    boolean hasSteppedWithin(Duration period) {
        compareClocks();
        return lastStepNanos.isPresent() && time.getNanos() - lastStepNanos.getAsLong() < period.toNanos();
    }

    private long readOffsetMillis() {
        return time.getEpochMillis() - TimeUnit.NANOSECONDS.toMillis(time.getNanos());
    }
}
