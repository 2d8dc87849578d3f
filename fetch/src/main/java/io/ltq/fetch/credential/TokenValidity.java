package io.ltq.fetch.credential;

import io.ltq.engine.spi.TimeSource;

/** A period in which a session's tokens have each replaced the previous one before its {@code expires_in}. Thread-safe. */
final class TokenValidity {
    private final TimeSource time;
    private volatile long endNanos;

    TokenValidity(TimeSource time, long endNanos) {
        this.time = time;
        this.endNanos = endNanos;
    }

    boolean hasEnded() {
        return time.getNanos() - endNanos >= 0;
    }

    /** Returns this period, extended to {@code newEndNanos}, or a new one if it has ended. */
    TokenValidity renewUntil(long newEndNanos) {
        if (hasEnded()) {
            return new TokenValidity(time, newEndNanos);
        }
        endNanos = newEndNanos;
        return this;
    }
}
