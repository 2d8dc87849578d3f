package io.ltq.fetch.http;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;

/** A request that is written now, without a network. Its timeout runs from the write. */
public abstract class FakeTransfer implements Exchange.Handle {
    protected final Exchange exchange;
    protected final long sentNanos;
    protected boolean ended;
    private final RunningClock runningClock;
    private boolean arrivalBounded;

    protected FakeTransfer(Exchange exchange, RunningClock clock) {
        this.exchange = exchange;
        runningClock = clock;
        sentNanos = clock.updateTime();
    }

    @Override
    public final boolean isReceived() {
        return ended;
    }

    @Override
    public final boolean hasTimedOut(long timeoutNanos) {
        return runningClock.getNanos() - sentNanos >= timeoutNanos;
    }

    @Override
    public final void cancelExchange() {
        ended = true;
        boundArrival(SendAuthority.FORWARDING_BOUND_NANOS);
    }

    /** Only the first call has an effect. */
    protected final void boundArrival(long delayNanos) {
        if (!arrivalBounded) {
            arrivalBounded = true;
            exchange.onArrivalBounded(delayNanos);
        }
    }
}
