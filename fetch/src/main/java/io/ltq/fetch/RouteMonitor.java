package io.ltq.fetch;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The evidence that this process has lost its route to the pods. Thread-safe; no method blocks. */
public interface RouteMonitor {
    /** What this process may be unable to reach. */
    enum Scope {
        /**
         * The suspects are the origin of the last failed connection attempt and that of the last successful one, if any. There is
         * none if some origin has responded or accepted a connection since that failure.
         */
        ALL_ORIGINS,

        /**
         * The suspect is one origin that a pod pattern names without a wildcard, and that has neither responded nor accepted a
         * connection since a failed attempt. Several such origins are suspects in the order of their failures.
         */
        NAMED_ORIGIN
    }

    List<String> listSuspectOrigins(Scope scope);

    /** Forgets the failures that made {@code origins} the suspects of {@code scope}. */
    void clearSuspectOrigins(Scope scope, List<String> origins);

    /** Returns whether DNS, TCP and TLS succeed for {@code origin} under the fetch policy. Sends no request and never fails. */
    CompletableFuture<Boolean> probeOrigin(String origin);
}
