package io.ltq.server.admission;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchSession;
import java.util.function.LongSupplier;

/**
 * Corrects for what admission could not predict, at a cost of time and never of documents. A query that turns out to be
 * very large runs at the pace of the {@link WorkThrottle}. That wait, and the time that the
 * {@link OverloadClock} counts, extend the query's deadline. Confined to the query's thread.
 */
final class RegulatedSession implements FetchSession {
    /** One reservation covers many small slices. */
    private static final int WORK_PER_RESERVATION = 256;

    private final FetchSession session;
    private final WorkThrottle throttle;
    private final OverloadClock overloadClock;
    private final LongSupplier nanoClock;
    private final long initialLostNanos;
    private int requestCount;

    /** The total work up to which the query may run; 0 while it is not throttled. */
    private double reservedWork;

    private long resumeAtNanos;
    private long throttledNanos;

    RegulatedSession(FetchSession session, WorkThrottle throttle, OverloadClock overloadClock, LongSupplier nanoClock) {
        this.session = session;
        this.throttle = throttle;
        this.overloadClock = overloadClock;
        this.nanoClock = nanoClock;
        initialLostNanos = overloadClock.getLostNanos();
    }

    @Override
    public long reserveSlice(int knownUrlCount) {
        if (knownUrlCount <= WorkBacklog.MAX_NORMAL_WORK) {
            return 0;
        }
        long nowNanos = nanoClock.getAsLong();
        double work = requestCount + QueryUsage.WORK_PER_URL * knownUrlCount;
        if (work >= reservedWork) {
            double unreservedWork = reservedWork == 0 ? 0 : work - reservedWork;
            resumeAtNanos = throttle.reserveWork(unreservedWork + WORK_PER_RESERVATION, nowNanos);
            reservedWork = work + WORK_PER_RESERVATION;
            throttledNanos += resumeAtNanos - nowNanos;
        }
        return Math.max(0, resumeAtNanos - nowNanos);
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        requestCount++;
        session.requestDocument(requestId, url, priority);
    }

    @Override
    public void flushRequests() {
        session.flushRequests();
    }

    @Override
    public long getFaultDelayNanos() {
        return session.getFaultDelayNanos() + Math.max(throttledNanos, overloadClock.getLostNanos() - initialLostNanos);
    }

    @Override
    public void updateDeadline(long deadlineNanos) {
        session.updateDeadline(deadlineNanos);
    }

    @Override
    public void close() {
        session.close();
    }
}
