package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.PodLoad;
import io.ltq.fetch.SendAuthority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The pods of one event loop that are in use, and which of them are in most demand. */
final class PodTable {
    private static final long DEMAND_WINDOW_NANOS = SECONDS.toNanos(1);
    /** A pod with less demand than its limit is not worth reporting. */
    private static final int MIN_REPORTED_DEMAND = SendAuthority.POD_PERMIT_COUNT;

    private static final int MAX_REPORTED_PODS = 20;

    private final Map<String, Pod> pods = new HashMap<>();
    private final TimingWheel wheel;
    private final int maxInTransitCount;
    private final List<Pod> hotPods = new ArrayList<>();
    private long demandWindow;
    private int demandCount;
    private int previousDemandCount;
    private volatile List<PodLoad> hottestPods = List.of();

    PodTable(TimingWheel wheel, int maxInTransitCount) {
        this.wheel = wheel;
        this.maxInTransitCount = maxInTransitCount;
    }

    boolean containsPod(String key) {
        return pods.containsKey(key);
    }

    void prefetchPod(String key, Prefetcher prefetcher) {
        Pod pod = pods.get(key);
        if (pod != null) {
            pod.prefetchState(prefetcher);
        }
    }

    Pod getOrCreatePod(String key, int shard) {
        Pod pod = pods.get(key);
        if (pod == null) {
            pod = new Pod(key, maxInTransitCount);
            pods.put(key, pod);
            wheel.schedulePod(pod);
        }
        pod.shard = shard;
        return pod;
    }

    void removePod(Pod pod) {
        pods.remove(pod.key, pod);
    }

    void recordDemand(Pod pod) {
        demandCount++;
        if (pod.demandWindow != demandWindow) {
            pod.demandWindow = demandWindow;
            pod.demandCount = 0;
        }
        if (++pod.demandCount >= MIN_REPORTED_DEMAND) {
            markHot(pod);
        }
    }

    /** Makes {@code pod} a candidate for the hottest pods, in this second and for as long as it has a queue. */
    void markHot(Pod pod) {
        if (!pod.hot) {
            pod.hot = true;
            hotPods.add(pod);
        }
    }

    /** Returns the documents requested in this second or, if more, in the previous one. */
    int getDemandPerSecond() {
        return Math.max(demandCount, previousDemandCount);
    }

    void advanceDemandWindow(long nowNanos) {
        if (nowNanos / DEMAND_WINDOW_NANOS == demandWindow) {
            return;
        }
        hottestPods = hotPods.stream()
                .map(pod ->
                        new PodLoad(pod.key + "/", pod.demandCount, pod.queue == null ? 0 : pod.queue.estimateLength()))
                .sorted(PodLoad.HOTTEST_FIRST)
                .limit(MAX_REPORTED_PODS)
                .toList();
        for (Pod pod : hotPods) {
            pod.demandCount = 0;
            pod.hot = pod.queue != null;
        }
        hotPods.removeIf(pod -> !pod.hot);
        demandWindow = nowNanos / DEMAND_WINDOW_NANOS;
        previousDemandCount = demandCount;
        demandCount = 0;
    }

    /** Returns the previous second's hottest pods. Thread-safe. */
    List<PodLoad> getHottestPods() {
        return hottestPods;
    }
}
