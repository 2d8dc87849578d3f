package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.MIN_TICK_NANOS;

import java.util.Arrays;
import java.util.List;

/**
 * The one timer of each pod, which stands for all its timeouts and permits. A pod may be called early, and then
 * schedules itself again; so a timer is never cancelled or postponed, and most requests do not touch the wheel.
 */
final class TimingWheel {
    /** Spans two seconds, by when the permits of a typical visit are free and its pod can be dropped. */
    private static final int BUCKET_COUNT = 512;

    private static final int INITIAL_BUCKET_CAPACITY = 8;

    /** Plain arrays, because a collection per bucket adds a cache miss to each call. */
    private final Pod[][] buckets = new Pod[BUCKET_COUNT][INITIAL_BUCKET_CAPACITY];

    private final int[] bucketSizes = new int[BUCKET_COUNT];
    private long currentTick;

    /** Makes {@code pod} due at {@code timeNanos}, rounded up to a tick, unless it is due earlier. */
    void schedulePod(Pod pod, long timeNanos) {
        long tick = Math.min(Math.max(timeNanos / MIN_TICK_NANOS, currentTick) + 1, currentTick + BUCKET_COUNT - 1);
        if (pod.dueTick < currentTick || tick < pod.dueTick) {
            pod.dueTick = tick;
            int index = (int) (tick % BUCKET_COUNT);
            int size = bucketSizes[index]++;
            if (size == buckets[index].length) {
                buckets[index] = Arrays.copyOf(buckets[index], 2 * size);
            }
            buckets[index][size] = pod;
        }
    }

    /** Makes sure that {@code pod} is due within the wheel's span. */
    void schedulePod(Pod pod) {
        schedulePod(pod, (currentTick + BUCKET_COUNT) * MIN_TICK_NANOS);
    }

    /** Advances by one tick and adds its pods to {@code duePods}. Returns false if {@code nowNanos} is in the current tick. */
    boolean pollDuePods(long nowNanos, List<Pod> duePods) {
        if (currentTick >= nowNanos / MIN_TICK_NANOS) {
            return false;
        }
        int index = (int) (++currentTick % BUCKET_COUNT);
        Pod[] bucket = buckets[index];
        int size = bucketSizes[index];
        bucketSizes[index] = 0;
        for (int position = 0; position < size; position++) {
            Pod pod = bucket[position];
            if (pod.dueTick == currentTick) {
                pod.dueTick = currentTick - 1;
                duePods.add(pod);
            }
        }
        Arrays.fill(bucket, 0, size, null);
        return true;
    }
}
