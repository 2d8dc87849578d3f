package io.ltq.fetch;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The evidence that this process has lost its route to the pods. Thread-safe; no method blocks. */
public interface RouteMonitor {
    /**
     * Returns the origin of the last failed connection attempt and that of the last successful one, if any. Returns an empty list
     * if some origin has responded or accepted a connection since that failure.
     */
    List<String> listSuspectOrigins();

    /** Forgets the last failed connection attempt. */
    void clearSuspectOrigins();

    /** Returns whether DNS, TCP and TLS succeed for {@code origin} under the fetch policy. Sends no request and never fails. */
    CompletableFuture<Boolean> probeOrigin(String origin);
}
