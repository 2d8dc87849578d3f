package io.ltq.engine.spi;

/** The clocks of one process. Every decision uses the monotonic clock; the wall clock is only reported. */
public interface TimeSource {
    TimeSource SYSTEM = new TimeSource() {
        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public long getEpochMillis() {
            return System.currentTimeMillis();
        }
    };

    /** Returns the monotonic time. Only differences between values of one process are meaningful. */
    long getNanos();

    long getEpochMillis();
}
