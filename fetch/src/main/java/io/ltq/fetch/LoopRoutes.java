package io.ltq.fetch;

import io.ltq.fetch.pod.PodLocation;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each pod to one event loop, for as long as the pod patterns stay the same. With many origins, an origin's pods
 * share a loop and so its connections, which saves packets. With few, and once {@link OriginSpreader} has spread an origin,
 * pods are hashed so that all loops work. Thread-safe.
 */
final class LoopRoutes {
    private static final int MIN_ORIGINS_PER_LOOP = 2;

    private final int loopCount;
    private final boolean routesByOrigin;

    /** By the index of a spread origin, the key hashes of the pods that are still on its own loop. */
    private final AtomicReferenceArray<@Nullable LongSet> retainedPodsByOrigin;

    LoopRoutes(int loopCount, int namedOriginCount) {
        this.loopCount = loopCount;
        retainedPodsByOrigin = new AtomicReferenceArray<>(namedOriginCount);
        routesByOrigin = namedOriginCount >= MIN_ORIGINS_PER_LOOP * loopCount;
    }

    int getLoopIndex(PodLocation location) {
        if (routesByOrigin && location.originIndex() >= 0) {
            LongSet retainedPods = retainedPodsByOrigin.get(location.originIndex());
            if (retainedPods == null || !location.matchedPattern() || retainedPods.contains(location.keyHash())) {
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
                && retainedPodsByOrigin.get(location.originIndex()) == null;
    }

    /** Hashes the pods of an origin, except for {@code retainedPods}, which must not be modified. A later call may retain fewer. */
    void spreadOrigin(int originIndex, LongSet retainedPods) {
        retainedPodsByOrigin.set(originIndex, retainedPods);
    }
}
