package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.createRecords;

import io.ltq.cluster.log.bookie.DiskSpace;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures three node processes under {@link LogWorkload}: CPU per query and append latency, and then the takeover of
 * all running queries of one node. Takes an empty directory, the queries per second and node, the signal that stops the
 * node (KILL or STOP), and JVM options for the nodes.
 */
final class LogBenchmark {
    private static final Duration WARM_UP = Duration.ofSeconds(Long.getLong("warmUpSeconds", 40));
    private static final Duration MEASUREMENT = Duration.ofSeconds(Long.getLong("measurementSeconds", 20));

    private LogBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        List<WorkloadProcess> nodes = new ArrayList<>();
        try (LogCluster cluster = new LogCluster(Path.of(arguments[0]))) {
            // The successor runs no bookie, so the stopped node's bookie is in every ensemble.
            cluster.setDiskSpace("successor", DiskSpace.EXHAUSTED);
            BookKeeperLogStore successor = cluster.startNode("successor");
            for (String nodeId : List.of("a", "b", "c")) {
                nodes.add(new WorkloadProcess(
                        cluster,
                        nodeId,
                        Integer.parseInt(arguments[1]),
                        Arrays.copyOfRange(arguments, 3, arguments.length)));
            }
            Thread.sleep(WARM_UP.toMillis());
            measureAppends(nodes);
            cluster.writeLog("successor", createRecords(100));
            nodes.get(0).sendSignal(arguments[2]);
            measureTakeover(nodes.get(0), successor);
        } finally {
            nodes.forEach(WorkloadProcess::close);
        }
    }

    private static void measureAppends(List<WorkloadProcess> nodes) throws InterruptedException {
        int[] initialCounts = nodes.stream()
                .mapToInt(node -> node.getLatenciesMicros().size())
                .toArray();
        long initialCpuMillis = sumCpuMillis(nodes);
        Thread.sleep(MEASUREMENT.toMillis());
        double cpuMillis = sumCpuMillis(nodes) - (double) initialCpuMillis;
        double[] latencies = IntStream.range(0, nodes.size())
                .boxed()
                .flatMap(index -> nodes.get(index).getLatenciesMicros().stream().skip(initialCounts[index]))
                .mapToDouble(micros -> micros / 1e3)
                .toArray();
        System.out.printf(
                "CPU per query %.1f ms; append %s; ",
                cpuMillis * LogWorkload.RECORD_COUNT / latencies.length, formatLatencies(latencies));
    }

    private static void measureTakeover(WorkloadProcess stopped, BookKeeperLogStore successor) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<Double>> takeovers = stopped.getRecordCounts().entrySet().stream()
                .filter(query -> query.getValue() < LogWorkload.RECORD_COUNT)
                .map(Map.Entry::getKey)
                .map(queryId -> successor
                        .findWriter(queryId)
                        .thenCompose(writer -> successor.claimLog(queryId, writer))
                        .thenApply(log -> (System.nanoTime() - startNanos) / 1e6))
                .toList();
        System.out.println("takeover "
                + formatLatencies(
                        takeovers.stream().mapToDouble(CompletableFuture::join).toArray()));
    }

    private static long sumCpuMillis(List<WorkloadProcess> nodes) {
        return nodes.stream().mapToLong(node -> node.getCpuTime().toMillis()).sum();
    }

    private static String formatLatencies(double[] millis) {
        Arrays.sort(millis);
        int count = millis.length;
        return "n=%d p50 %.1f p99 %.1f max %.1f ms"
                .formatted(count, millis[count / 2], millis[count * 99 / 100], millis[count - 1]);
    }
}
