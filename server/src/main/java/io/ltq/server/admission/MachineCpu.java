package io.ltq.server.admission;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Samples the busy share of the whole machine from Linux's {@code /proc/stat}. The JDK's own figure counts the time
 * that a hypervisor steals as idle. Not thread-safe.
 */
final class MachineCpu {
    /** The columns user, nice, system, idle, iowait, irq, softirq and steal; the later ones repeat parts of these. */
    private static final int COLUMN_COUNT = 8;

    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;

    private final Path statFile;
    private long lastTotalTicks;
    private long lastIdleTicks;

    MachineCpu(Path statFile) {
        this.statFile = statFile;
    }

    /** Returns the busy share since the previous call, or 0 on a system without the file. */
    double sampleUtilization() {
        long[] ticks;
        try (BufferedReader reader = Files.newBufferedReader(statFile)) {
            ticks = Arrays.stream(reader.readLine().split(" +"))
                    .skip(1)
                    .limit(COLUMN_COUNT)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException unavailable) {
            return 0;
        }
        long elapsedTicks = Arrays.stream(ticks).sum() - lastTotalTicks;
        long idleTicks = ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN] - lastIdleTicks;
        lastTotalTicks += elapsedTicks;
        lastIdleTicks += idleTicks;
        return elapsedTicks <= 0 ? 0 : 1 - (double) idleTicks / elapsedTicks;
    }
}
