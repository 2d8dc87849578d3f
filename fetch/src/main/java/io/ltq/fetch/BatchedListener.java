package io.ltq.fetch;

import io.ltq.engine.spi.FetchListener;
import io.netty.util.concurrent.EventExecutor;
import org.jspecify.annotations.Nullable;

/**
 * A listener that gets its results in batches, on the event loop that has its state. The cache misses of a batch overlap, and
 * no lock passes between cores per document.
 */
public interface BatchedListener extends FetchListener {
    /** Returns the only loop on which the session requests documents; null to get the batches on the fetcher's own loops. */
    @Nullable
    EventExecutor getEventLoop();

    /** Reads what the result for {@code requestId} will need, and returns a value for a prefetcher. */
    int loadState(int requestId);

    /**
     * Reports, once and on any thread, that the session's fault delay may be positive from now on. Until then it need be polled
     * only while {@link PodFetcher#isLagging}. Must not block or take a lock.
     */
    default void onFirstFaultDelay() {}
}
