package io.ltq.server.admission;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the share of its cores that this node uses, directly or through the kernel. Not thread-safe. */
final class CpuMonitor {
    /**
     * Interrupts, tunnels and steal time grow with the node's work but are not charged to its process. Machine load
     * beyond this multiple of the process's own is taken to be unrelated.
     */
    private static final double MAX_MACHINE_TO_PROCESS_RATIO = 2;

    /** The JVM reports its compilers' elapsed time, which on a saturated machine can exceed all of its CPU time. */
    private static final double MAX_COMPILATION_SHARE = 0.4;

    private final MachineCpu machineCpu = new MachineCpu(Path.of("/proc"));
    private final OperatingSystemMXBean operatingSystem =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private final int coreCount;
    private final MovingAverage compilationShare = new MovingAverage(1, 0);
    private long lastCpuNanos;
    private long lastCompilationNanos;

    CpuMonitor(int coreCount) {
        this.coreCount = coreCount;
        lastCpuNanos = operatingSystem.getProcessCpuTime();
        lastCompilationNanos = readCompilationNanos();
    }

    /** Returns the utilization since the previous call, which was {@code intervalSeconds} ago. */
    double sampleUtilization(double intervalSeconds) {
        double availableNanos = 1e9 * intervalSeconds * coreCount;
        long cpuNanos = operatingSystem.getProcessCpuTime();
        long compilationNanos = readCompilationNanos();
        double processShare = (double) (cpuNanos - lastCpuNanos) / availableNanos;
        compilationShare.addSample(
                (double) (compilationNanos - lastCompilationNanos) / availableNanos, intervalSeconds);
        lastCpuNanos = cpuNanos;
        lastCompilationNanos = compilationNanos;
        double machineShare = Math.min(machineCpu.sampleUtilization(), MAX_MACHINE_TO_PROCESS_RATIO * processShare);
        // JIT compilation saturates a cold JVM, but is no cost of its queries.
        return Math.max(processShare, machineShare)
                - Math.min(compilationShare.getMean(), MAX_COMPILATION_SHARE * processShare);
    }

    private long readCompilationNanos() {
        return compiler == null ? 0 : TimeUnit.MILLISECONDS.toNanos(compiler.getTotalCompilationTime());
    }
}
