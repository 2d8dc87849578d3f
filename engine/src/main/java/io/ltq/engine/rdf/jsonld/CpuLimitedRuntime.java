package io.ltq.engine.rdf.jsonld;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.processor.ProcessingRuntime;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * Limits the CPU time of one expansion. Titanium's own timeout counts elapsed time, with which a paused or overloaded
 * process would reject a valid document. Confined to the thread that creates it.
 */
final class CpuLimitedRuntime extends ProcessingRuntime {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final long cpuDeadlineNanos;

    /** Reading the CPU time is a system call, so it waits until enough time has elapsed for the limit to be reached. */
    private long nextCheckNanos;

    CpuLimitedRuntime(JsonLdOptions options, Duration maxCpuTime) {
        super(options);
        cpuDeadlineNanos = THREADS.getCurrentThreadCpuTime() + maxCpuTime.toNanos();
        nextCheckNanos = System.nanoTime() + maxCpuTime.toNanos();
    }

    @Override
    public void tick() throws JsonLdError {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextCheckNanos < 0) {
            return;
        }
        long remainingNanos = cpuDeadlineNanos - THREADS.getCurrentThreadCpuTime();
        if (remainingNanos <= 0) {
            throw new JsonLdError(JsonLdErrorCode.PROCESSING_TIMEOUT_EXCEEDED);
        }
        nextCheckNanos = nowNanos + remainingNanos;
    }
}
