package io.ltq.fetch.http;

/**
 * What one server's connection pool can write without delay. Background requests beyond that wait in the scheduler, where they
 * hold no permits. Confined to the pool's event loop.
 */
public interface SendQuota {
    /** Returns how many more background exchanges can be written now; {@link Integer#MAX_VALUE} if there is no known limit. */
    int getFreeCount();

    /** Reports, on each tick, for how long requests wait for this quota; 0 after the last of them. */
    void recordBacklog(long waitNanos);
}
