package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.MIN_TICK_NANOS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one timer of each pod, which stands for all its timeouts and permits. A pod may be called early, and then
 * schedules itself again; so a timer is never cancelled or postponed, and most requests do not touch the wheel.
 */
final class TimingWheel {
    /** Spans two seconds, by when the permits of a typical visit are free and its pod can be dropped. */
    private static final int BUCKET_COUNT = 512;

    private final List<ArrayDeque<Pod>> buckets =
            Stream.generate(ArrayDeque<Pod>::new).limit(BUCKET_COUNT).toList();
    private long currentTick;

    /** Makes {@code pod} due at {@code timeNanos}, rounded up to a tick, unless it is due earlier. */
    void schedulePod(Pod pod, long timeNanos) {
        long tick = Math.min(Math.max(timeNanos / MIN_TICK_NANOS, currentTick) + 1, currentTick + BUCKET_COUNT - 1);
        if (pod.dueTick < currentTick || tick < pod.dueTick) {
            pod.dueTick = tick;
            getBucket(tick).add(pod);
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
        ArrayDeque<Pod> bucket = getBucket(++currentTick);
        for (Pod pod = bucket.poll(); pod != null; pod = bucket.poll()) {
            if (pod.dueTick == currentTick) {
                pod.dueTick = currentTick - 1;
                duePods.add(pod);
            }
        }
        return true;
    }

    private ArrayDeque<Pod> getBucket(long tick) {
        return buckets.get((int) (tick % BUCKET_COUNT));
    }
}
