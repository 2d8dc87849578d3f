package io.ltq.fetch.schedule;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.BatchedListener;
import io.ltq.fetch.FetchTimes;
import io.ltq.fetch.credential.Credential;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One fetch session as the schedulers of all event loops see it. Thread-safe. */
public final class Requester {

    private static final Logger LOG = LoggerFactory.getLogger(Requester.class);
    private static final AtomicLong LAST_ID = new AtomicLong();

    /** Positive, and unique in this process. */
    final long id = LAST_ID.incrementAndGet();

    final FetchContext context;
    /** That of {@link #context}, which saves a cache miss for each new waiter. */
    final Representation representation;

    volatile @Nullable Credential credential;
    private final FetchListener listener;

    final boolean isBatched;
    private final @Nullable EventExecutor listenerLoop;

    final @Nullable IntConsumer returnListener;
    /** Whether a large body has timed out. The session's own pods then hold the buffers that it waits for. */
    volatile boolean hasStalledBody;

    private volatile boolean closed;
    private volatile long deadlineNanos;
    private volatile boolean wasFaultDelayed;
    private int faultDelayedCount;
    private long faultStartNanos;
    private long endedFaultNanos;
    private long poolDelayNanos;
    private long loopLagNanos;

    /** {@code returnListener}, if present, takes back the unsent requests of shards that another process owns. */
    public Requester(
            FetchContext context,
            @Nullable Credential credential,
            FetchListener listener,
            @Nullable IntConsumer returnListener) {
        this.context = context;
        representation = context.representation();
        this.credential = credential;
        this.listener = listener;
        isBatched = listener instanceof BatchedListener;
        listenerLoop = listener instanceof BatchedListener batched ? batched.getEventLoop() : null;
        this.returnListener = returnListener;
        deadlineNanos = context.deadlineNanos();
    }

    /** Returns {@link BatchedListener#getEventLoop}. */
    public @Nullable EventExecutor getListenerLoop() {
        return listenerLoop;
    }

    /** Returns {@link BatchedListener#loadState}. */
    public int loadListenerState(int requestId) {
        return ((BatchedListener) listener).loadState(requestId);
    }

    /** Passes {@code result} to the listener, unless the session is closed. */
    public void reportResult(int requestId, FetchResult result) {
        try {
            if (!closed) {
                listener.onResult(requestId, result);
            }
        } catch (RuntimeException e) {
            // Other sessions' results follow, and the caller may be in the middle of updating their pod.
            LOG.error("A fetch listener failed", e);
        }
    }

    public void setCredential(Credential credential) {
        this.credential = credential;
    }

    public void setDeadlineNanos(long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns the deadline's extension. The executor's figure includes this owner's fault delay, but arrives late. */
    long getExtensionNanos(long nowNanos) {
        return Math.max(deadlineNanos - context.deadlineNanos(), getFaultDelayNanos(nowNanos));
    }

    /** Withdraws all requests. The schedulers drop them when they next look at them. */
    public void closeSession() {
        closed = true;
    }

    /** Returns the length of the union of the intervals in which a request waited for authority or in a pool. */
    public synchronized long getFaultDelayNanos(long nowNanos) {
        return endedFaultNanos + (faultDelayedCount > 0 ? Math.max(0, nowNanos - faultStartNanos) : 0);
    }

    /** Returns false if no request has had a fault delay. An owner polls thousands of sessions, so it takes no lock. */
    public boolean wasFaultDelayed() {
        return wasFaultDelayed;
    }

    public synchronized boolean hasPoolDelay() {
        return poolDelayNanos > 0;
    }

    /** As {@link #recordFaultDelay} for the lag of an event loop, as far as it follows the query's acceptance and has not reached its limit. */
    public synchronized void recordLoopLag(long lagNanos, long nowNanos) {
        if (!closed && loopLagNanos < FetchTimes.MAX_EXTENSION_NANOS) {
            loopLagNanos += recordFaultDelay(Math.min(lagNanos, nowNanos - context.acceptedAtNanos()), nowNanos);
        }
    }

    /** As {@link #recordFaultDelay}, unless the waits in pools have reached their limit. */
    synchronized void recordPoolDelay(long delayNanos, long nowNanos) {
        if (poolDelayNanos < FetchTimes.MAX_EXTENSION_NANOS) {
            poolDelayNanos += recordFaultDelay(delayNanos, nowNanos);
        }
    }

    /** Adds the {@code delayNanos} that end at {@code nowNanos}, as far as they follow all earlier delays. Returns the increase. */
    synchronized long recordFaultDelay(long delayNanos, long nowNanos) {
        long uncountedNanos = wasFaultDelayed ? Math.min(delayNanos, nowNanos - faultStartNanos) : delayNanos;
        if (faultDelayedCount != 0 || uncountedNanos <= 0) {
            return 0;
        }
        endedFaultNanos += uncountedNanos;
        faultStartNanos = nowNanos;
        markFaultDelayed();
        return uncountedNanos;
    }

    boolean isClosed() {
        return closed;
    }

    /** Adds {@code difference} to the number of requests that wait for authority. */
    synchronized void countFaultDelayed(int difference, long nowNanos) {
        // Event loops read the clock at different moments, so nowNanos may lie before the previous call's.
        if (faultDelayedCount == 0 || nowNanos - faultStartNanos > 0) {
            endedFaultNanos = getFaultDelayNanos(nowNanos);
            faultStartNanos = nowNanos;
        }
        faultDelayedCount += difference;
        markFaultDelayed();
    }

    private void markFaultDelayed() {
        if (!wasFaultDelayed) {
            wasFaultDelayed = true;
            if (listener instanceof BatchedListener batched) {
                batched.onFirstFaultDelay();
            }
        }
    }
}
