package io.ltq.server.admission;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Measures this node's utilization and event loop lag. One thread probes and samples; any thread reads.
 *
 * <p>Process CPU time understates utilization where other processes compete for the cores. The share of probe tasks
 * that have to wait for their event loop does not, so utilization is the larger of the two.
 */
final class LoadMonitor {
    private static final double AVERAGING_SECONDS = 0.5;
    private static final double NANOS_PER_SECOND = 1e9;

    /** An idle event loop wakes up much faster than this. */
    private static final long DELAYED_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /**
     * Interrupts, tunnels and steal time grow with the node's work but are not charged to its process. Machine load
     * beyond this multiple of the process's own is taken to be unrelated.
     */
    private static final double MAX_MACHINE_TO_PROCESS_RATIO = 2;

    private final MachineCpu machineCpu = new MachineCpu(Path.of("/proc/stat"));
    private final OperatingSystemMXBean operatingSystem =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private final List<? extends Executor> eventLoops;
    private final AtomicLong probeCount = new AtomicLong();
    private final AtomicLong delayedProbeCount = new AtomicLong();
    private final AtomicLong probeDelayNanos = new AtomicLong();
    private int nextLoopIndex;
    private long lastCpuNanos;
    private double cpuUtilization;
    private double delayedProbeShare;
    private volatile double utilization;
    private volatile double lagSeconds;

    /** Takes one event loop per core. */
    LoadMonitor(List<? extends Executor> eventLoops) {
        this.eventLoops = eventLoops;
        lastCpuNanos = readCpuNanos();
    }

    void probeNextLoop() {
        long submittedAtNanos = System.nanoTime();
        nextLoopIndex = (nextLoopIndex + 1) % eventLoops.size();
        eventLoops.get(nextLoopIndex).execute(() -> {
            long delayNanos = System.nanoTime() - submittedAtNanos;
            probeCount.incrementAndGet();
            probeDelayNanos.addAndGet(delayNanos);
            if (delayNanos > DELAYED_PROBE_NANOS) {
                delayedProbeCount.incrementAndGet();
            }
        });
    }

    void takeSample(double intervalSeconds) {
        double gain = 1 - Math.exp(-intervalSeconds / AVERAGING_SECONDS);
        long cpuNanos = readCpuNanos();
        double usedCoreCount = (cpuNanos - lastCpuNanos) / NANOS_PER_SECOND / intervalSeconds;
        lastCpuNanos = cpuNanos;
        double processShare = usedCoreCount / eventLoops.size();
        double machineShare = Math.min(machineCpu.sampleUtilization(), MAX_MACHINE_TO_PROCESS_RATIO * processShare);
        cpuUtilization += gain * (Math.max(processShare, machineShare) - cpuUtilization);
        double completedCount = (double) probeCount.getAndSet(0);
        if (completedCount > 0) {
            delayedProbeShare += gain * (delayedProbeCount.getAndSet(0) / completedCount - delayedProbeShare);
            double previousLag = lagSeconds;
            lagSeconds = previousLag
                    + gain * (probeDelayNanos.getAndSet(0) / NANOS_PER_SECOND / completedCount - previousLag);
        }
        // Adding the lag lets utilization exceed 1, so that a growing queue keeps lowering the capacity estimate.
        utilization = Math.max(cpuUtilization, delayedProbeShare + Math.min(1, lagSeconds));
    }

    double getUtilization() {
        return utilization;
    }

    double getLagSeconds() {
        return lagSeconds;
    }

    /** Excludes JIT compilation, which saturates a cold JVM but is no cost of its queries. */
    private long readCpuNanos() {
        long compilationMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
        return operatingSystem.getProcessCpuTime() - TimeUnit.MILLISECONDS.toNanos(compilationMillis);
    }
}
