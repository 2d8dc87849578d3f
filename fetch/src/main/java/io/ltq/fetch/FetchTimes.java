package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.QueryRequest;

/** The time scales by which the network loops work and judge servers and paths. See journal/duration-constants.md. */
public final class FetchTimes {
    /** The shortest period of a network loop's tick, and so the resolution of its timers. */
    public static final long MIN_TICK_NANOS = MILLISECONDS.toNanos(5);

    /** The usual period of the tick, on which a loop flushes its batches and repeats what it could not do at once. */
    public static final long TICK_NANOS = 2 * MIN_TICK_NANOS;

    /** The longest period of the tick, and so the one at which whatever waits for evidence or authority is examined. */
    public static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(50);

    /** How often each request in a queue is visited, which costs several cache misses. */
    public static final long QUEUE_REVIEW_NANOS = MILLISECONDS.toNanos(250);

    /** The delay of a working path, in each direction. It may count toward a timeout, so that a busy connection needs no probe. */
    public static final long TRANSIT_NANOS = MILLISECONDS.toNanos(200);

    /** A connection that is idle for this long is surplus. Closing one sooner makes busy origins evict each other in turn. */
    public static final long SURPLUS_IDLE_NANOS = MILLISECONDS.toNanos(500);

    /** A response or a wait in a queue that takes this long is late; a burst does not cause that. */
    public static final long LATE_NANOS = SECONDS.toNanos(1);

    /** Half the default fetch timeout, and longer than a connection waits for its pod's next permit. */
    public static final long HTTP1_IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(QueryRequest.DEFAULT_FETCH_TIMEOUT_MS) / 2;

    /** The pause before a pod, name server or issuer is asked again for what it has refused without naming a time. */
    public static final long BACKOFF_NANOS = SECONDS.toNanos(1);

    /** Evidence that something works expires after this long, and a step without progress is given up. */
    public static final long SILENCE_NANOS = SECONDS.toNanos(3);

    /** How long a query with default settings can run, and so can need what is kept for running queries. */
    public static final long QUERY_LIFETIME_NANOS = MILLISECONDS.toNanos(QueryRequest.DEFAULT_TIMEOUT_MS);

    /** The most by which congestion or missing evidence postpones a timeout. */
    public static final long GRACE_NANOS = SECONDS.toNanos(15);

    /** For how long what a server can change without notice is relied on: an address, an idle connection, a document's visibility. */
    public static final long HINT_LIFETIME_NANOS = SECONDS.toNanos(30);

    /** Slow paths, lagging event loops and pool delays (connections, body buffers) can last indefinitely, so each extends a query's deadline by at most this. */
    public static final long MAX_EXTENSION_NANOS = SECONDS.toNanos(60);

    private FetchTimes() {}
}
