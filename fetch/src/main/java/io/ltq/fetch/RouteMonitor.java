package io.ltq.fetch;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The evidence that this process has lost its route to the pods. Thread-safe; no method blocks. */
public interface RouteMonitor {
    /** What this process may be unable to reach. */
    enum Scope {
        /**
         * The suspects are the first few origins whose connection attempts have failed since any origin responded or accepted a
         * connection. If there is one, the origin of the last successful attempt is a suspect too.
         */
        ALL_ORIGINS,

        /**
         * The suspect is one origin that a pod pattern names without a wildcard or that serves a listed issuer, and that has neither responded nor accepted a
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
