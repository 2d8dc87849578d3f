package io.ltq.bench.machine;

import io.ltq.api.Json;
import io.ltq.bench.record.TimeRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ltq bench sample}. */
@Command(
        name = "sample",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        description = "Records where the processes of this machine spend their time. Needs Linux.",
        footer = {
            "%nRun it on each machine, and copy its output into the run's record for ltq bench score.",
            "It ends after --duration, or once none of the processes runs."
        })
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
public final class SampleCommand implements Callable<Integer> {
    private static final long INTERVAL_MILLIS = 2_000;
    private static final Path PROC_DIRECTORY = Path.of("/proc");
    private static final String PID_SUFFIX = ".pid";

    private record SampledProcess(String name, long pid) {}

    private record Reading(long epochMillis, ProcCounters counters) {}

    @Option(
            names = "--pid-dir",
            paramLabel = "DIR",
            required = true,
            description = "Holds a file ROLE.pid or ROLE-NUMBER.pid for each process, such as node-3.pid.")
    private Path pidDirectory;

    @Option(names = "--output-dir", paramLabel = "DIR", required = true, description = "Receives the samples.")
    private Path outputDirectory;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long to sample at most.")
    private int durationSeconds = Integer.MAX_VALUE;

    @Option(
            names = "--host",
            paramLabel = "NAME",
            description = "This machine's name in the report (default: its host name).")
    private String host = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Map<SampledProcess, Reading> readings = Files.isDirectory(pidDirectory) ? readProcesses() : Map.of();
        if (readings.isEmpty()) {
            throw new IllegalArgumentException("--pid-dir " + pidDirectory + " has no *" + PID_SUFFIX
                    + " file of a process that is readable in " + PROC_DIRECTORY);
        }
        String hostName = host.isEmpty()
                ? Files.readString(PROC_DIRECTORY.resolve("sys/kernel/hostname"))
                        .strip()
                : host;
        long endEpochMillis = System.currentTimeMillis() + 1_000L * durationSeconds;
        Files.createDirectories(outputDirectory);
        try (Writer file = Files.newBufferedWriter(outputDirectory.resolve(hostName + ProcessSample.FILE_SUFFIX))) {
            while (!readings.isEmpty() && System.currentTimeMillis() < endEpochMillis) {
                Thread.sleep(INTERVAL_MILLIS);
                Map<SampledProcess, Reading> earlierReadings = readings;
                readings = readProcesses();
                for (Map.Entry<SampledProcess, Reading> entry : readings.entrySet()) {
                    Reading earlier = earlierReadings.get(entry.getKey());
                    if (earlier != null) {
                        ProcCounters counters = entry.getValue().counters();
                        ProcessSample sample = new ProcessSample(
                                hostName,
                                entry.getKey().name(),
                                counters.coreCount(),
                                new TimeRange(
                                        earlier.epochMillis(), entry.getValue().epochMillis()),
                                counters.computeIncreases(earlier.counters()));
                        file.append(Json.MAPPER.writeValueAsString(sample)).append('\n');
                    }
                }
                file.flush();
            }
        }
        return 0;
    }

    /** Lists the directory anew, because processes start and end during a run. */
    private Map<SampledProcess, Reading> readProcesses() throws IOException {
        Map<SampledProcess, Reading> readings = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(pidDirectory, "*" + PID_SUFFIX)) {
            for (Path file : files) {
                try {
                    long pid = Long.parseLong(Files.readString(file).strip());
                    readings.put(
                            new SampledProcess(file.getFileName().toString().replace(PID_SUFFIX, ""), pid),
                            new Reading(System.currentTimeMillis(), ProcCounters.readCounters(PROC_DIRECTORY, pid)));
                } catch (IOException | UncheckedIOException | NumberFormatException notRunning) {
                    // The process has ended, or its file is not yet written.
                }
            }
        }
        return readings;
    }
}
