package io.ltq.cluster.membership;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A seeded discrete-event scheduler. */
public final class Simulation {
    private static final Duration CONDITION_TIMEOUT = Duration.ofSeconds(60);

    private record Event(long nanos, long sequenceNumber, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequenceNumber));
    private final long seed;
    private final Random random;
    private long nowNanos;
    private long eventCount;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new Random(seed);
    }

    long getSeed() {
        return seed;
    }

    public Random getRandom() {
        return random;
    }

    public long getNanos() {
        return nowNanos;
    }

    public Duration drawDuration(int maxMillis) {
        return Duration.ofNanos(random.nextLong(Duration.ofMillis(maxMillis).toNanos()));
    }

    public void schedule(Duration delay, Runnable action) {
        events.add(new Event(nowNanos + delay.toNanos(), eventCount++, action));
    }

    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    /** Returns the simulated time that passed until {@code condition} held. */
    public Duration runUntil(BooleanSupplier condition) {
        long startNanos = nowNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos - startNanos > CONDITION_TIMEOUT.toNanos()) {
                throw new AssertionError("condition not met within " + CONDITION_TIMEOUT + ", seed " + seed);
            }
            runFor(Duration.ofMillis(5));
        }
        return Duration.ofNanos(nowNanos - startNanos);
    }
}
