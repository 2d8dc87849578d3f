package io.ltq.bench.machine;

import io.ltq.bench.record.TimeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The mean rates of one process over the sampled part of a time range. The rate of a time is a number of cores.
 *
 * @param role the process's name without its number, such as {@code node}
 */
record ProcessUsage(String name, String role, int coreCount, double sampledSeconds, Map<String, Double> rates) {
    /** Omits the processes without a sample in {@code range}. A sample at its edge counts in proportion. */
    static List<ProcessUsage> summarizeSamples(List<ProcessSample> samples, TimeRange range) {
        return samples.stream()
                .filter(sample -> sample.range().computeOverlapMillis(range) > 0)
                .collect(Collectors.groupingBy(
                        sample -> sample.process() + " on " + sample.host(), TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> summarizeProcess(entry.getKey(), entry.getValue(), range))
                .toList();
    }

    double getRate(String counter) {
        return rates.getOrDefault(counter, 0.0);
    }

    double getProcessCores() {
        return getRate(ProcCounters.PROCESS_USER) + getRate(ProcCounters.PROCESS_KERNEL);
    }

    /** Sums the counters whose names start with {@code prefix}, such as those of all threads. */
    double sumRates(String prefix) {
        return rates.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    private static ProcessUsage summarizeProcess(String name, List<ProcessSample> samples, TimeRange range) {
        double seconds = samples.stream()
                        .mapToDouble(sample -> (double) sample.range().computeOverlapMillis(range))
                        .sum()
                / 1_000;
        Map<String, Double> rates = new HashMap<>();
        for (ProcessSample sample : samples) {
            double share = (double) sample.range().computeOverlapMillis(range)
                    / (double) sample.range().toMillis();
            sample.increases()
                    .forEach((counter, increase) -> rates.merge(counter, share * increase / seconds, Double::sum));
        }
        ProcessSample first = samples.get(0);
        return new ProcessUsage(name, first.process().replaceFirst("-\\d+$", ""), first.coreCount(), seconds, rates);
    }
}
