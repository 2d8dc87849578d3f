package io.ltq.fetch.model;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.spi.TimeSource;

/** The simulated time of all nodes. It advances only while no node runs. */
final class ModelClock implements TimeSource {
    static final int TICK_MILLIS = 2;

    private long nowMillis;

    void advanceTick() {
        nowMillis += TICK_MILLIS;
    }

    @Override
    public long getNanos() {
        return MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getEpochMillis() {
        return nowMillis;
    }
}
