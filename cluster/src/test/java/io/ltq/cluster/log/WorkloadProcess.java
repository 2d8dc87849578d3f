package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.ltq.cluster.coordinator.JavaProcesses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A child process that runs {@link LogWorkload}, and the acknowledgements that it has printed. Thread-safe. */
final class WorkloadProcess implements AutoCloseable {
    private static final Pattern ACKNOWLEDGEMENT = Pattern.compile("(\\S{48}) (\\d+) (\\d+)");

    private final Process process;
    private final Map<String, Integer> recordCounts = new ConcurrentHashMap<>();
    private final Queue<Integer> latenciesMicros = new ConcurrentLinkedQueue<>();
    private final Thread outputReader = new Thread(this::readOutput);

    WorkloadProcess(LogCluster cluster, String nodeId, int queriesPerSecond, String... jvmOptions) throws IOException {
        process = JavaProcesses.createBuilder(
                        cluster.getProcessEnvironment(),
                        List.of(jvmOptions),
                        LogWorkload.class,
                        cluster.getConnectString(),
                        nodeId,
                        cluster.getFirstPort(nodeId),
                        cluster.getDirectory(nodeId),
                        queriesPerSecond)
                .start();
        outputReader.start();
    }

    private void readOutput() {
        process.inputReader(UTF_8).lines().forEach(line -> {
            Matcher matcher = ACKNOWLEDGEMENT.matcher(line);
            if (matcher.matches()) {
                recordCounts.merge(matcher.group(1), Integer.valueOf(matcher.group(2)), Math::max);
                latenciesMicros.add(Integer.valueOf(matcher.group(3)));
            } else if (!line.startsWith("SLF4J")) {
                System.err.println(line);
            }
        });
    }

    /** Returns the number of acknowledged records by query id. */
    Map<String, Integer> getRecordCounts() {
        return Map.copyOf(recordCounts);
    }

    /** Returns the latencies of all appends, in the order of their acknowledgements. */
    List<Integer> getLatenciesMicros() {
        return List.copyOf(latenciesMicros);
    }

    Duration getCpuTime() {
        return process.info().totalCpuDuration().orElseThrow();
    }

    void awaitNewQueries(int queryCount) {
        int expectedCount = recordCounts.size() + queryCount;
        waitUntil(() -> recordCounts.size() >= expectedCount);
    }

    void sendSignal(String signal) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    /** Sends SIGKILL without waiting for the exit. */
    void killProcess() {
        process.toHandle().destroyForcibly();
    }

    @Override
    public void close() {
        killProcess();
        Uninterruptibles.joinUninterruptibly(outputReader);
        process.onExit().join();
    }
}
