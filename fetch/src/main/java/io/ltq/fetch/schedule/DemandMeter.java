package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.fetch.PodLoad;
import io.ltq.fetch.SendAuthority;
import java.util.ArrayList;
import java.util.List;

/** Counts the documents that are requested from one event loop, and finds its pods in most demand. Confined to that loop. */
final class DemandMeter {
    /** A pod with less demand than its limit is not worth reporting. */
    private static final int MIN_REPORTED_DEMAND = SendAuthority.POD_PERMIT_COUNT;

    private static final int MAX_REPORTED_PODS = 20;

    private final List<Pod> hotPods = new ArrayList<>();
    private int currentSecond;
    private int demandCount;
    private int previousDemandCount;
    private volatile List<PodLoad> hottestPods = List.of();

    void recordDemand(Pod pod) {
        demandCount++;
        if (pod.demandSecond != currentSecond) {
            pod.demandSecond = currentSecond;
            pod.demandCount = 0;
        }
        pod.demandCount++;
        if (!pod.hot && (pod.demandCount >= MIN_REPORTED_DEMAND || pod.hasBacklog())) {
            pod.hot = true;
            hotPods.add(pod);
        }
    }

    /** Returns the documents requested in this second or, if more, in the previous one. */
    int getDemandPerSecond() {
        return Math.max(demandCount, previousDemandCount);
    }

    void advanceTime(long nowNanos) {
        if (NANOSECONDS.toSeconds(nowNanos) == currentSecond) {
            return;
        }
        hottestPods = hotPods.stream()
                .map(pod ->
                        new PodLoad(pod.getKey() + "/", pod.demandCount, pod.queue == null ? 0 : pod.queue.getLength()))
                .filter(load -> Math.max(load.demandPerSecond(), load.queueLength()) >= MIN_REPORTED_DEMAND)
                .sorted(PodLoad.HOTTEST_FIRST)
                .limit(MAX_REPORTED_PODS)
                .toList();
        for (Pod pod : hotPods) {
            pod.demandCount = 0;
            pod.hot = pod.hasBacklog();
        }
        hotPods.removeIf(pod -> !pod.hot);
        currentSecond = (int) NANOSECONDS.toSeconds(nowNanos);
        previousDemandCount = demandCount;
        demandCount = 0;
    }

    /** Returns the previous second's hottest pods. Thread-safe. */
    List<PodLoad> getHottestPods() {
        return hottestPods;
    }
}
