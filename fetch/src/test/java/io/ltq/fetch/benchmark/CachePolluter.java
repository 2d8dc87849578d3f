package io.ltq.fetch.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;

/**
 * Has the side effects of the queries that share the fetcher's event loops: it evicts processor caches and TLB entries,
 * and allocates enough to cause garbage collections. Its own cost is counted so that it can be subtracted. Thread-safe.
 */
final class CachePolluter {
    private static final int REGION_BYTES = 512 << 20;
    private static final int READ_BYTES = 8 << 20;
    private static final int ALLOCATED_BYTES = 768 << 10;
    private static final int ARRAY_BYTES = 64 << 10;
    private static final int CACHE_LINE_BYTES = 64;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final ByteBuffer region = ByteBuffer.allocateDirect(REGION_BYTES);
    private final AtomicReference<byte[]> lastArray = new AtomicReference<>();
    private final LongAdder cpuNanos = new LongAdder();
    private final LongAdder allocatedBytes = new LongAdder();

    void polluteCaches() {
        long startNanos = threads.getCurrentThreadCpuTime();
        int start = ThreadLocalRandom.current().nextInt(REGION_BYTES - READ_BYTES);
        int zero = 0;
        for (int offset = 0; offset < READ_BYTES; offset += CACHE_LINE_BYTES) {
            zero += region.get(start + offset);
        }
        for (int count = 0; count < ALLOCATED_BYTES / ARRAY_BYTES; count++) {
            lastArray.set(new byte[ARRAY_BYTES + zero]);
        }
        allocatedBytes.add(ALLOCATED_BYTES);
        cpuNanos.add(threads.getCurrentThreadCpuTime() - startNanos);
    }

    long getCpuNanos() {
        return cpuNanos.sum();
    }

    long getAllocatedBytes() {
        return allocatedBytes.sum();
    }
}
