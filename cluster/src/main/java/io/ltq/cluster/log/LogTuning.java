package io.ltq.cluster.log;

import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.engine.spi.TimeSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;

/**
 * The parameters of the log that operators do not set, and that tests and benchmarks replace.
 *
 * @param commitInterval the least mean time between group commits under load; see journal/query-log-group-commit.md
 * @param absenceTimeout how long a node may be unregistered before its ledgers are closed and its copies replaced
 * @param clock measures retention, {@code absenceTimeout} and the age of ledgers
 */
record LogTuning(
        Duration commitInterval, Duration absenceTimeout, TimeSource clock, Function<Path, DiskSpace> diskSpaceProbe) {
    static final LogTuning DEFAULT =
            new LogTuning(Duration.ofMillis(40), Duration.ofSeconds(15), TimeSource.SYSTEM, DiskSpace::measureSpace);
}
