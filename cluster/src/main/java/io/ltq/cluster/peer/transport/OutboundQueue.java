package io.ltq.cluster.peer.transport;

import io.ltq.cluster.peer.PeerCounter;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.PacedEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a connection's messages and writes them in batches. Confined to the channel's event loop, except for {@link #addMessage}.
 *
 * <p>A message on a quiet connection is written at once. Each write starts a timer for the next {@link FlushInterval}, for
 * which later messages wait, so a busy connection is flushed once per interval and no sender wakes its event loop.
 * Background messages, which are most, wait for up to {@link #BACKGROUND_INTERVAL_COUNT} intervals for another's packet.
 *
 * <p>Invariant: encoding stops at {@link #MAX_BUFFER_COUNT} unwritten buffers, so a slow peer occupies a bounded amount
 * of buffer memory. Further messages wait as objects, which only refer to bodies that exist anyway.
 */
final class OutboundQueue {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int MAX_BUFFER_COUNT = 8;
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int BACKGROUND_INTERVAL_COUNT = 4;

    /** A buffer with less room than this is complete, so that an ordinary document does not make it grow. */
    private static final int MIN_FREE_BYTES = 4 * 1024;

    private static final int TIMESTAMP_FRAME_BYTES = Frames.HEADER_BYTES + Long.BYTES;

    private final Channel channel;
    private final TransportContext context;
    private final Consumer<ByteBuf> batchListener;

    private final List<ByteBuf> buffers = new ArrayList<>();
    private final Queue<OutboundMessage> backlog = new ArrayDeque<>();
    private ByteBuf lastBuffer = Unpooled.EMPTY_BUFFER;
    /** Starts each batch unless it is still being written, so that the few kilobytes that a batch uses stay in the processor's cache. */
    private @Nullable ByteBuf reusedBuffer;

    private boolean hasImmediateFlush;
    private boolean hasTimedFlush;
    private boolean hasForegroundMessage;
    private boolean hasOnlyHeartbeats;
    private int unflushedIntervalCount;
    private boolean closed;

    OutboundQueue(Channel channel, TransportContext context, Consumer<ByteBuf> batchListener) {
        this.channel = channel;
        this.context = context;
        this.batchListener = batchListener;
    }

    /** Thread-safe. The messages of one thread keep their order. */
    void addMessage(OutboundMessage message, FetchPriority priority) {
        if (!channel.eventLoop().inEventLoop()) {
            PacedEventLoop.postTask(
                    channel.eventLoop(), () -> addMessage(message, priority), priority == FetchPriority.URGENT);
            return;
        }
        hasOnlyHeartbeats = false;
        queueMessage(message, priority);
    }

    /** A batch of heartbeats alone starts no timer, whose wake-ups would be most of an idle connection's cost. */
    void addHeartbeat(OutboundMessage message) {
        queueMessage(message, FetchPriority.BACKGROUND);
    }

    private void queueMessage(OutboundMessage message, FetchPriority priority) {
        if (closed) {
            message.onDiscarded();
            return;
        }
        if (backlog.isEmpty() && tryReserveBuffer()) {
            encodeMessage(message);
        } else {
            backlog.add(message);
        }
        hasForegroundMessage |= !priority.isBackground();
        if (priority == FetchPriority.URGENT || !hasTimedFlush || !backlog.isEmpty()) {
            requestFlush();
        }
    }

    void requestFlush() {
        if (!hasImmediateFlush) {
            hasImmediateFlush = true;
            channel.eventLoop().execute(() -> flushMessages(false));
        }
    }

    /** Drops what has not been written, and all later messages. */
    void close() {
        closed = true;
        takeBuffers().forEach(ByteBuf::release);
        releaseReusedBuffer();
        backlog.forEach(OutboundMessage::onDiscarded);
        backlog.clear();
    }

    private boolean tryReserveBuffer() {
        if (lastBuffer.writableBytes() >= MIN_FREE_BYTES) {
            return true;
        }
        if (buffers.size() == MAX_BUFFER_COUNT) {
            return false;
        }
        try {
            lastBuffer = obtainBuffer();
            return buffers.add(lastBuffer);
        } catch (OutOfMemoryError e) {
            failConnection(e);
            return false;
        }
    }

    private ByteBuf obtainBuffer() {
        if (reusedBuffer != null && reusedBuffer.capacity() > BUFFER_BYTES) {
            releaseReusedBuffer();
        }
        if (reusedBuffer == null) {
            reusedBuffer = channel.alloc().ioBuffer(BUFFER_BYTES);
        }
        return reusedBuffer.refCnt() == 1
                ? reusedBuffer.retain().clear()
                : channel.alloc().ioBuffer(BUFFER_BYTES);
    }

    private void releaseReusedBuffer() {
        ReferenceCountUtil.release(reusedBuffer);
        reusedBuffer = null;
    }

    private void encodeMessage(OutboundMessage message) {
        try {
            message.writeFrames(lastBuffer);
        } catch (RuntimeException | OutOfMemoryError e) {
            failConnection(e);
        }
    }

    /** Frames were lost, so the connection must close for the requests on it to be sent again. */
    private void failConnection(Throwable cause) {
        close();
        channel.eventLoop().execute(() -> channel.pipeline().fireExceptionCaught(cause));
    }

    private void flushMessages(boolean isTimed) {
        if (isTimed) {
            hasTimedFlush = false;
            if (!hasForegroundMessage && ++unflushedIntervalCount < BACKGROUND_INTERVAL_COUNT) {
                scheduleFlush(context.time().getNanos());
                return;
            }
        } else {
            hasImmediateFlush = false;
        }
        List<ByteBuf> batch = takeBatch();
        if (!batch.isEmpty()) {
            writeBatch(batch);
        }
    }

    /** Returns nothing while the channel is unwritable; the connection requests a flush when that changes. */
    private List<ByteBuf> takeBatch() {
        if (closed || !channel.isWritable() || (buffers.isEmpty() && backlog.isEmpty())) {
            return List.of();
        }
        long nowNanos = context.time().getNanos();
        if (lastBuffer.isWritable(TIMESTAMP_FRAME_BYTES)) {
            Frames.writeFrame(lastBuffer, Frames.TIMESTAMP, nowNanos);
        }
        List<ByteBuf> batch = takeBuffers();
        while (!backlog.isEmpty() && tryReserveBuffer()) {
            encodeMessage(backlog.remove());
            requestFlush();
        }
        hasForegroundMessage = false;
        unflushedIntervalCount = 0;
        if (!hasOnlyHeartbeats) {
            scheduleFlush(nowNanos);
        }
        hasOnlyHeartbeats = backlog.isEmpty() && buffers.isEmpty();
        return batch;
    }

    private void scheduleFlush(long nowNanos) {
        if (!hasTimedFlush) {
            hasTimedFlush = true;
            long delayNanos = FlushInterval.getDelayNanos(context.countPeers(), CORE_COUNT, nowNanos);
            channel.eventLoop().schedule(() -> flushMessages(true), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private List<ByteBuf> takeBuffers() {
        List<ByteBuf> batch = List.copyOf(buffers);
        buffers.clear();
        lastBuffer = Unpooled.EMPTY_BUFFER;
        return batch;
    }

    private void writeBatch(List<ByteBuf> batch) {
        for (ByteBuf buffer : batch) {
            context.counters().addCount(PeerCounter.BYTES_SENT, buffer.readableBytes());
            batchListener.accept(buffer);
            channel.write(buffer, channel.voidPromise());
        }
        channel.flush();
        context.counters().addCount(PeerCounter.FLUSHES, 1);
    }
}
