package io.ltq.cluster.peer.transport;

import io.ltq.cluster.peer.PeerCounter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Collects messages from any thread and writes them in batches on the channel's event loop. The sending thread encodes
 * its message, whose body is still in that core's cache, so the event loop receives only contiguous bytes.
 *
 * <p>Invariant: encoding stops at {@link #MAX_BUFFER_COUNT} unwritten buffers, so a slow peer occupies a bounded amount
 * of buffer memory. Further messages wait as objects, which only refer to bodies that exist anyway.
 */
final class OutboundQueue {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int MAX_BUFFER_COUNT = 8;

    /** A buffer with less room than this is complete, so that an ordinary document does not make it grow. */
    private static final int MIN_FREE_BYTES = 4 * 1024;

    private static final int TIMESTAMP_FRAME_BYTES = Frames.HEADER_BYTES + Long.BYTES;

    private final Channel channel;
    private final TransportContext context;
    private final FlushInterval flushInterval;
    private final Consumer<ByteBuf> batchListener;

    // Guarded by this.
    private final FlushTask immediateFlush = new FlushTask();
    private final FlushTask delayedFlush = new FlushTask();
    private final List<ByteBuf> buffers = new ArrayList<>();
    private final Queue<OutboundMessage> backlog = new ArrayDeque<>();
    private ByteBuf lastBuffer = Unpooled.EMPTY_BUFFER;
    private int encodedMessageCount;
    private boolean closed;

    OutboundQueue(
            Channel channel, TransportContext context, FlushInterval flushInterval, Consumer<ByteBuf> batchListener) {
        this.channel = channel;
        this.context = context;
        this.flushInterval = flushInterval;
        this.batchListener = batchListener;
    }

    synchronized void addMessage(OutboundMessage message, boolean urgent) {
        if (closed) {
            message.onDiscarded();
            return;
        }
        if (backlog.isEmpty() && tryReserveBuffer()) {
            encodeMessage(message);
        } else {
            backlog.add(message);
        }
        if (urgent || !backlog.isEmpty()) {
            requestFlush();
        } else if (!delayedFlush.scheduled) {
            delayedFlush.scheduleOnce(flushInterval.getDelayNanos(context.time().getNanos()));
        }
    }

    synchronized void requestFlush() {
        immediateFlush.scheduleOnce(0);
    }

    /** Drops what has not been written, and all later messages. */
    synchronized void close() {
        closed = true;
        takeBuffers().forEach(ByteBuf::release);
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
            lastBuffer = channel.alloc().ioBuffer(BUFFER_BYTES);
            return buffers.add(lastBuffer);
        } catch (OutOfMemoryError e) {
            failConnection(e);
            return false;
        }
    }

    private void encodeMessage(OutboundMessage message) {
        try {
            message.writeFrames(lastBuffer);
            encodedMessageCount++;
        } catch (RuntimeException | OutOfMemoryError e) {
            failConnection(e);
        }
    }

    /** Frames were lost, so the connection must close for the requests on it to be sent again. */
    private void failConnection(Throwable cause) {
        close();
        channel.eventLoop().execute(() -> channel.pipeline().fireExceptionCaught(cause));
    }

    private List<ByteBuf> takeBuffers() {
        List<ByteBuf> batch = List.copyOf(buffers);
        buffers.clear();
        lastBuffer = Unpooled.EMPTY_BUFFER;
        flushInterval.recordMessages(encodedMessageCount);
        encodedMessageCount = 0;
        return batch;
    }

    /** Returns nothing while the channel is unwritable; the connection requests a flush when that changes. */
    private synchronized List<ByteBuf> takeBatch(FlushTask task) {
        task.scheduled = false;
        if (closed || !channel.isWritable()) {
            return List.of();
        }
        if (lastBuffer.isWritable(TIMESTAMP_FRAME_BYTES)) {
            Frames.writeFrame(lastBuffer, Frames.TIMESTAMP, context.time().getNanos());
        }
        List<ByteBuf> batch = takeBuffers();
        while (!backlog.isEmpty() && tryReserveBuffer()) {
            encodeMessage(backlog.remove());
            requestFlush();
        }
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

    private final class FlushTask implements Runnable {
        private boolean scheduled;

        void scheduleOnce(long delayNanos) {
            if (scheduled) {
                return;
            }
            scheduled = true;
            if (delayNanos == 0) {
                channel.eventLoop().execute(this);
            } else {
                channel.eventLoop().schedule(this, delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        @Override
        public void run() {
            List<ByteBuf> batch = takeBatch(this);
            if (!batch.isEmpty()) {
                writeBatch(batch);
            }
        }
    }
}
