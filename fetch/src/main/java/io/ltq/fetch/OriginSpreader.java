package io.ltq.fetch;

import static java.util.Comparator.comparingInt;

import io.ltq.fetch.pod.PodLocation;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** The pods of a spread origin that are still on this loop. */
    private record RetainedPods(LoopRoutes routes, int originIndex, Set<String> keys) {
        /** Releases the pods that are not among {@code podKeys}, and returns whether any remain. */
        boolean retainPods(Set<String> podKeys) {
            keys.retainAll(podKeys);
            routes.spreadOrigin(originIndex, LongOpenHashSet.toSet(keys.stream().mapToLong(PodLocation::hashKey)));
            return !keys.isEmpty();
        }
    }

    private final List<RetainedPods> retainedPods = new ArrayList<>();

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

        boolean isOverloaded = demandCount >= Math.max(minDemand, MAX_DEMAND_TO_MEAN * meanDemandPerSecond);
        if (isOverloaded && wasOverloaded && routes != null && !demandByOrigin.isEmpty()) {
            PodLocation busiest =
                    Collections.max(demandByOrigin.values(), comparingInt(demand -> demand.count)).location;
            String commonKeyPart = busiest.rules().getCommonKeyPart();
            Set<String> retained = new HashSet<>();
            podKeys.stream().filter(key -> key.contains(commonKeyPart)).forEach(retained::add);
            retainedPods.add(new RetainedPods(routes, busiest.originIndex(), retained));
            isOverloaded = false;
        }
        retainedPods.removeIf(retained -> !retained.retainPods(podKeys));
        wasOverloaded = isOverloaded;
        demandPerSecond = demandCount;
        demandCount = 0;
        demandByOrigin.clear();
    }
}
