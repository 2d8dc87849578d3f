package io.ltq.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Bounds the memory that responses hold for their clients: unsent bytes, the ended queries that they keep from being
 * evicted, and the buffers of their writers.
 *
 * <p>Each connection has a small allowance. Once the bytes beyond it exceed the limit of an event loop, the connection
 * with the most closes, and its client may resume. One connection alone never does. Each event loop has its own state,
 * so that a close frees the memory before the next write. Each HTTP/2 stream of another node counts as a connection.
 */
public final class ResponseLimiter {
    private static final int ALLOWANCE_BYTES = 4 * ResponsePump.CHUNK_BYTES;
    private static final String STREAM_KEY = "ltq.stream";

    private static final class LoopState {
        final Set<Connection> largeConnections = new LinkedHashSet<>();
        long excessBytes;
    }

    private final class ChannelTracker extends ChannelOutboundHandlerAdapter {
        private final Connection connection;

        ChannelTracker(Channel channel) {
            // This skips the handlers that would wait for the client, and fails the pending writes at once.
            connection = new Connection(() -> channel.pipeline().firstContext().close());
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            int byteCount = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
            ChannelFuture write = context.write(message, promise.unvoid());
            Runnable release = connection.chargeBytes(byteCount);
            write.addListener(written -> release.run());
        }
    }

    private final class Connection {
        private final Runnable closeAction;
        private long heldBytes;
        private boolean isEvicted;

        Connection(Runnable closeAction) {
            this.closeAction = closeAction;
        }

        /** Returns the action that releases the bytes. */
        private Runnable chargeBytes(long byteCount) {
            addHeldBytes(byteCount);
            if (heldBytes > ALLOWANCE_BYTES) {
                evictConnections();
            }
            return () -> addHeldBytes(-byteCount);
        }

        private void addHeldBytes(long byteCount) {
            long earlierExcess = getExcessBytes();
            heldBytes += byteCount;
            if (getExcessBytes() != earlierExcess) {
                LoopState state = states.get();
                state.excessBytes += getExcessBytes() - earlierExcess;
                if (earlierExcess == 0) {
                    state.largeConnections.add(this);
                } else if (getExcessBytes() == 0) {
                    state.largeConnections.remove(this);
                }
            }
        }

        private long getExcessBytes() {
            return isEvicted ? 0 : Math.max(0, heldBytes - ALLOWANCE_BYTES);
        }
    }

    private final long maxBytesPerLoop;
    private final Runnable evictionListener;

    @SuppressWarnings("ThreadLocalUsage") // The event loops end with the server that owns this limiter.
    private final ThreadLocal<LoopState> states = ThreadLocal.withInitial(LoopState::new);

    public ResponseLimiter(long maxBytesPerLoop, Runnable evictionListener) {
        this.maxBytesPerLoop = maxBytesPerLoop;
        this.evictionListener = evictionListener;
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
        routing.put(STREAM_KEY, new Connection(routing.response()::reset)).next();
    }

    /** Adds {@code byteCount} to a tracked call, on its event loop, and returns the action that undoes that. */
    static Runnable chargeCall(RoutingContext routing, long byteCount) {
        return Objects.<Connection>requireNonNullElseGet(
                        routing.get(STREAM_KEY),
                        () -> ConnectionLimiter.getChannel(routing).pipeline().get(ChannelTracker.class).connection)
                .chargeBytes(byteCount);
    }

    /** Counts a {@code write} to a stream until it completes. A tracked channel counts its own writes. */
    static void chargeWrite(RoutingContext routing, int byteCount, Future<Void> write) {
        Connection stream = routing.get(STREAM_KEY);
        if (stream != null) {
            Runnable release = stream.chargeBytes(byteCount);
            write.onComplete(written -> release.run());
        }
    }

    private void evictConnections() {
        LoopState state = states.get();
        while (state.excessBytes > maxBytesPerLoop && state.largeConnections.size() > 1) {
            Connection largest =
                    Collections.max(state.largeConnections, Comparator.comparingLong(Connection::getExcessBytes));
            state.largeConnections.remove(largest);
            state.excessBytes -= largest.getExcessBytes();
            largest.isEvicted = true;
            evictionListener.run();
            largest.closeAction.run();
        }
    }
}
