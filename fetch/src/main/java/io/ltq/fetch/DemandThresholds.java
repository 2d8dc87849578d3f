package io.ltq.fetch;

/**
 * The documents per second and event loop from which the fetcher trades latency or cache hits for CPU time. No option sets
 * them. They are a value so that the cluster simulation, whose demand is low, can run the code of a busy node.
 *
 * @param batching from this demand, a loop writes on its tick instead of at once
 * @param selectiveCaching below this demand, storing responses that nobody reads again costs too little to avoid
 * @param originSpreading from this demand, batches stay large when an origin's pods are divided among the loops
 */
public record DemandThresholds(int batching, int selectiveCaching, int originSpreading) {
    public static final DemandThresholds DEFAULT = new DemandThresholds(1000, 3000, 4000);
}
