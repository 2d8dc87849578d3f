package io.ltq.server;

import io.ltq.fetch.LoopScheduler;
import io.ltq.fetch.Transports;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.StreamSupport;

/**
 * The connections to pods, those to peers, and the queries each have their own event loops; see journal/thread-layout.md.
 * The first two kinds share their threads while they are busy.
 * The parsing of large documents has its own threads, so that no loop waits for it.
 */
public record EngineThreads(
        EventLoopGroup networkLoops,
        EventLoopGroup peerLoops,
        EventLoopGroup queryLoops,
        Executor parsers,
        Executor historyDecoders) {
    private static final String QUERY_THREAD_NAME = "ltq-query";

    /** The network and peer loops run on each other's threads, which therefore have one name. */
    private static final String IO_THREAD_NAME = "ltq-io";

    static EngineThreads start(ResourceStack resources) {
        LoopScheduler scheduler = new LoopScheduler();
        return create(
                Runtime.getRuntime().availableProcessors(),
                (loopCount, threadName) -> createEventLoops(resources, loopCount, threadName, scheduler),
                threadName -> resources.addPool(ThreadPools.createCpuPool(threadName)));
    }

    /** Lays out the threads for {@code coreCount} cores. The factories take a thread name, {@code loopFactory} also a count. */
    public static EngineThreads create(
            int coreCount,
            BiFunction<Integer, String, EventLoopGroup> loopFactory,
            Function<String, Executor> poolFactory) {
        return new EngineThreads(
                loopFactory.apply(coreCount - coreCount / 4, "ltq-network"),
                loopFactory.apply(coreCount - coreCount / 2, "ltq-peer"),
                loopFactory.apply(coreCount - coreCount / 2, QUERY_THREAD_NAME),
                poolFactory.apply("ltq-parser"),
                poolFactory.apply("ltq-replay"));
    }

    static List<EventExecutor> listLoops(EventLoopGroup group) {
        return StreamSupport.stream(group.spliterator(), false).toList();
    }

    private static EventLoopGroup createEventLoops(
            ResourceStack resources, int loopCount, String threadName, LoopScheduler scheduler) {
        // A query loop has no sockets, so it parks instead of polling, which saves a system call per slice.
        EventLoopGroup group = threadName.equals(QUERY_THREAD_NAME)
                ? new MultiThreadIoEventLoopGroup(
                        loopCount, new DefaultThreadFactory(threadName, true), LocalIoHandler.newFactory())
                : Transports.createEventLoopGroup(loopCount, IO_THREAD_NAME, () -> scheduler);
        resources.<AutoCloseable>addResource(
                () -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await());
        return group;
    }
}
