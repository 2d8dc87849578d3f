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

    private final MachineCpu machineCpu = new MachineCpu(Path.of("/proc/stat"));
    private final OperatingSystemMXBean operatingSystem =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private final int coreCount;
    private long lastCpuNanos;

    CpuMonitor(int coreCount) {
        this.coreCount = coreCount;
        lastCpuNanos = readCpuNanos();
    }

    /** Returns the utilization since the previous call, which was {@code intervalSeconds} ago. */
    double sampleUtilization(double intervalSeconds) {
        long cpuNanos = readCpuNanos();
        double processShare = (double) (cpuNanos - lastCpuNanos) / 1e9 / intervalSeconds / coreCount;
        lastCpuNanos = cpuNanos;
        double machineShare = Math.min(machineCpu.sampleUtilization(), MAX_MACHINE_TO_PROCESS_RATIO * processShare);
        return Math.max(processShare, machineShare);
    }

    /** Excludes JIT compilation, which saturates a cold JVM but is no cost of its queries. */
    private long readCpuNanos() {
        long compilationMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
        return operatingSystem.getProcessCpuTime() - TimeUnit.MILLISECONDS.toNanos(compilationMillis);
    }
}
