package io.ltq.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the memory that responses hold for their clients: unsent bytes, the ended queries that they keep from being
 * evicted, and the buffers of their writers.
 *
 * <p>Each connection has a small allowance. Once the bytes beyond it exceed the limit of an event loop, the connection
 * with the most closes, and its client may resume. One connection alone never does. Each event loop has its own state,
 * so that a close frees the memory before the next write.
 */
public final class ResponseLimiter {
    private static final int ALLOWANCE_BYTES = 4 * ResponsePump.CHUNK_BYTES;

    private static final class LoopState {
        final Set<Connection> largeConnections = new LinkedHashSet<>();
        long excessBytes;
    }

    private final class Connection extends ChannelOutboundHandlerAdapter {
        private final Channel channel;
        private long heldBytes;
        private boolean isEvicted;

        Connection(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            int byteCount = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
            addHeldBytes(byteCount);
            context.write(message, promise.unvoid().addListener(written -> addHeldBytes(-byteCount)));
            enforceLimit();
        }

        private void enforceLimit() {
            if (heldBytes > ALLOWANCE_BYTES) {
                evictConnections();
            }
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
        channel.pipeline().addFirst(new Connection(channel));
    }

    /** Adds {@code byteCount} to a tracked connection, on its event loop, and returns the action that undoes that. */
    static Runnable chargeConnection(HttpConnection httpConnection, long byteCount) {
        Connection connection =
                ((ConnectionBase) httpConnection).channel().pipeline().get(Connection.class);
        connection.addHeldBytes(byteCount);
        connection.enforceLimit();
        return () -> connection.addHeldBytes(-byteCount);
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
            // This skips the handlers that would wait for the client, and fails the pending writes at once.
            largest.channel.pipeline().firstContext().close();
        }
    }
}
