package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ExecutorProbeTest {
    @Test
    void probesPoolOnlyWhileAllItsThreadsAreBusy() {
        ExecutorService pool = Executors.newFixedThreadPool(2);
        Semaphore startedTasks = new Semaphore(0);
        Semaphore releasedTasks = new Semaphore(0);
        AtomicLong clockNanos = new AtomicLong();
        ExecutorProbe probe = new ExecutorProbe(pool, clockNanos::get);
        try {
            for (double expectedSeconds : new double[] {0, 1}) {
                pool.execute(() -> {
                    startedTasks.release();
                    releasedTasks.acquireUninterruptibly();
                });
                startedTasks.acquireUninterruptibly();
                probe.submitProbe();
                clockNanos.addAndGet(1_000_000_000);

                assertThat(probe.sampleDelaySeconds()).isEqualTo(expectedSeconds);
            }
        } finally {
            releasedTasks.release(2);
            pool.shutdown();
        }
    }
}
