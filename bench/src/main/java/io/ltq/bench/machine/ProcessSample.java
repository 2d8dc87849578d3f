package io.ltq.bench.machine;

import io.ltq.api.Json;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.record.TimeRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What one process and its machine did in one interval. It is one line of a sample file.
 *
 * @param process the name of its PID file, such as {@code node-3}
 * @param coreCount the cores on which the process may run; the CPU counters cover exactly those
 * @param increases by the names of {@link ProcCounters}; times are in seconds
 */
public record ProcessSample(
        String host, String process, int coreCount, TimeRange range, Map<String, Double> increases) {
    static final String FILE_SUFFIX = ".samples.ndjson";

    /** Reads the sample files at any depth under {@code directory}, without a last line that is still being written. */
    public static List<ProcessSample> readFiles(Path directory) throws IOException {
        List<ProcessSample> samples = new ArrayList<>();
        for (Path file : RunRecord.findFiles(directory, FILE_SUFFIX)) {
            String text = Files.readString(file);
            for (String line :
                    text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
                samples.add(Json.MAPPER.readValue(line, ProcessSample.class));
            }
        }
        return samples;
    }
}
