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
    private static final long HANDSHAKE_TICKS = HANDSHAKE_TIMEOUT.dividedBy(TICK_INTERVAL);
    private static final long SILENCE_TICKS = SILENCE_TIMEOUT.dividedBy(TICK_INTERVAL);

    private final Channel channel;
    private final TransportContext context;
    private final OutboundQueue outbound;
    private final BiFunction<Member, PeerConnection, PeerHandler> handlerFactory;
    private final PathDelayEstimator pathDelay = new PathDelayEstimator();
    private @Nullable PeerHandler handler;
    private final HeartbeatTimer heartbeats;
    private volatile byte @Nullable [] loadReport;

    PeerConnection(
            Channel channel, TransportContext context, BiFunction<Member, PeerConnection, PeerHandler> handlerFactory) {
        this.channel = channel;
        this.context = context;
        this.outbound = new OutboundQueue(channel, context, this::onBatchSent);
        this.handlerFactory = handlerFactory;
        this.heartbeats = new HeartbeatTimer(channel.id().hashCode());
    }

    /** Queues {@code message} behind the earlier ones. Its {@code priority} bounds its wait for a batch. */
    public void sendMessage(OutboundMessage message, FetchPriority priority) {
        heartbeats.recordUse();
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
        long silenceNanos = heartbeats.getSilentTickCount() * TICK_INTERVAL.toNanos();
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
        heartbeats.recordInput();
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
            readFrame(input.readByte(), input);
            input.readerIndex(endIndex);
        }
        if (handler != null) {
            handler.onBatchEnd();
        }
    }

    private void readFrame(byte type, ByteBuf input) {
        if (handler == null) {
            int minVersion = type == Frames.HELLO ? input.readInt() : -1;
            int maxVersion = type == Frames.HELLO ? input.readInt() : -1;
            if (minVersion > Frames.VERSIONS.maxVersion() || maxVersion < Frames.VERSIONS.minVersion()) {
                throw new CorruptedFrameException("expected peer protocol " + Frames.VERSIONS + ", got versions "
                        + minVersion + " to " + maxVersion);
            }
            handler = handlerFactory.apply(Frames.readJson(input, Member.class), this);
        } else if (type == Frames.HEARTBEAT) {
            heartbeats.recordHeartbeat(input.readInt());
            loadReport = Frames.readBytes(input);
        } else if (type == Frames.TIMESTAMP) {
            pathDelay.recordBatch(input.readLong(), context.time().getNanos());
        } else if (type == Frames.CLOCK_DIFFERENCE) {
            pathDelay.recordPeerDifference(input.readLong());
        } else {
            heartbeats.recordUse();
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
        output.writeInt(Frames.VERSIONS.minVersion()).writeInt(Frames.VERSIONS.maxVersion());
        Frames.writeJson(output, context.membership().getSelf());
        Frames.endFrame(output, startIndex);
    }

    /** Both frames are one message, so that they share a packet. */
    private void sendHeartbeat(int intervalTicks) {
        boolean hasDifference = pathDelay.hasSample();
        long differenceNanos = pathDelay.getLastDifferenceNanos() + getStallNanos();
        outbound.addHeartbeat(output -> {
            writeHeartbeat(output, intervalTicks);
            if (hasDifference) {
                Frames.writeFrame(output, Frames.CLOCK_DIFFERENCE, differenceNanos);
            }
        });
    }

    private void writeHeartbeat(ByteBuf output, int intervalTicks) {
        int startIndex = Frames.beginFrame(output, Frames.HEARTBEAT);
        Frames.writeBytes(output.writeInt(intervalTicks), context.loadSupplier().get());
        Frames.endFrame(output, startIndex);
    }

    private void scheduleTick() {
        channel.eventLoop().schedule(this::runTick, context.getTickDelayNanos(), TimeUnit.NANOSECONDS);
    }

    private void runTick() {
        if (!channel.isOpen()) {
            return;
        }
        scheduleTick();
        int intervalTicks = heartbeats.advanceTick(context.countPeers());
        int silentTicks = heartbeats.getSilentTickCount();
        if (silentTicks > (handler == null ? HANDSHAKE_TICKS : SILENCE_TICKS)) {
            LOG.warn(
                    "Closing the peer connection with {}: silent for {} ms",
                    channel.remoteAddress(),
                    silentTicks * TICK_INTERVAL.toMillis());
            close();
        } else if (handler != null) {
            if (intervalTicks != HeartbeatTimer.NOT_DUE) {
                sendHeartbeat(intervalTicks);
            }
            handler.onTick();
        }
    }
}
