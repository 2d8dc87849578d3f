package io.ltq.server.admission;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Samples the busy share of the cores on which this process may run, from Linux's {@code /proc}. The JDK's own figure
 * counts the time that a hypervisor steals as idle. Not thread-safe.
 */
final class MachineCpu {
    /** The columns user, nice, system, idle, iowait, irq, softirq and steal; the later ones repeat parts of these. */
    private static final int COLUMN_COUNT = 8;

    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;
    private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

    private final Path statFile;
    private final Set<String> coreNames;
    private long lastTotalTicks;
    private long lastIdleTicks;

    MachineCpu(Path procDirectory) {
        statFile = procDirectory.resolve("stat");
        coreNames = readCoreNames(procDirectory.resolve("self/status"));
    }

    /** Returns the busy share since the previous call, or 0 on a system without the files. */
    double sampleUtilization() {
        long totalTicks = 0;
        long idleTicks = 0;
        for (long[] ticks : readCoreTicks()) {
            totalTicks += Arrays.stream(ticks).sum();
            idleTicks += ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN];
        }
        long elapsedTicks = totalTicks - lastTotalTicks;
        long elapsedIdleTicks = idleTicks - lastIdleTicks;
        lastTotalTicks = totalTicks;
        lastIdleTicks = idleTicks;
        return elapsedTicks <= 0 ? 0 : 1 - (double) elapsedIdleTicks / elapsedTicks;
    }

    private List<long[]> readCoreTicks() {
        try (Stream<String> lines = Files.lines(statFile)) {
            return lines.takeWhile(line -> line.startsWith("cpu"))
                    .map(line -> line.split(" "))
                    .filter(columns -> coreNames.contains(columns[0]))
                    .map(columns -> Arrays.stream(columns, 1, 1 + COLUMN_COUNT)
                            .mapToLong(Long::parseLong)
                            .toArray())
                    .toList();
        } catch (IOException unavailable) {
            return List.of();
        }
    }

    private static Set<String> readCoreNames(Path statusFile) {
        try (Stream<String> lines = Files.lines(statusFile)) {
            return lines.filter(line -> line.startsWith(AFFINITY_PREFIX))
                    .flatMap(line -> Arrays.stream(
                            line.substring(AFFINITY_PREFIX.length()).strip().split(",")))
                    .map(range -> range.split("-"))
                    .flatMapToInt(bounds -> IntStream.rangeClosed(
                            Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                    .mapToObj(index -> "cpu" + index)
                    .collect(Collectors.toSet());
        } catch (IOException unavailable) {
            return Set.of();
        }
    }
}
