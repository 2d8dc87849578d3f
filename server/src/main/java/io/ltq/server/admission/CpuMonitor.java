package io.ltq.server.admission;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the share of its cores that this node uses, directly or through the kernel, or loses to its host. Not thread-safe. */
final class CpuMonitor {
    /**
     * Interrupts and tunnels grow with the node's work but are not charged to its process. Machine load beyond this
     * multiple of the process's own is taken to be unrelated.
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
        long cpuNanos = operatingSystem.getProcessCpuTime();
        double processShare = (double) (cpuNanos - lastCpuNanos) / (1e9 * intervalSeconds * coreCount);
        long compilationNanos = readCompilationNanos();
        compilationShare.addSample(
                (double) (compilationNanos - lastCompilationNanos) / (double) (cpuNanos - lastCpuNanos),
                intervalSeconds);
        lastCpuNanos = cpuNanos;
        lastCompilationNanos = compilationNanos;
        return computeUtilization(processShare, machineCpu.sampleShares());
    }

    double getCompilationShare() {
        return Math.min(MAX_COMPILATION_SHARE, compilationShare.getMean());
    }

    /** Stolen time counts in full: the more a host takes, the less the process can use. */
    static double computeUtilization(double processShare, MachineCpu.Shares machine) {
        return Math.max(
                processShare,
                Math.min(machine.running(), MAX_MACHINE_TO_PROCESS_RATIO * processShare) + machine.stolen());
    }

    private long readCompilationNanos() {
        return compiler == null ? 0 : TimeUnit.MILLISECONDS.toNanos(compiler.getTotalCompilationTime());
    }
}
