package io.ltq.simulator.http;

import io.ltq.simulator.content.AsciiBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One client connection, as the last handler of its pipeline. Output accumulates in one buffer, which the event loop
 * sends once per tick. An HTTP/1.1 connection has a single stream. Confined to the origin's event loop.
 */
abstract class PodConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PodConnection.class);

    protected final Channel channel;
    protected final PodRequest request = new PodRequest();

    /** Collects the header fields of a response, since each write to {@link #getOutput} checks bounds and liveness. */
    protected final AsciiBuffer headerBlock;

    private final PodEventLoop loop;
    private final int originIndex;
    private final @Nullable Throttle throttle;
    private @Nullable ByteBuf output;
    private int lastOutputBytes;

    PodConnection(Channel channel, PodEventLoop loop, int originIndex) {
        this.channel = channel;
        this.loop = loop;
        this.headerBlock = loop.headerBlock;
        this.originIndex = originIndex;
        throttle = channel.attr(Throttle.KEY).get();
    }

    abstract boolean isHttp2();

    /** Returns whether the client still waits for the response on {@code streamId}. */
    abstract boolean isStreamOpen(int streamId);

    abstract void beginHeaders(int streamId, AsciiBuffer status);

    abstract void writeHeader(ResponseHeader header, AsciiBuffer value);

    abstract void endHeaders(int streamId, boolean endsStream);

    /**
     * Writes as much of the range as flow control allows and returns that byte count. The stream ends if
     * {@code isLast} is set and the whole range was written.
     */
    abstract int writeBody(int streamId, byte[] body, int offset, int length, boolean isLast);

    abstract void resetStream(int streamId);

    /** Closes the connection in an orderly way, unless it has an open stream. */
    abstract void closeIfIdle();

    final int getOriginIndex() {
        return originIndex;
    }

    final boolean isWritable() {
        return channel.isWritable();
    }

    /** Passes the contents of {@link #request} to the event loop. */
    protected final void dispatchRequest(int streamId, long arrivalMicros) {
        loop.acceptRequest(this, streamId, request, arrivalMicros);
        if (throttle != null) {
            throttle.spendServiceTime();
        }
    }

    protected final ByteBuf getOutput() {
        if (output == null) {
            output = channel.alloc().ioBuffer(lastOutputBytes + lastOutputBytes / 2 + 2048);
            loop.scheduleFlush(this);
        }
        return output;
    }

    void flushOutput() {
        ByteBuf buffer = output;
        if (buffer != null) {
            output = null;
            lastOutputBytes = buffer.readableBytes();
            channel.writeAndFlush(buffer);
        }
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            closeIfIdle();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwable rootCause = cause instanceof DecoderException ? cause.getCause() : cause;
        LOGGER.atLevel(rootCause instanceof IOException ? Level.DEBUG : Level.WARN)
                .setCause(cause)
                .log("Closing the connection from {}", channel.remoteAddress());
        channel.close();
    }
}
