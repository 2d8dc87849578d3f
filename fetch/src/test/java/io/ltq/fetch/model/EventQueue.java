package io.ltq.fetch.model;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** The future events of one simulated event loop, up to 4 s ahead. Any thread may add an event. */
final class EventQueue {
    private static final int BUCKET_COUNT = 4096 / ModelClock.TICK_MILLIS;

    private final ModelClock clock;
    private final List<Queue<Runnable>> buckets = Stream.<Queue<Runnable>>generate(ConcurrentLinkedQueue::new)
            .limit(BUCKET_COUNT)
            .toList();

    EventQueue(ModelClock clock) {
        this.clock = clock;
    }

    void addEvent(int delayMillis, Runnable event) {
        getBucket(clock.getEpochMillis() + delayMillis + ModelClock.TICK_MILLIS - 1)
                .add(event);
    }

    void runDueEvents() {
        Queue<Runnable> bucket = getBucket(clock.getEpochMillis());
        for (Runnable event = bucket.poll(); event != null; event = bucket.poll()) {
            event.run();
        }
    }

    private Queue<Runnable> getBucket(long millis) {
        return buckets.get((int) (millis / ModelClock.TICK_MILLIS % BUCKET_COUNT));
    }
}
