package io.ltq.simulator.http;

/** Epoch time that is read from the wall clock once, so that a later jump cannot distort delays or the pod limit. */
final class MonotonicClock {
    private static final long OFFSET_MICROS = System.currentTimeMillis() * 1_000 - System.nanoTime() / 1_000;

    private MonotonicClock() {}

    static long getEpochMicros() {
        return OFFSET_MICROS + System.nanoTime() / 1_000;
    }
}
