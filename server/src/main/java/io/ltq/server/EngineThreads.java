package io.ltq.server;

import io.ltq.fetch.Transports;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

/**
 * The connections to pods, those to peers, and the queries each have their own event loops; see journal/thread-layout.md.
 * The parsing of large documents has its own threads, so that no loop waits for it.
 */
record EngineThreads(
        EventLoopGroup networkLoops,
        EventLoopGroup peerLoops,
        EventLoopGroup queryLoops,
        Executor parsers,
        Executor historyDecoders) {
    static EngineThreads start(ResourceStack resources) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return new EngineThreads(
                createEventLoops(resources, coreCount - coreCount / 4, "ltq-network"),
                createEventLoops(resources, coreCount - coreCount / 2, "ltq-peer"),
                createEventLoops(resources, coreCount - coreCount / 2, "ltq-query"),
                resources.addPool(ThreadPools.createCpuPool("ltq-parser")),
                resources.addPool(ThreadPools.createCpuPool("ltq-replay")));
    }

    static List<EventExecutor> listLoops(EventLoopGroup group) {
        return StreamSupport.stream(group.spliterator(), false).toList();
    }

    private static EventLoopGroup createEventLoops(ResourceStack resources, int loopCount, String threadName) {
        EventLoopGroup group = Transports.createEventLoopGroup(loopCount, threadName);
        resources.<AutoCloseable>addResource(
                () -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await());
        return group;
    }
}
