package io.ltq.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the response bytes that wait for clients to read them. A response pauses once its socket is full, but only
 * between events, and one row or preview may have megabytes, which every reader of the query gets a copy of.
 *
 * <p>Each connection has a small allowance. Once the bytes beyond it exceed the limit of an event loop, the connection
 * that has been beyond it for longest closes, and its client may resume. One connection alone never does. Each event
 * loop has its own state, so that a close frees the memory before the next write.
 */
public final class ResponseLimiter {
    private static final int ALLOWANCE_BYTES = 4 * ResponsePump.CHUNK_BYTES;

    private static final class LoopState {
        final Set<Connection> laggingConnections = new LinkedHashSet<>();
        long excessBytes;
    }

    private final class Connection extends ChannelOutboundHandlerAdapter {
        private final Channel channel;
        private long unsentBytes;

        Connection(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            int byteCount = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
            addUnsentBytes(byteCount);
            context.write(message, promise.unvoid().addListener(written -> addUnsentBytes(-byteCount)));
            if (unsentBytes > ALLOWANCE_BYTES) {
                evictConnections();
            }
        }

        private void addUnsentBytes(int byteCount) {
            long earlierExcess = getExcessBytes();
            unsentBytes += byteCount;
            if (getExcessBytes() != earlierExcess) {
                LoopState state = states.get();
                state.excessBytes += getExcessBytes() - earlierExcess;
                if (earlierExcess == 0) {
                    state.laggingConnections.add(this);
                } else if (getExcessBytes() == 0) {
                    state.laggingConnections.remove(this);
                }
            }
        }

        private long getExcessBytes() {
            return Math.max(0, unsentBytes - ALLOWANCE_BYTES);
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

    private void evictConnections() {
        LoopState state = states.get();
        while (state.excessBytes > maxBytesPerLoop && state.laggingConnections.size() > 1) {
            Connection oldest = state.laggingConnections.iterator().next();
            state.laggingConnections.remove(oldest);
            evictionListener.run();
            // This skips the handlers that would wait for the client, and fails the pending writes at once.
            oldest.channel.pipeline().firstContext().close();
        }
    }
}
