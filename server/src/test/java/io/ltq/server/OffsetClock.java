package io.ltq.server;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The system clocks plus an offset that a test advances. */
public final class OffsetClock implements TimeSource {
    private final AtomicLong offsetMillis = new AtomicLong();
    private final AtomicLong wallClockOffsetMillis = new AtomicLong();

    public void stepWallClock(Duration duration) {
        wallClockOffsetMillis.addAndGet(duration.toMillis());
    }

    public void advanceTime(Duration duration) {
        offsetMillis.addAndGet(duration.toMillis());
    }

    @Override
    public long getNanos() {
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(offsetMillis.get());
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis() + offsetMillis.get() + wallClockOffsetMillis.get();
    }
}
