package io.ltq.server.admission;

import io.ltq.engine.spi.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * All that admission takes from the operating system.
 *
 * @param cpuUtilization maps the seconds since its previous call to the used share of the cores in that time
 * @param compilationShare see {@link LoadSample#compilationShare}
 * @param sampler one thread, which the controller shuts down
 */
public record Machine(
        int coreCount,
        DoubleUnaryOperator cpuUtilization,
        DoubleSupplier compilationShare,
        TimeSource time,
        ScheduledExecutorService sampler,
        RandomGenerator random) {
    /** Describes a machine whose code needs no compilation. */
    public Machine(
            int coreCount,
            DoubleUnaryOperator cpuUtilization,
            TimeSource time,
            ScheduledExecutorService sampler,
            RandomGenerator random) {
        this(coreCount, cpuUtilization, () -> 0, time, sampler, random);
    }

    public static Machine ofProcess() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        CpuMonitor cpu = new CpuMonitor(coreCount);
        return new Machine(
                coreCount,
                cpu::sampleUtilization,
                cpu::getCompilationShare,
                TimeSource.SYSTEM,
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("ltq-admission", true)),
                new Random());
    }

    public Machine withCoreCount(int newCoreCount) {
        return new Machine(newCoreCount, cpuUtilization, compilationShare, time, sampler, random);
    }
}
