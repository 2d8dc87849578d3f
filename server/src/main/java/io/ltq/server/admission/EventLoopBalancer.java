package io.ltq.server.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Measures how long tasks wait for each event loop, and assigns new queries to the query loop with the most room. Thread-safe. */
final class EventLoopBalancer {
    /** A query does most of its work within about this time of its start, before the lag can show it. */
    private static final double AVERAGING_SECONDS = 1;

    /** The length of a slice. Smaller differences in lag are noise. */
    private static final double BASE_LAG_SECONDS = 0.001;

    /** Bounds the effect of a collection pause, which delays the probe of one loop although it stops all. */
    private static final double MAX_RANKED_LAG_SECONDS = 0.03;

    private static final class Loop {
        private final ScheduledExecutorService executor;
        private final MovingAverage lagSeconds = new MovingAverage(AVERAGING_SECONDS, 0);
        private double recentQueryCount;
        private double intervalLagSeconds;
        private int intervalProbeCount;
        private int pendingProbeCount;
        private long lastProgressNanos;

        private Loop(ScheduledExecutorService executor) {
            this.executor = executor;
        }

        private double computeCost() {
            return (1 + recentQueryCount) * (BASE_LAG_SECONDS + lagSeconds.getMean());
        }
    }

    private final List<Loop> queryLoops;
    private final List<Loop> loops;
    private final LongSupplier nanoClock;
    private int probedIndex;

    EventLoopBalancer(EventLoops eventLoops, LongSupplier nanoClock) {
        queryLoops = eventLoops.queryLoops().stream().map(Loop::new).toList();
        loops = Stream.concat(
                        queryLoops.stream(), eventLoops.networkLoops().stream().map(Loop::new))
                .toList();
        this.nanoClock = nanoClock;
    }

    synchronized ScheduledExecutorService selectEventLoop() {
        Loop selected = Collections.min(queryLoops, Comparator.comparingDouble(Loop::computeCost));
        selected.recentQueryCount++;
        return selected.executor;
    }

    void probeNextLoop() {
        long submittedAtNanos = nanoClock.getAsLong();
        Loop loop = startProbe(submittedAtNanos);
        loop.executor.execute(() -> finishProbe(loop, submittedAtNanos, nanoClock.getAsLong()));
    }

    /** Returns the mean lag of the loops in the last {@code intervalSeconds}. */
    synchronized double sampleLagSeconds(double intervalSeconds) {
        long nowNanos = nanoClock.getAsLong();
        double totalLagSeconds = 0;
        for (Loop loop : loops) {
            double lagSeconds = loop.lagSeconds.getMean();
            if (loop.intervalProbeCount > 0) {
                lagSeconds = loop.intervalLagSeconds / loop.intervalProbeCount;
            } else if (loop.pendingProbeCount > 0) {
                lagSeconds = (double) (nowNanos - loop.lastProgressNanos) / 1e9;
            }
            totalLagSeconds += lagSeconds;
            loop.lagSeconds.addSample(Math.min(lagSeconds, MAX_RANKED_LAG_SECONDS), intervalSeconds);
            loop.recentQueryCount *= Math.exp(-intervalSeconds / AVERAGING_SECONDS);
            loop.intervalLagSeconds = 0;
            loop.intervalProbeCount = 0;
        }
        return totalLagSeconds / loops.size();
    }

    private synchronized Loop startProbe(long nowNanos) {
        probedIndex = (probedIndex + 1) % loops.size();
        Loop loop = loops.get(probedIndex);
        if (loop.pendingProbeCount++ == 0) {
            loop.lastProgressNanos = nowNanos;
        }
        return loop;
    }

    private synchronized void finishProbe(Loop loop, long submittedAtNanos, long nowNanos) {
        loop.pendingProbeCount--;
        loop.lastProgressNanos = nowNanos;
        loop.intervalProbeCount++;
        loop.intervalLagSeconds += (double) (nowNanos - submittedAtNanos) / 1e9;
    }
}
