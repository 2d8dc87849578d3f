package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the origins that are too busy for their one event loop. That loop then forwards each of their pods for which
 * it holds no state to the pod's hashed loop. An origin stays dominant, so a pod never has state on two loops.
 */
final class DominantOrigins {
    /** Enough requests per second that batches stay large when they are divided among the loops. */
    private static final int MIN_DEMAND = 4000;

    private final Set<String> dominantOrigins = new HashSet<>();
    private final Object2IntOpenHashMap<String> demandByOrigin = new Object2IntOpenHashMap<>();
    private int totalDemand;
    private long currentSecond;

    /** Counts one request and returns whether {@code origin} has ever had most of a busy second's requests. */
    boolean recordDemand(String origin, long nowNanos) {
        if (NANOSECONDS.toSeconds(nowNanos) != currentSecond) {
            currentSecond = NANOSECONDS.toSeconds(nowNanos);
            demandByOrigin.clear();
            totalDemand = 0;
        }
        totalDemand++;
        int demand = demandByOrigin.addTo(origin, 1) + 1;
        if (demand >= MIN_DEMAND && demand > totalDemand / 2) {
            dominantOrigins.add(origin);
        }
        return dominantOrigins.contains(origin);
    }
}
