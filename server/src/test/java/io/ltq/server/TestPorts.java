package io.ltq.server;

import io.ltq.cluster.LoopbackPorts;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Finds the ten consecutive ports of a node, below the ephemeral range so that no client socket takes one first. */
final class TestPorts {
    private static final int RANGE_SIZE = 10;
    private static final int RANGE_COUNT = 80;
    private static final AtomicInteger NEXT_RANGE =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(RANGE_COUNT));

    private TestPorts() {}

    static int reserveRange() {
        return IntStream.generate(() -> 17_200 + RANGE_SIZE * (NEXT_RANGE.getAndIncrement() % RANGE_COUNT))
                .limit(RANGE_COUNT)
                .filter(first -> LoopbackPorts.isRangeFree(first, RANGE_SIZE))
                .findFirst()
                .orElseThrow();
    }
}
