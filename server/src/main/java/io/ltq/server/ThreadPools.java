package io.ltq.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Creates the node's pools for work that is too long for an event loop. */
final class ThreadPools {
    private ThreadPools() {}

    /** Creates a pool of one daemon thread per core. */
    static ExecutorService createCpuPool(String threadName) {
        return Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(), new DefaultThreadFactory(threadName, true));
    }
}
