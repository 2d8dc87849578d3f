package io.ltq.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.RoutingContext;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Bounds the descriptors and the request bytes that the clients of one port hold. A connection counts from its
 * acceptance, before any TLS handshake, and its bytes from before they are decoded until its response ends.
 *
 * <p>Invariant: a limit closes existing connections and never refuses a new one, so holding resources denies no
 * service. Beyond {@link Limits#maxConnectionCount}, the oldest of the larger group closes: the connections that wait
 * for their client, or those that are being served. Beyond {@link Limits#maxRequestBytes}, the one with the most
 * byte-seconds closes. Each HTTP/2 stream of another node counts as a connection. Thread-safe.
 */
public final class ConnectionLimiter {
    /** The limits of one port; {@code maxResponseBytes} is that of {@link ResponseLimiter}, for one event loop. */
    public record Limits(int maxConnectionCount, long maxRequestBytes, long maxResponseBytes) {
        /** Pods may take seven eighths of the descriptors, and peers and the log need some of the rest. */
        private static final int DESCRIPTORS_PER_CONNECTION = 12;

        private static final int HEAP_BYTES_PER_CONNECTION = 256 << 10;
        private static final int HEAP_BYTES_PER_REQUEST_BYTE = 32;
        private static final int HEAP_BYTES_PER_RESPONSE_BYTE = 8;

        /** Derives the limits from the process's heap size and descriptor limit. */
        public static Limits ofProcess() {
            long heapBytes = Runtime.getRuntime().maxMemory();
            long descriptorCount =
                    ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                            ? unix.getMaxFileDescriptorCount()
                            : Integer.MAX_VALUE;
            return new Limits(
                    (int) Math.min(descriptorCount / DESCRIPTORS_PER_CONNECTION, heapBytes / HEAP_BYTES_PER_CONNECTION),
                    heapBytes / HEAP_BYTES_PER_REQUEST_BYTE,
                    heapBytes / HEAP_BYTES_PER_RESPONSE_BYTE);
        }
    }

    /** The HTTP decoder's line buffer grows up to this size and never shrinks. */
    private static final int MAX_DECODER_BYTES = 64 << 10;

    private static final class Connection {
        private final Executor eventLoop;
        private final Runnable closeAction;
        private long decoderBytes;
        private long requestBytes;
        private long requestStartNanos = System.nanoTime();

        private Connection(Executor eventLoop, Runnable closeAction) {
            this.eventLoop = eventLoop;
            this.closeAction = closeAction;
        }

        private long getChargedBytes() {
            return Math.max(decoderBytes, requestBytes);
        }
    }

    private final class ChannelTracker extends ChannelInboundHandlerAdapter {
        private final Connection connection;

        private ChannelTracker(Channel channel) {
            // Closing from the first handler skips those that would wait for the client.
            connection = new Connection(task -> channel.eventLoop().execute(task), () -> {
                ChannelHandlerContext context = channel.pipeline().context(this);
                if (context != null) {
                    context.close();
                }
            });
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            addConnection(connection);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            removeConnection(connection);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            if (chargeBytes(connection, bytes.readableBytes())) {
                context.fireChannelRead(bytes);
            } else {
                bytes.release();
            }
        }
    }

    private final Limits limits;
    private final Runnable evictionListener;
    private final Set<Connection> waiting = new LinkedHashSet<>();
    private final Set<Connection> served = new LinkedHashSet<>();
    private long chargedBytes;

    public ConnectionLimiter(Limits limits, Runnable evictionListener) {
        this.limits = limits;
        this.evictionListener = evictionListener;
    }

    /** Tracks {@code channel}, which has no handler yet, until it closes. */
    public void trackChannel(Channel channel) {
        // An evicted connection keeps its body until the event loop has read from all ready ones, so that must be
        // little.
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(1);
        channel.pipeline().addFirst(new ChannelTracker(channel));
    }

    /** Counts the connection of {@code routing} as served from the end of its request to the end of its response. */
    public void trackCall(RoutingContext routing) {
        ChannelTracker tracker = getChannel(routing).pipeline().get(ChannelTracker.class);
        if (tracker != null) {
            Connection connection = tracker.connection;
            routing.request().end().onSuccess(unused -> {
                if (!routing.response().ended()) {
                    startServing(connection);
                }
            });
            routing.addEndHandler(unused -> finishCall(connection));
        }
        routing.next();
    }

    /** Tracks the stream of {@code routing} instead of its channel, whose eviction would end other clients' calls. */
    public void trackStream(RoutingContext routing) {
        Channel channel = getChannel(routing);
        if (channel.pipeline().get(ChannelTracker.class) != null) {
            channel.pipeline().remove(ChannelTracker.class);
        }
        Connection stream = new Connection(channel.eventLoop(), routing.response()::reset);
        addConnection(stream);
        startServing(stream);
        String bodyLength = routing.request().getHeader(HttpHeaders.CONTENT_LENGTH);
        chargeBytes(stream, routing.request().uri().length() + (bodyLength == null ? 0 : Integer.parseInt(bodyLength)));
        routing.addEndHandler(unused -> removeConnection(stream));
        routing.next();
    }

    static Channel getChannel(RoutingContext routing) {
        return ((ConnectionBase) routing.request().connection()).channel();
    }

    private synchronized void addConnection(Connection connection) {
        if (waiting.size() + served.size() >= limits.maxConnectionCount()) {
            evictConnection((waiting.size() >= served.size() ? waiting : served)
                    .iterator()
                    .next());
        }
        waiting.add(connection);
    }

    /** Returns false if {@code connection} was evicted. */
    private synchronized boolean chargeBytes(Connection connection, int byteCount) {
        if (!isOpen(connection)) {
            return false;
        }
        long nowNanos = System.nanoTime();
        if (connection.requestBytes == 0) {
            connection.requestStartNanos = nowNanos;
        }
        setRequestBytes(connection, connection.requestBytes + byteCount);
        while (chargedBytes > limits.maxRequestBytes()) {
            evictConnection(Stream.concat(waiting.stream(), served.stream())
                    .max(Comparator.comparingDouble(
                            other -> (double) other.getChargedBytes() * (1 + nowNanos - other.requestStartNanos)))
                    .orElseThrow());
        }
        return isOpen(connection);
    }

    private synchronized void startServing(Connection connection) {
        if (waiting.remove(connection)) {
            served.add(connection);
        }
    }

    private synchronized void finishCall(Connection connection) {
        if (removeConnection(connection)) {
            connection.decoderBytes = Math.min(connection.getChargedBytes(), MAX_DECODER_BYTES);
            connection.requestBytes = 0;
            chargedBytes += connection.decoderBytes;
            waiting.add(connection);
        }
    }

    private synchronized boolean removeConnection(Connection connection) {
        boolean wasOpen = waiting.remove(connection) || served.remove(connection);
        chargedBytes -= wasOpen ? connection.getChargedBytes() : 0;
        return wasOpen;
    }

    private void evictConnection(Connection connection) {
        removeConnection(connection);
        evictionListener.run();
        // The task runs outside the lock.
        connection.eventLoop.execute(connection.closeAction);
    }

    private boolean isOpen(Connection connection) {
        return waiting.contains(connection) || served.contains(connection);
    }

    private void setRequestBytes(Connection connection, long requestBytes) {
        chargedBytes -= connection.getChargedBytes();
        connection.requestBytes = requestBytes;
        chargedBytes += connection.getChargedBytes();
    }
}
