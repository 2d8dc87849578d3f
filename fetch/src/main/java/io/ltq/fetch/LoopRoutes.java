package io.ltq.fetch;

import io.ltq.fetch.pod.PodLocation;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Assigns each pod to one event loop, for as long as the pod patterns stay the same. With many origins, an origin's pods
 * share a loop and so its connections, which saves packets. With few, and once {@link OriginSpreader} has spread an origin,
 * pods are hashed so that all loops work. Thread-safe.
 */
final class LoopRoutes {
    private static final int MIN_ORIGINS_PER_LOOP = 2;

    private final int loopCount;
    private final boolean routesByOrigin;

    /** For each spread origin, the keys of the pods that are still on its own loop. */
    private final Map<String, Set<String>> retainedPodsByOrigin = new ConcurrentHashMap<>();

    LoopRoutes(int loopCount, int namedOriginCount) {
        this.loopCount = loopCount;
        routesByOrigin = namedOriginCount >= MIN_ORIGINS_PER_LOOP * loopCount;
    }

    int getLoopIndex(PodLocation location) {
        if (routesByOrigin && location.originIndex() >= 0) {
            Set<String> retainedPods = retainedPodsByOrigin.get(location.rules().origin());
            if (retainedPods == null || !location.matchedPattern() || retainedPods.contains(location.podKey())) {
                return location.originIndex() % loopCount;
            }
        }
        return location.shard() % loopCount;
    }

    /** Returns whether {@code location} is among the pods that {@link #spreadOrigin} would hash. */
    boolean canSpread(PodLocation location) {
        return routesByOrigin
                && location.originIndex() >= 0
                && location.matchedPattern()
                && !retainedPodsByOrigin.containsKey(location.rules().origin());
    }

    /** Hashes the pods of {@code origin}, except for as long as they are in the concurrent set {@code retainedPods}. */
    void spreadOrigin(String origin, Set<String> retainedPods) {
        retainedPodsByOrigin.put(origin, retainedPods);
    }
}
