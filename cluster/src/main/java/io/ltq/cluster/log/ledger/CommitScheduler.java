package io.ltq.cluster.log.ledger;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the group commits of all ledgers of one node together. A commit costs about 35 thread switches on four nodes,
 * whatever its size; see journal/log-and-api-cost.md. Thread-safe.
 *
 * <p>All commits are limited to one per interval. Under sustained load, those that nobody has expedited wait for a
 * tick, whose period is the largest power of two nanoseconds within two intervals. Queries append their rows at multiples
 * of smaller powers of two, so a tick shortly after those finds rows that have hardly waited.
 */
final class CommitScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CommitScheduler.class);

    private static final int BURST_SIZE = 4;

    /** A tick is offset by this fraction of its period, in which the queries' slices run. */
    private static final int OFFSETS_PER_PERIOD = 16;

    /** Covers the commits of one query that runs alone. */
    private static final int SUSTAINED_BURST_SIZE = 32;

    private final ScheduledExecutorService commitThread;
    private final TimeSource clock;
    private final long tickPeriodNanos;
    private final CommitPacer peakPacer;
    private final CommitPacer sustainedPacer;
    private List<Runnable> pendingCommits = new ArrayList<>();
    private @Nullable Future<?> timer;
    private boolean isExpedited;

    CommitScheduler(ScheduledExecutorService commitThread, Duration interval, TimeSource clock) {
        this.commitThread = commitThread;
        this.clock = clock;
        peakPacer = new CommitPacer(interval, BURST_SIZE, clock.getNanos());
        tickPeriodNanos = Long.highestOneBit(Math.max(1, 2 * interval.toNanos()));
        sustainedPacer = new CommitPacer(Duration.ofNanos(tickPeriodNanos), SUSTAINED_BURST_SIZE, clock.getNanos());
    }

    /** Runs {@code commit} once, on the commit thread. */
    synchronized void scheduleCommit(Runnable commit) {
        pendingCommits.add(commit);
        if (timer == null) {
            startTimer();
        }
    }

    /** Exempts the pending commits from the limit for sustained load. */
    synchronized void expediteCommits() {
        if (!isExpedited && !pendingCommits.isEmpty()) {
            isExpedited = true;
            startTimer();
        }
    }

    private void runCommits() {
        for (Runnable commit : takeCommits()) {
            try {
                commit.run();
            } catch (RuntimeException e) {
                // The other ledgers would otherwise wait for their commits forever.
                LOG.error("The commit of a ledger failed", e);
            }
        }
    }

    private synchronized List<Runnable> takeCommits() {
        List<Runnable> commits = pendingCommits;
        pendingCommits = new ArrayList<>();
        isExpedited = false;
        cancelTimer();
        if (!commits.isEmpty()) {
            peakPacer.recordCommit(clock.getNanos());
            sustainedPacer.recordCommit(clock.getNanos());
            // Otherwise the next append would wake the commit thread only to start the timer.
            if (computeDelayNanos() > 0) {
                startTimer();
            }
        }
        return commits;
    }

    private long computeDelayNanos() {
        long nowNanos = clock.getNanos();
        if (isExpedited || sustainedPacer.getDelayNanos(nowNanos) == 0) {
            return peakPacer.getDelayNanos(nowNanos);
        }
        long tickDelayNanos =
                tickPeriodNanos - Math.floorMod(nowNanos - tickPeriodNanos / OFFSETS_PER_PERIOD, tickPeriodNanos);
        return Math.max(tickDelayNanos, peakPacer.getDelayNanos(nowNanos));
    }

    private void startTimer() {
        cancelTimer();
        timer = commitThread.schedule(this::runCommits, computeDelayNanos(), TimeUnit.NANOSECONDS);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }
}
