package io.ltq.cluster.log;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.engine.spi.TimeSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;

/**
 * The parameters of the log that operators do not set, and that tests and benchmarks replace.
 *
 * @param commitInterval the least mean time between group commits, which sustained load nearly doubles; see journal/log-and-api-cost.md
 * @param absenceTimeout how long a node may be unregistered before its ledgers are closed and its copies replaced
 * @param moveDelay how long a log stays in a ledger that lacks a copy; see {@link LogMover} for its multiples
 * @param maxClockStep how much of the time between two readings of the cluster clock counts toward retention
 * @param clock measures retention, {@code absenceTimeout} and the age of ledgers
 */
record LogTuning(
        Duration commitInterval,
        Duration absenceTimeout,
        Duration moveDelay,
        Duration maxClockStep,
        TimeSource clock,
        Function<Path, DiskSpace> diskSpaceProbe) {
    static final LogTuning DEFAULT = new LogTuning(
            Duration.ofMillis(40),
            Duration.ofSeconds(15),
            ClusterTimes.LOG_SEGMENT_DURATION,
            LedgerCatalog.POLL_INTERVAL.plus(ClusterTimes.SILENCE_TIMEOUT),
            TimeSource.SYSTEM,
            DiskSpace::measureSpace);
}
