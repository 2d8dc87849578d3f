package io.ltq.server.http;

import com.google.common.base.Suppliers;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.server.http.ResponseBudget.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that responses hold for their clients: unsent bytes, the ended queries that they keep from being
 * evicted, the rows that they are sending, and the buffers of their writers.
 *
 * <p>Each event loop has its own {@link ResponseBudget}, so that a close frees the memory before the next write. Each
 * HTTP/2 stream of another node counts as a connection.
 */
public final class ResponseLimiter {
    private static final String STREAM_KEY = "ltq.stream";
    private static final long FLUSH_RETRY_MILLIS = 250;

    private final class ChannelTracker extends ChannelOutboundHandlerAdapter {
        private final Supplier<Connection> connection;
        private long sentBytes;
        private long unsentBytes;
        private boolean isFlushScheduled;

        ChannelTracker(Channel channel) {
            // The channel is created on the accepting thread, and first used on its event loop.
            connection =
                    Suppliers.memoize(() -> budgets.get().openConnection(() -> sentBytes, () -> closeChannel(channel)));
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            int byteCount = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
            ChannelFuture write = context.write(message, promise.unvoid());
            Runnable release = connection.get().chargeBytes(byteCount);
            unsentBytes += byteCount;
            write.addListener(written -> {
                unsentBytes -= byteCount;
                sentBytes += byteCount;
                release.run();
            });
            scheduleFlush(context.channel());
        }

        /**
         * Linux reports a socket as writable only once a third of its buffer, often over 1 MB, is free. It accepts bytes
         * earlier, so these attempts keep a slow reader from looking stalled.
         */
        private void scheduleFlush(Channel channel) {
            if (unsentBytes > 0
                    && !isFlushScheduled
                    && channel.isActive()
                    && channel instanceof AbstractNioChannel nio) {
                isFlushScheduled = true;
                channel.eventLoop()
                        .schedule(
                                () -> {
                                    isFlushScheduled = false;
                                    nio.unsafe().forceFlush();
                                    scheduleFlush(channel);
                                },
                                FLUSH_RETRY_MILLIS,
                                TimeUnit.MILLISECONDS);
            }
        }
    }

    @SuppressWarnings("ThreadLocalUsage") // The event loops end with the server that owns this limiter.
    private final ThreadLocal<ResponseBudget> budgets;

    private volatile @Nullable MemoryPool memoryPool;

    public ResponseLimiter(long maxBytesPerLoop, int loopCount, Runnable evictionListener) {
        budgets = ThreadLocal.withInitial(() -> {
            long guaranteedBytes = maxBytesPerLoop / 4 / loopCount;
            MemoryAccount unsent = MemoryAccount.ofWorkingMemory("unsent_responses", guaranteedBytes, maxBytesPerLoop);
            MemoryAccount rows = MemoryAccount.ofWorkingMemory("decoded_rows", guaranteedBytes, maxBytesPerLoop);
            MemoryPool pool = memoryPool;
            if (pool != null) {
                pool.addAccounts(List.of(unsent, rows));
            }
            return new ResponseBudget(unsent, rows, evictionListener, System::nanoTime);
        });
    }

    /** Must precede the first connection. */
    public void joinMemoryPool(MemoryPool pool) {
        memoryPool = pool;
    }

    /** Skips the handlers that would wait for the client, and fails the pending writes at once. */
    private static void closeChannel(Channel channel) {
        channel.pipeline().firstContext().close();
    }

    /** Tracks {@code channel}, which has no handler that writes yet, until it closes. */
    public void trackChannel(Channel channel) {
        channel.pipeline().addFirst(new ChannelTracker(channel));
    }

    /** Tracks the stream of {@code routing} instead of its channel, whose eviction would end other clients' calls. */
    public void trackStream(RoutingContext routing) {
        ChannelPipeline pipeline = ConnectionLimiter.getChannel(routing).pipeline();
        if (pipeline.get(ChannelTracker.class) != null) {
            pipeline.remove(ChannelTracker.class);
        }
        routing.put(
                        STREAM_KEY,
                        budgets.get().openConnection(routing.response()::bytesWritten, routing.response()::reset))
                .next();
    }

    /** Returns the connection of a tracked call that is still open, on its event loop. */
    static Connection getConnection(RoutingContext routing) {
        return Objects.requireNonNullElseGet(
                routing.get(STREAM_KEY),
                () -> ConnectionLimiter.getChannel(routing)
                        .pipeline()
                        .get(ChannelTracker.class)
                        .connection
                        .get());
    }

    /** Counts a {@code write} to a stream until it completes. A tracked channel counts its own writes. */
    static void chargeWrite(RoutingContext routing, int byteCount, Future<Void> write) {
        Connection stream = routing.get(STREAM_KEY);
        if (stream != null) {
            Runnable release = stream.chargeBytes(byteCount);
            write.onComplete(written -> release.run());
        }
    }
}
