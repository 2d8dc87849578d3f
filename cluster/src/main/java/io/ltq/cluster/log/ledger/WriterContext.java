package io.ltq.cluster.log.ledger;

import io.ltq.cluster.log.metadata.ClusterClock;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;

/** What the ledger writers of one node share; {@code commitThread} must be a single thread. */
public record WriterContext(
        ScheduledExecutorService commitThread,
        CommitScheduler commitScheduler,
        Duration retention,
        TimeSource clock,
        ClusterClock clusterClock,
        WriteCounters counters) {
    public WriterContext(
            ScheduledExecutorService commitThread,
            Duration commitInterval,
            Duration retention,
            TimeSource clock,
            ClusterClock clusterClock,
            WriteCounters counters) {
        this(
                commitThread,
                new CommitScheduler(commitThread, commitInterval, clock),
                retention,
                clock,
                clusterClock,
                counters);
    }
}
