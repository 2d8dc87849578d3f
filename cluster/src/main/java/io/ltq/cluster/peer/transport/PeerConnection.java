package io.ltq.cluster.peer.transport;

import static io.ltq.cluster.ClusterTimes.HANDSHAKE_TIMEOUT;
import static io.ltq.cluster.ClusterTimes.SIGNAL_LIFETIME;
import static io.ltq.cluster.ClusterTimes.SILENCE_TIMEOUT;
import static io.ltq.cluster.ClusterTimes.TICK_INTERVAL;

import io.ltq.cluster.Member;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchTimes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One end of a connection between two nodes: handshake, framing and heartbeats. Any error closes it, and so does a
 * silent peer. The public methods that Netty does not call are thread-safe; the rest runs on the channel's event loop.
 */
public final class PeerConnection extends ByteToMessageDecoder {

    private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
    private static final int MAX_HELLO_BYTES = 4096;

    // Timeouts count ticks, not time, so that a pause of this process does not make its peers look silent.
    private static final int HEARTBEAT_TICKS = 2;

    private final Channel channel;
    private final TransportContext context;
    private final OutboundQueue outbound;
    private final BiFunction<Member, PeerConnection, PeerHandler> handlerFactory;
    private final PathDelayEstimator pathDelay = new PathDelayEstimator();
    private @Nullable PeerHandler handler;
    private int tickCount;
    private volatile int silentTickCount;
    private volatile byte @Nullable [] loadReport;

    PeerConnection(
            Channel channel, TransportContext context, BiFunction<Member, PeerConnection, PeerHandler> handlerFactory) {
        this.channel = channel;
        this.context = context;
        this.outbound = new OutboundQueue(channel, context, this::onBatchSent);
        this.handlerFactory = handlerFactory;
    }

    /** Queues {@code message} behind the earlier ones. Its {@code priority} bounds its wait for a batch. */
    public void sendMessage(OutboundMessage message, FetchPriority priority) {
        outbound.addMessage(message, priority);
    }

    public ByteBufAllocator getAllocator() {
        return channel.alloc();
    }

    public EventExecutor getEventLoop() {
        return channel.eventLoop();
    }

    /** Returns the duration of the peer's stall or of a slow round trip, or 0 if there is neither. */
    public long getFaultDelayNanos() {
        // A round trip within the transit time is ordinary queueing on a loaded node.
        long roundTripNanos = pathDelay.getRoundTripNanos();
        return Math.max(getStallNanos(), roundTripNanos < FetchTimes.TRANSIT_NANOS ? 0 : roundTripNanos);
    }

    /** Returns for how long a message that the peer created at {@code peerNanos} has waited. Call it on the event loop. */
    public long getAgeNanos(long peerNanos) {
        return pathDelay.getAgeNanos(peerNanos, context.time().getNanos());
    }

    /** Returns for how long the peer has been silent if it has missed a heartbeat, else 0. */
    private long getStallNanos() {
        long silenceNanos = silentTickCount * TICK_INTERVAL.toNanos();
        return silenceNanos < SIGNAL_LIFETIME.toNanos() ? 0 : silenceNanos;
    }

    Optional<PeerLoad> getPeerLoad() {
        return Optional.ofNullable(getStallNanos() == 0 ? loadReport : null)
                .map(report -> new PeerLoad(report, pathDelay.getDelayNanos()));
    }

    void close() {
        channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext handlerContext) {
        sendMessage(this::writeHello, FetchPriority.URGENT);
        scheduleTick();
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) throws Exception {
        try {
            super.channelInactive(handlerContext);
        } finally {
            outbound.close();
            if (handler != null) {
                handler.onClose();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
        if (channel.isWritable()) {
            outbound.requestFlush();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
        LOG.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
                .log("Closing the peer connection with {}: {}", channel.remoteAddress(), cause.toString());
        close();
    }

    @Override
    protected void decode(ChannelHandlerContext handlerContext, ByteBuf input, List<Object> decoded) {
        silentTickCount = 0;
        while (channel.isActive() && input.readableBytes() >= Integer.BYTES) {
            int length = input.getInt(input.readerIndex());
            if (length < 1 || (handler == null && length > MAX_HELLO_BYTES)) {
                throw new CorruptedFrameException("invalid frame length " + length
                        + "; is the other side an ltq node with the same TLS setting?");
            }
            if (input.readableBytes() - Integer.BYTES < length) {
                break;
            }
            int endIndex = input.skipBytes(Integer.BYTES).readerIndex() + length;
            readFrame(input.readByte(), length - 1, input);
            input.readerIndex(endIndex);
        }
        if (handler != null) {
            handler.onBatchEnd();
        }
    }

    private void readFrame(byte type, int payloadLength, ByteBuf input) {
        if (handler == null) {
            int version = type == Frames.HELLO ? input.readInt() : -1;
            if (version != Frames.PROTOCOL_VERSION) {
                throw new CorruptedFrameException(
                        "expected peer protocol version " + Frames.PROTOCOL_VERSION + ", got " + version);
            }
            handler = handlerFactory.apply(Frames.readJson(input, Member.class), this);
        } else if (type == Frames.HEARTBEAT) {
            loadReport = ByteBufUtil.getBytes(input, input.readerIndex(), payloadLength);
        } else if (type == Frames.TIMESTAMP) {
            pathDelay.recordBatch(input.readLong(), context.time().getNanos());
        } else if (type == Frames.CLOCK_DIFFERENCE) {
            pathDelay.recordPeerDifference(input.readLong());
        } else {
            handler.onFrame(type, input);
        }
    }

    private void onBatchSent(ByteBuf batch) {
        if (handler != null) {
            handler.onBatchSent(batch);
        }
    }

    private void writeHello(ByteBuf output) {
        int startIndex = Frames.beginFrame(output, Frames.HELLO);
        output.writeInt(Frames.PROTOCOL_VERSION);
        Frames.writeJson(output, context.membership().getSelf());
        Frames.endFrame(output, startIndex);
    }

    /** Both frames are one message, so that they share a packet. */
    private void sendHeartbeat() {
        boolean hasDifference = pathDelay.hasSample();
        long differenceNanos = pathDelay.getLastDifferenceNanos() + getStallNanos();
        sendMessage(
                output -> {
                    writeHeartbeat(output);
                    if (hasDifference) {
                        Frames.writeFrame(output, Frames.CLOCK_DIFFERENCE, differenceNanos);
                    }
                },
                FetchPriority.BACKGROUND);
    }

    private void writeHeartbeat(ByteBuf output) {
        int startIndex = Frames.beginFrame(output, Frames.HEARTBEAT);
        output.writeBytes(context.loadSupplier().get());
        Frames.endFrame(output, startIndex);
    }

    /** The ticks of all connections fall on multiples of their period, so that they share a wake-up. */
    private void scheduleTick() {
        long intervalNanos = TICK_INTERVAL.toNanos();
        long delayNanos = intervalNanos - Math.floorMod(context.time().getNanos(), intervalNanos);
        channel.eventLoop().schedule(this::runTick, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void runTick() {
        if (!channel.isOpen()) {
            return;
        }
        scheduleTick();
        int silentTicks = silentTickCount + 1;
        silentTickCount = silentTicks;
        if (silentTicks > (handler == null ? HANDSHAKE_TIMEOUT : SILENCE_TIMEOUT).dividedBy(TICK_INTERVAL)) {
            LOG.warn(
                    "Closing the peer connection with {}: silent for {} ms",
                    channel.remoteAddress(),
                    silentTicks * TICK_INTERVAL.toMillis());
            close();
        } else if (handler != null) {
            if (tickCount++ % HEARTBEAT_TICKS == 0) {
                sendHeartbeat();
            }
            handler.onTick();
        }
    }
}
