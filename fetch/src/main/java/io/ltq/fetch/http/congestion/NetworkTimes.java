package io.ltq.fetch.http.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The time scales by which the HTTP client judges servers and paths. See journal/http-evidence.md. */
public final class NetworkTimes {
    /** How often whatever waits for evidence is examined. */
    public static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);

    /** The delay of a working path, in each direction. It may count toward a timeout, so that a busy connection needs no probe. */
    public static final long TRANSIT_NANOS = MILLISECONDS.toNanos(200);

    /** A connection that is idle for this long is surplus. Closing one sooner makes busy origins evict each other in turn. */
    public static final long SURPLUS_IDLE_NANOS = MILLISECONDS.toNanos(500);
    /** A response or a wait in a queue that takes this long is late; a burst does not cause that. */
    public static final long LATE_NANOS = SECONDS.toNanos(1);

    /** Evidence that something works expires after this long, and a step without progress is started again. */
    public static final long SILENCE_NANOS = SECONDS.toNanos(3);

    /** The most by which congestion or missing evidence postpones a timeout. */
    public static final long GRACE_NANOS = SECONDS.toNanos(15);

    /** Slow paths and pool delays (connections, body buffers) can last indefinitely, so each extends a query's deadline by at most this. */
    public static final long MAX_EXTENSION_NANOS = SECONDS.toNanos(60);

    private NetworkTimes() {}
}
