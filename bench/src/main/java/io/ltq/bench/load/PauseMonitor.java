package io.ltq.bench.load;

import io.ltq.simulator.record.Stall;
import io.ltq.simulator.record.StallDetector;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Measures the pauses of this process by the lateness of a periodic task. The lag of arrivals cannot show them: a
 * pause delays only the few queries that are due in it, but every open stream. Thread-safe.
 */
final class PauseMonitor implements AutoCloseable {
    private static final long TICK_MICROS = 10_000;

    /** A thread that allocates nothing keeps running while the others wait for the collector or for page faults. */
    private static final int ALLOCATION_BYTES = 16_384;

    private final long epochOffsetMicros = System.currentTimeMillis() * 1_000 - System.nanoTime() / 1_000;
    private final StallDetector stalls = new StallDetector(TICK_MICROS, readEpochMicros());
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

    @SuppressWarnings("UnusedVariable") // The write keeps the compiler from removing the allocation.
    private byte[] allocation = new byte[0];

    PauseMonitor() {
        thread.scheduleWithFixedDelay(this::runTick, 0, TICK_MICROS, TimeUnit.MICROSECONDS);
    }

    synchronized List<Stall> listLongStalls() {
        runTick();
        return stalls.listLongStalls();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private synchronized void runTick() {
        allocation = new byte[ALLOCATION_BYTES];
        stalls.recordTick(readEpochMicros());
    }

    private long readEpochMicros() {
        return epochOffsetMicros + System.nanoTime() / 1_000;
    }
}
