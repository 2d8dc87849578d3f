package io.ltq.server.admission;

import io.ltq.api.QueryDelay;
import io.ltq.cluster.ClusterTimes;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.ForwardingFetchSession;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Makes a query yield to the others, at a cost of time and never of documents. While it is throttled, it runs at the pace
 * of the {@link WorkThrottle} and its requests have background priority. That wait, and the time that the
 * {@link OverloadClock} counts, extend the query's deadline. Confined to the query's thread.
 */
final class RegulatedSession extends ForwardingFetchSession {
    /** One reservation covers many small slices. */
    private static final int WORK_PER_RESERVATION = 256;

    private final IntPredicate isThrottledAtUrlCount;
    private final WorkThrottle throttle;
    private final OverloadClock overloadClock;
    private final LongSupplier nanoClock;
    private final long initialLostNanos;
    private final long initialPausedNanos;
    private final long sequenceNumber;
    private int requestCount;
    private int urlCount;
    private boolean isThrottled;
    private boolean isWaiting;

    /** The total work up to which the query may run. */
    private double reservedWork;

    private long polledAtNanos;
    private long throttledNanos;

    RegulatedSession(
            FetchSession session,
            IntPredicate isThrottledAtUrlCount,
            WorkThrottle throttle,
            OverloadClock overloadClock,
            LongSupplier nanoClock) {
        super(session);
        this.isThrottledAtUrlCount = isThrottledAtUrlCount;
        this.throttle = throttle;
        this.overloadClock = overloadClock;
        this.nanoClock = nanoClock;
        initialLostNanos = overloadClock.getLostNanos();
        initialPausedNanos = overloadClock.getPausedNanos(nanoClock.getAsLong());
        sequenceNumber = throttle.allocateSequenceNumber();
    }

    @Override
    public long reserveSlice(int knownUrlCount) {
        double work = requestCount + QueryUsage.WORK_PER_URL * knownUrlCount;
        urlCount = knownUrlCount;
        isThrottled = isThrottledAtUrlCount.test(knownUrlCount);
        if (isWaiting) {
            throttledNanos += nanoClock.getAsLong() - polledAtNanos;
        }
        if (!isThrottled) {
            cancelWait();
            reservedWork = work;
        } else if (work >= reservedWork) {
            polledAtNanos = nanoClock.getAsLong();
            isWaiting =
                    !throttle.tryAcquireWork(sequenceNumber, work - reservedWork + WORK_PER_RESERVATION, polledAtNanos);
            reservedWork = isWaiting ? reservedWork : work + WORK_PER_RESERVATION;
        }
        return isWaiting ? ClusterTimes.RETRY_INTERVAL.toNanos() : 0;
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        requestCount++;
        FetchPriority throttledPriority =
                urlCount > Ticket.MAX_ORDINARY_WORK ? FetchPriority.BULK : FetchPriority.BACKGROUND;
        super.requestDocument(requestId, url, isThrottled ? throttledPriority : priority);
    }

    @Override
    public void recordDelays(DelayAccount account) {
        super.recordDelays(account);
        account.recordTotal(this, QueryDelay.Cause.THROTTLE, throttledNanos);
        account.recordTotal(this, QueryDelay.Cause.OVERLOAD, overloadClock.getLostNanos() - initialLostNanos);
        account.recordTotal(
                this,
                QueryDelay.Cause.CLUSTER,
                overloadClock.getPausedNanos(nanoClock.getAsLong()) - initialPausedNanos);
    }

    @Override
    public void close() {
        cancelWait();
        super.close();
    }

    private void cancelWait() {
        if (isWaiting) {
            isWaiting = false;
            throttle.cancelWait(sequenceNumber);
        }
    }
}
