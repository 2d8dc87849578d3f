package io.ltq.server.admission;

import io.ltq.engine.spi.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * All that admission takes from the operating system.
 *
 * @param cpuUtilization maps the seconds since its previous call to the used share of the cores in that time
 * @param sampler one thread, which the controller shuts down
 */
public record Machine(
        int coreCount,
        DoubleUnaryOperator cpuUtilization,
        TimeSource time,
        ScheduledExecutorService sampler,
        RandomGenerator random) {
    public static Machine ofProcess() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return new Machine(
                coreCount,
                new CpuMonitor(coreCount)::sampleUtilization,
                TimeSource.SYSTEM,
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("ltq-admission", true)),
                new Random());
    }

    public Machine withCoreCount(int newCoreCount) {
        return new Machine(newCoreCount, cpuUtilization, time, sampler, random);
    }
}
