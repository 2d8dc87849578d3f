package io.ltq.bench.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ltq.api.Json;
import io.ltq.bench.record.TimeRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessUsageTest {
    @TempDir
    Path directory;

    @Test
    void countsOnlyAllowedCoresAndGroupsThreadsByPrefix() throws IOException {
        writeProcFiles(1);
        writeThread(11, "ltq-loop-3-1", 1);
        writeThread(12, "ltq-loop-3-2", 5);
        ProcCounters earlier = ProcCounters.readCounters(directory, 7);
        writeProcFiles(2);
        writeThread(11, "ltq-loop-3-1", 2);
        writeThread(13, "ltq-loop-3-10", 3);
        writeThread(14, "C2 CompilerThre", 1);
        Files.delete(directory.resolve("7/task/12/schedstat"));

        ProcCounters later = ProcCounters.readCounters(directory, 7);

        assertThat(later.coreCount()).isEqualTo(3);
        assertThat(later.computeIncreases(earlier))
                .containsAllEntriesOf(Map.of(
                        ProcCounters.USER,
                        3.0,
                        ProcCounters.KERNEL,
                        9.0,
                        ProcCounters.STOLEN,
                        12.0,
                        ProcCounters.PROCESS_KERNEL,
                        2.0,
                        ProcCounters.SENT_PACKETS,
                        40.0,
                        ProcCounters.WRITTEN_BYTES,
                        4096.0,
                        ProcCounters.RUNNING + "ltq-loop",
                        4.0,
                        ProcCounters.RUNNABLE + "ltq-loop",
                        8.0,
                        ProcCounters.SWITCHES + "C2 CompilerThre",
                        10.0));
    }

    @Test
    void averagesOverSampledPartOfRange() throws IOException {
        String lines = formatSample(0, 2_000, 8) + formatSample(2_000, 4_000, 2) + formatSample(20_000, 22_000, 9);
        writeFile("a/n1" + ProcessSample.FILE_SUFFIX, lines + "{\"host\":\"unfinis");

        List<ProcessUsage> processes =
                ProcessUsage.summarizeSamples(ProcessSample.readFiles(directory), new TimeRange(1_000, 10_000));

        assertThat(processes).singleElement().satisfies(usage -> {
            assertThat(usage.role()).isEqualTo("node");
            assertThat(usage.sampledSeconds()).isEqualTo(3);
            assertThat(usage.getRate(ProcCounters.IDLE)).isCloseTo((4 + 2) / 3.0, within(1e-9));
        });
    }

    @Test
    void sumsMinorAndEndedThreadsInOneRow() {
        ProcessUsage usage = new ProcessUsage(
                "node on n1",
                "node",
                4,
                60,
                Map.of(
                        ProcCounters.PROCESS_USER,
                        2.0,
                        ProcCounters.RUNNING + "any-name",
                        1.5,
                        ProcCounters.SWITCHES + "any-name",
                        100.0,
                        ProcCounters.RUNNING + "minor",
                        0.01));

        String table = new UsageTables(List.of(usage, usage)).formatThreadTable(100_000);

        assertThat(table.replaceAll(" +", " "))
                .contains(
                        "| any-name | 1.500 | 0.000 | 100 | 30.0 |",
                        "| other | 0.500 |",
                        "| all | 2.000 | 0.000 | 100 | 40.0 |")
                .doesNotContain("minor");
    }

    private static String formatSample(long startMillis, long endMillis, double idleSeconds) throws IOException {
        return Json.MAPPER.writeValueAsString(new ProcessSample(
                        "n1",
                        "node-3",
                        4,
                        new TimeRange(startMillis, endMillis),
                        Map.of(ProcCounters.IDLE, idleSeconds)))
                + "\n";
    }

    private void writeProcFiles(int seconds) throws IOException {
        String ticks = " %1$d00 0 %1$d00 0 0 %1$d00 %1$d00 %2$d00 0 0\n".formatted(seconds, 4 * seconds);
        writeFile("stat", "cpu " + ticks + "cpu0" + ticks + "cpu1" + ticks + "cpu2" + ticks + "cpu3" + ticks);
        writeFile("7/status", "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3,60-63\n");
        writeFile("7/stat", "7 (a) b) S 1 1 1 0 -1 0 0 0 0 0 %d00 %d00 0 0\n".formatted(seconds, 2 * seconds));
        writeFile("7/io", "write_bytes: %d\ncancelled_write_bytes: 1\n".formatted(4096 * seconds));
        writeFile(
                "7/net/dev",
                "Inter-| Receive\n face |bytes\n  eth0: 1 2 0 0 0 0 0 0 3 %d 0 0\n".formatted(40 * seconds));
    }

    private void writeThread(int id, String name, int seconds) throws IOException {
        writeFile("7/task/" + id + "/comm", name + "\n");
        writeFile(
                "7/task/" + id + "/schedstat",
                "%d000000000 %d000000000 %d\n".formatted(seconds, 2 * seconds, 10 * seconds));
    }

    private void writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), text);
    }
}
