package io.ltq.fetch.credential;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;

/** A clock that only the test advances. */
final class ManualClock implements TimeSource {
    private long nanos;

    void advanceTime(Duration duration) {
        nanos += duration.toNanos();
    }

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getEpochMillis() {
        return Duration.ofNanos(nanos).toMillis();
    }
}
