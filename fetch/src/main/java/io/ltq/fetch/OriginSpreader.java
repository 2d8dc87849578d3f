package io.ltq.fetch;

import static java.util.Comparator.comparingInt;

import io.ltq.fetch.pod.PodLocation;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Relieves an event loop that has more than its share of a busy node's demand, by spreading the pods of its busiest origin
 * over all loops. An origin stays spread.
 *
 * <p>Invariant: a pod's route changes only on the loop that it leaves, and only while that loop has no state for it. So no
 * pod has state on two loops. Confined to its event loop, except where a method says otherwise.
 */
final class OriginSpreader {
    private static final double MAX_DEMAND_TO_MEAN = 1.25;

    private final int minDemand;

    private static final class OriginDemand {
        /** Any of the origin's. */
        final PodLocation location;

        int count;

        OriginDemand(PodLocation location) {
            this.location = location;
        }
    }

    private final Int2ObjectOpenHashMap<OriginDemand> demandByOrigin = new Int2ObjectOpenHashMap<>();

    /** The sets that this loop has passed to {@link LoopRoutes#spreadOrigin}, while they are not empty. */
    private final List<Set<String>> retainedPodSets = new ArrayList<>();

    /** The routes under which {@link #demandByOrigin} was counted. */
    private @Nullable LoopRoutes routes;

    private volatile int demandPerSecond;
    private int demandCount;
    private boolean wasOverloaded;

    OriginSpreader(int minDemand) {
        this.minDemand = minDemand;
    }

    /** Counts a waiter that {@code currentRoutes} has brought to this loop. */
    void recordDemand(PodLocation location, LoopRoutes currentRoutes) {
        demandCount++;
        if (!currentRoutes.equals(routes)) {
            routes = currentRoutes;
            demandByOrigin.clear();
        }
        if (currentRoutes.canSpread(location)) {
            OriginDemand demand = demandByOrigin.get(location.originIndex());
            if (demand == null) {
                demand = new OriginDemand(location);
                demandByOrigin.put(location.originIndex(), demand);
            }
            demand.count++;
        }
    }

    /** Returns the demand of the previous second. Thread-safe. */
    int getDemandPerSecond() {
        return demandPerSecond;
    }

    /** Spreads an origin if the loop was overloaded in the last two seconds. {@code podKeys} are the loop's pods. */
    void endSecond(double meanDemandPerSecond, Set<String> podKeys) {
        retainedPodSets.forEach(retained -> retained.retainAll(podKeys));
        retainedPodSets.removeIf(Set::isEmpty);
        boolean isOverloaded = demandCount >= Math.max(minDemand, MAX_DEMAND_TO_MEAN * meanDemandPerSecond);
        if (isOverloaded && wasOverloaded && routes != null && !demandByOrigin.isEmpty()) {
            PodLocation busiest =
                    Collections.max(demandByOrigin.values(), comparingInt(demand -> demand.count)).location;
            Set<String> retained = ConcurrentHashMap.newKeySet();
            podKeys.stream()
                    .filter(key -> key.startsWith(busiest.rules().origin()))
                    .forEach(retained::add);
            retainedPodSets.add(retained);
            routes.spreadOrigin(busiest.originIndex(), retained);
            isOverloaded = false;
        }
        wasOverloaded = isOverloaded;
        demandPerSecond = demandCount;
        demandCount = 0;
        demandByOrigin.clear();
    }
}
