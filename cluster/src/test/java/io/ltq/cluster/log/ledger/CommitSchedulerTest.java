package io.ltq.cluster.log.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.TimeSource;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitSchedulerTest {
    private final MockTicker ticker = Ticker.newMockTicker();
    private final EmbeddedChannel channel =
            EmbeddedChannel.builder().ticker(ticker).build();
    private final CommitScheduler scheduler =
            new CommitScheduler(channel.eventLoop(), Duration.ofMillis(40), new TimeSource() {
                @Override
                public long getNanos() {
                    return ticker.nanoTime();
                }

                @Override
                public long getEpochMillis() {
                    throw new AssertionError("The query log must not read the wall clock");
                }
            });

    @Test
    void commitsOnTicksUnderSustainedLoadAndAtOnceWhenIdle() {
        for (int burstIndex = 0; burstIndex < 2; burstIndex++) {
            long[] delaysMillis = measureDelays(200, false);

            assertThat(delaysMillis).startsWith(0, 0, 0, 0, 40, 40);
            assertThat(delaysMillis[199]).isBetween(67L, 68L);
            assertThat(getMillisSinceQueryTick()).isBetween(4L, 5L);
            assertThat(delaysMillis[50]).isEqualTo(40);
            ticker.advance(3_000, MILLISECONDS);
            channel.runPendingTasks();
        }
    }

    @Test
    void startsExpeditedCommitAtOnceAndKeepsTheTick() {
        measureDelays(100, false);
        ticker.advance(20, MILLISECONDS);

        assertThat(measureDelay(true)).isZero();
        assertThat(measureDelay(false)).isBetween(47L, 48L);
        assertThat(getMillisSinceQueryTick()).isBetween(4L, 5L);
    }

    @Test
    void limitsExpeditedCommitsToOnePerInterval() {
        assertThat(measureDelays(200, true)).endsWith(40, 40);
    }

    @Test
    void runsCommitsOfSeveralLedgersTogether() {
        measureDelays(100, false);
        List<Long> commitTimesNanos = new ArrayList<>();
        scheduler.scheduleCommit(() -> commitTimesNanos.add(ticker.nanoTime()));
        ticker.advance(30, MILLISECONDS);

        assertThat(measureDelay(false)).isBetween(37L, 38L);
        assertThat(commitTimesNanos).containsExactly(ticker.nanoTime());
    }

    private long getMillisSinceQueryTick() {
        return NANOSECONDS.toMillis(ticker.nanoTime() % (1L << 25));
    }

    /** Schedules {@code commitCount} commits, each as soon as the previous one has run. */
    private long[] measureDelays(int commitCount, boolean isExpedited) {
        return LongStream.range(0, commitCount)
                .map(index -> measureDelay(isExpedited))
                .toArray();
    }

    private long measureDelay(boolean isExpedited) {
        long startNanos = ticker.nanoTime();
        List<Long> commitTimesNanos = new ArrayList<>();
        scheduler.scheduleCommit(() -> commitTimesNanos.add(ticker.nanoTime()));
        if (isExpedited) {
            scheduler.expediteCommits();
        }
        channel.runPendingTasks();
        for (int millis = 0; millis < 1_000 && commitTimesNanos.isEmpty(); millis++) {
            ticker.advance(1, MILLISECONDS);
            channel.runPendingTasks();
        }
        assertThat(commitTimesNanos).hasSize(1);
        return NANOSECONDS.toMillis(commitTimesNanos.get(0) - startNanos);
    }
}
