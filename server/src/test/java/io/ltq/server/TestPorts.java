package io.ltq.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
                .filter(first -> IntStream.range(first, first + RANGE_SIZE).allMatch(TestPorts::isFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException inUse) {
            return false;
        }
    }
}
