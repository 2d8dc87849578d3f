package io.ltq.cluster.peer;

import java.util.Locale;

/** The monotonic counters of a {@link ClusterFetcher}. */
public enum PeerCounter {
    REQUESTS_SENT("Document requests sent to other nodes"),
    REQUESTS_SERVED("Document requests received from other nodes"),
    REQUESTS_REROUTED("Requests routed again because their owner changed or its connection was lost"),
    LINKS_FOLLOWED("Documents that this owner requested before their query did, as links within a pod"),
    RESULTS_REPLAYED("Requests of resumed queries answered with results fetched for their lost executor"),
    HOT_CACHE_HITS("Requests answered from the executor's cache of shareable documents"),
    LARGE_BODIES_TRANSFERRED("Large bodies downloaded from their owners"),
    LARGE_BODIES_REUSED("Large bodies not downloaded because this node had them"),
    FLUSHES("Batches written to peer connections"),
    BYTES_SENT("Bytes written to peer connections, before encryption");

    private final String description;

    PeerCounter(String description) {
        this.description = description;
    }

    public String getMetricName() {
        return "ltq_peer_" + name().toLowerCase(Locale.ROOT);
    }

    public String getDescription() {
        return description;
    }
}
