package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.createRecords;

import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A node process that writes logs of the size of a homepage query's: 50 records and 1 MB over 5 s. For each
 * acknowledged record it prints the query id, the record count and the latency in microseconds.
 */
final class LogWorkload {
    static final int RECORD_COUNT = 50;
    private static final int RECORD_BYTES = 12 * 1024;
    private static final int LAST_RECORD_BYTES = 400 * 1024;
    private static final int RECORD_INTERVAL_MILLIS = 100;
    private static final byte[] RANDOM_BYTES =
            createRecords(2 * LAST_RECORD_BYTES).get(0);

    private LogWorkload() {}

    /** Takes the ZooKeeper connect string, node id, first port, directory and queries per second. */
    public static void main(String[] arguments) throws Exception {
        LogStoreConfig config = new LogStoreConfig(
                arguments[1],
                System.nanoTime(),
                LogCluster.HOST,
                Integer.parseInt(arguments[2]),
                Path.of(arguments[3]),
                LogStoreConfig.DEFAULT_COPY_COUNT,
                Duration.ofSeconds(Long.getLong("retentionSeconds", LogCluster.RETENTION.toSeconds())),
                null);
        LogTuning defaults = LogTuning.DEFAULT;
        LogTuning tuning = new LogTuning(
                Duration.ofMillis(Long.getLong(
                        "commitIntervalMillis", defaults.commitInterval().toMillis())),
                defaults.absenceTimeout(),
                defaults.moveDelay(),
                defaults.maxClockStep(),
                defaults.clock(),
                defaults.diskSpaceProbe());
        BookKeeperLogStore store = BookKeeperLogStore.start(
                config, new CoordinatorClients(arguments[0], null).createCurator(), new TestMembers(), tuning);
        ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
        scheduler.scheduleAtFixedRate(
                () -> store.createLog().thenAcceptAsync(log -> appendFrom(0, log, scheduler), scheduler),
                0,
                1_000_000 / Integer.parseInt(arguments[4]),
                TimeUnit.MICROSECONDS);
        // Standard input ends when the parent process exits.
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    static byte[] createRecord(String queryId, int index) {
        int offset = Math.floorMod(Objects.hash(queryId, index), LAST_RECORD_BYTES);
        return Arrays.copyOfRange(
                RANDOM_BYTES, offset, offset + (index == RECORD_COUNT - 1 ? LAST_RECORD_BYTES : RECORD_BYTES));
    }

    private static void appendFrom(int index, WritableLog log, ScheduledExecutorService scheduler) {
        long startNanos = System.nanoTime();
        byte[] record = createRecord(log.queryId(), index);
        log.log()
                .appendRecord(record)
                .thenRun(() -> System.out.println(
                        log.queryId() + " " + (index + 1) + " " + (System.nanoTime() - startNanos) / 1000));
        if (index + 1 < RECORD_COUNT) {
            scheduler.schedule(
                    () -> appendFrom(index + 1, log, scheduler),
                    ThreadLocalRandom.current().nextInt(2 * RECORD_INTERVAL_MILLIS),
                    TimeUnit.MILLISECONDS);
        } else {
            log.log().close();
        }
    }
}
