package io.ltq.simulator.record;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the pods received since the simulator started or its records were reset.
 *
 * @param requestsByProtocol keyed by {@code http/1.1} and {@code h2}
 * @param responsesByStatus keyed by status code; 0 stands for the requests that were cancelled or that a failing pod
 *     did not answer
 * @param maxWindowCount the most requests that one pod received within 1,000 ms
 * @param violationCount the number of requests that were at least the eleventh to their pod within 1,000 ms
 * @param violations the first violations of each event loop
 * @param watchedPods the figures of the watched pods that received a request, keyed by pod
 */
public record SimulatorReport(
        long requestCount,
        Map<String, Long> requestsByProtocol,
        Map<String, Long> responsesByStatus,
        int maxWindowCount,
        long violationCount,
        List<Violation> violations,
        Map<Integer, WatchedPod> watchedPods,
        List<ProcessLoad> processes) {

    /**
     * More than ten arrivals at one pod within 1,000 ms.
     *
     * @param senders the client address of each arrival; null in a report that an earlier version stored
     * @param recentStallMillis the longest stall of the pod's event loop that ended within the two preceding
     *     seconds; an arrival can have been recorded that much too late
     */
    public record Violation(
            int pod,
            List<Long> arrivalEpochMicros,
            @Nullable List<String> senders,
            long recentStallMillis) {}

    /** The figures of one pod. In {@code requestsByUser}, -1 stands for anonymous requests. */
    public record WatchedPod(long requestCount, int maxWindowCount, Map<Integer, Long> requestsByUser) {
        WatchedPod mergeWith(WatchedPod other) {
            return new WatchedPod(
                    requestCount + other.requestCount,
                    Math.max(maxWindowCount, other.maxWindowCount),
                    mergeMaps(requestsByUser, other.requestsByUser, Long::sum));
        }
    }

    /**
     * The load of one simulator process.
     *
     * @param cpuMillis the CPU time of the whole process, including anything else that runs in it
     * @param stallCount the number of times that an event loop's tick ran at least 20 ms late
     * @param longStalls those of at least 100 ms, of all event loops; null in a report that an earlier version stored
     */
    public record ProcessLoad(
            long elapsedMillis,
            long cpuMillis,
            long busiestLoopCpuMillis,
            int eventLoopCount,
            long stallCount,
            long maxStallMillis,
            long gcMillis,
            @Nullable List<Stall> longStalls) {
        /** Returns the share of time that the busiest event loop used a CPU; near 1, the simulator is saturated. */
        public double getUtilization() {
            return (double) busiestLoopCpuMillis / (double) Math.max(1, elapsedMillis);
        }
    }

    /** Returns a report without requests, into which those of the process's event loops are merged. */
    public static SimulatorReport ofProcess(ProcessLoad load) {
        return new SimulatorReport(0, Map.of(), Map.of(), 0, 0, List.of(), Map.of(), List.of(load));
    }

    /** Combines the reports of two processes or event loops that serve different origins of one world. */
    public SimulatorReport mergeWith(SimulatorReport other) {
        return new SimulatorReport(
                requestCount + other.requestCount,
                mergeMaps(requestsByProtocol, other.requestsByProtocol, Long::sum),
                mergeMaps(responsesByStatus, other.responsesByStatus, Long::sum),
                Math.max(maxWindowCount, other.maxWindowCount),
                violationCount + other.violationCount,
                Stream.concat(violations.stream(), other.violations.stream()).toList(),
                mergeMaps(watchedPods, other.watchedPods, WatchedPod::mergeWith),
                Stream.concat(processes.stream(), other.processes.stream()).toList());
    }

    private static <K, V> Map<K, V> mergeMaps(Map<K, V> first, Map<K, V> second, BinaryOperator<V> mergeValues) {
        Map<K, V> merged = new TreeMap<>(first);
        second.forEach((key, value) -> merged.merge(key, value, mergeValues));
        return merged;
    }
}
