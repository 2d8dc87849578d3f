package io.ltq.simulator.record;

import com.sun.management.OperatingSystemMXBean;
import io.ltq.simulator.record.SimulatorReport.ProcessLoad;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures the load of this process since the meter's creation. Immutable. */
public final class LoadMeter {
    private final long startNanos = System.nanoTime();
    private final long startCpuNanos = readCpuNanos();
    private final long startGcMillis = readGcMillis();

    /** The figures of one event loop over the same period. */
    public record LoopReport(
            SimulatorReport requests, long cpuMillis, long stallCount, long maxStallMillis, List<Stall> longStalls) {}

    public SimulatorReport createReport(List<LoopReport> loops) {
        ProcessLoad load = new ProcessLoad(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                TimeUnit.NANOSECONDS.toMillis(readCpuNanos() - startCpuNanos),
                loops.stream().mapToLong(LoopReport::cpuMillis).max().orElse(0),
                loops.size(),
                loops.stream().mapToLong(LoopReport::stallCount).sum(),
                loops.stream().mapToLong(LoopReport::maxStallMillis).max().orElse(0),
                readGcMillis() - startGcMillis,
                loops.stream().flatMap(loop -> loop.longStalls().stream()).toList());
        return loops.stream()
                .map(LoopReport::requests)
                .reduce(SimulatorReport.ofProcess(load), SimulatorReport::mergeWith);
    }

    private static long readCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    /** Concurrent collectors also report their cycles, during which the application keeps running. */
    private static long readGcMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
