package io.ltq.bench.machine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One reading of the cumulative counters that Linux has for a process, its cores and its network. See proc(5).
 *
 * @param values by name; times are in seconds
 * @param threadsById the threads that are alive
 */
record ProcCounters(int coreCount, Map<String, Double> values, Map<String, ThreadCounters> threadsById) {
    static final String USER = "cpu.user";
    static final String KERNEL = "cpu.kernel";
    static final String DISK_WAIT = "cpu.iowait";
    static final String STOLEN = "cpu.steal";
    static final String IDLE = "cpu.idle";
    static final String PROCESS_USER = "process.user";
    static final String PROCESS_KERNEL = "process.kernel";
    static final String WRITTEN_BYTES = "process.written_bytes";
    static final String SENT_BYTES = "net.sent_bytes";
    static final String SENT_PACKETS = "net.sent_packets";
    static final String RECEIVED_BYTES = "net.received_bytes";
    static final String RECEIVED_PACKETS = "net.received_packets";

    // The prefix of a thread's name follows each of these.
    static final String RUNNING = "thread.running.";
    static final String RUNNABLE = "thread.runnable.";
    static final String SWITCHES = "thread.switches.";

    /** USER_HZ, which is the same on all current architectures. */
    private static final double TICKS_PER_SECOND = 100;

    /** The counter to which each column of a core's line in /proc/stat belongs. */
    private static final List<String> CPU_COLUMNS =
            List.of(USER, USER, KERNEL, IDLE, DISK_WAIT, KERNEL, KERNEL, STOLEN);

    private static final Map<String, Integer> NETWORK_COLUMNS =
            Map.of(RECEIVED_BYTES, 0, RECEIVED_PACKETS, 1, SENT_BYTES, 8, SENT_PACKETS, 9);
    private static final Pattern FIELD_SEPARATOR = Pattern.compile("\\s+");
    private static final Pattern CORE_LINE = Pattern.compile("(?m)^cpu(\\d+) +(.*)");
    private static final Pattern DEVICE_LINE = Pattern.compile("(?m)^ *\\S+: *(\\d.*)");
    private static final Pattern CORE_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");
    private static final Pattern THREAD_NUMBER = Pattern.compile("(?<=.)[-#_:. \\d]*$");

    /** {@code namePrefix} is the thread's name without its number. {@code runnableSeconds} were spent waiting for a core. */
    record ThreadCounters(String namePrefix, double runningSeconds, double runnableSeconds, double switchCount) {
        private static final ThreadCounters ZERO = new ThreadCounters("", 0, 0, 0);
    }

    /** Throws {@link IOException} if the process has ended. */
    static ProcCounters readCounters(Path procDirectory, long pid) throws IOException {
        Path processDirectory = procDirectory.resolve(Long.toString(pid));
        Map<String, Double> values = new HashMap<>();
        BitSet cores = parseCoreList(readField(processDirectory.resolve("status"), "Cpus_allowed_list"));
        int coreCount = 0;
        for (Matcher line = CORE_LINE.matcher(readText(procDirectory.resolve("stat"))); line.find(); ) {
            if (cores.get(Integer.parseInt(line.group(1)))) {
                coreCount++;
                List<String> ticks = splitFields(line.group(2));
                for (int index = 0; index < CPU_COLUMNS.size(); index++) {
                    values.merge(
                            CPU_COLUMNS.get(index),
                            Double.parseDouble(ticks.get(index)) / TICKS_PER_SECOND,
                            Double::sum);
                }
            }
        }
        for (Matcher line = DEVICE_LINE.matcher(readText(processDirectory.resolve("net/dev"))); line.find(); ) {
            List<String> fields = splitFields(line.group(1));
            NETWORK_COLUMNS.forEach(
                    (name, index) -> values.merge(name, Double.parseDouble(fields.get(index)), Double::sum));
        }
        String stat = readText(processDirectory.resolve("stat"));
        List<String> fieldsAfterName = splitFields(stat.substring(stat.lastIndexOf(')') + 1));
        values.put(PROCESS_USER, Double.parseDouble(fieldsAfterName.get(11)) / TICKS_PER_SECOND);
        values.put(PROCESS_KERNEL, Double.parseDouble(fieldsAfterName.get(12)) / TICKS_PER_SECOND);
        values.put(WRITTEN_BYTES, Double.parseDouble(readField(processDirectory.resolve("io"), "write_bytes")));
        return new ProcCounters(coreCount, values, readThreads(processDirectory.resolve("task")));
    }

    /** Returns the positive increases since {@code earlier}. A thread that has ended meanwhile adds nothing. */
    Map<String, Double> computeIncreases(ProcCounters earlier) {
        Map<String, Double> increases = new HashMap<>();
        values.forEach((name, value) -> increases.put(name, value - earlier.values.getOrDefault(name, 0.0)));
        threadsById.forEach((id, thread) -> {
            ThreadCounters start = earlier.threadsById.getOrDefault(id, ThreadCounters.ZERO);
            increases.merge(RUNNING + thread.namePrefix, thread.runningSeconds - start.runningSeconds, Double::sum);
            increases.merge(RUNNABLE + thread.namePrefix, thread.runnableSeconds - start.runnableSeconds, Double::sum);
            increases.merge(SWITCHES + thread.namePrefix, thread.switchCount - start.switchCount, Double::sum);
        });
        increases.values().removeIf(increase -> increase <= 0);
        return increases;
    }

    private static Map<String, ThreadCounters> readThreads(Path taskDirectory) throws IOException {
        Map<String, ThreadCounters> threads = new HashMap<>();
        try (Stream<Path> tasks = Files.list(taskDirectory)) {
            for (Path task : tasks.toList()) {
                try {
                    List<String> fields = splitFields(readText(task.resolve("schedstat")));
                    threads.put(
                            task.getFileName().toString(),
                            new ThreadCounters(
                                    THREAD_NUMBER
                                            .matcher(readText(task.resolve("comm"))
                                                    .strip())
                                            .replaceFirst(""),
                                    Double.parseDouble(fields.get(0)) / 1e9,
                                    Double.parseDouble(fields.get(1)) / 1e9,
                                    Double.parseDouble(fields.get(2))));
                } catch (IOException threadEnded) {
                    // The process's total still has its time.
                }
            }
        }
        return threads;
    }

    private static BitSet parseCoreList(String coreList) {
        BitSet cores = new BitSet();
        for (Matcher range = CORE_RANGE.matcher(coreList); range.find(); ) {
            String lastCore = range.group(range.group(2) == null ? 1 : 2);
            cores.set(Integer.parseInt(range.group(1)), Integer.parseInt(lastCore) + 1);
        }
        return cores;
    }

    private static String readField(Path file, String name) throws IOException {
        Matcher field = Pattern.compile("(?m)^" + name + ":\\s*(\\S+)").matcher(readText(file));
        if (!field.find()) {
            throw new IOException(file + " has no field " + name);
        }
        return field.group(1);
    }

    private static List<String> splitFields(String text) {
        return FIELD_SEPARATOR.splitAsStream(text.strip()).toList();
    }

    /** The kernel truncates names in the middle of a UTF-8 character. */
    private static String readText(Path file) throws IOException {
        return Files.readString(file, ISO_8859_1);
    }
}
