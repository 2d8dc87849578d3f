package io.ltq.cluster.peer.transport;

import io.ltq.cluster.peer.PeerCounter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Collects messages from any thread and encodes them in batches on the channel's event loop.
 *
 * <p>Invariant: nothing is encoded while the channel is unwritable, so a slow peer occupies a bounded amount of buffer
 * memory; the waiting messages only refer to bodies that exist anyway.
 */
final class OutboundQueue {
    private static final int BUFFER_BYTES = 64 * 1024;

    /** A buffer with less room than this is written, so that an ordinary document does not make it grow. */
    private static final int MIN_FREE_BYTES = 4 * 1024;

    private final Channel channel;
    private final TransportContext context;
    private final FlushInterval flushInterval;
    private final Queue<OutboundMessage> messages = new ConcurrentLinkedQueue<>();
    private final FlushTask immediateFlush = new FlushTask();
    private final FlushTask delayedFlush = new FlushTask();
    private volatile long lastFlushNanos;

    OutboundQueue(Channel channel, TransportContext context, FlushInterval flushInterval) {
        this.channel = channel;
        this.context = context;
        this.flushInterval = flushInterval;
    }

    void addMessage(OutboundMessage message, boolean urgent) {
        messages.add(message);
        if (urgent) {
            requestFlush();
        } else if (!delayedFlush.scheduled.get()) {
            delayedFlush.scheduleOnce(
                    flushInterval.getDelayNanos(lastFlushNanos, context.time().getNanos()));
        }
    }

    void requestFlush() {
        immediateFlush.scheduleOnce(0);
    }

    private void flushMessages() {
        if (messages.isEmpty()) {
            return;
        }
        lastFlushNanos = context.time().getNanos();
        try {
            while (channel.isWritable() && !messages.isEmpty()) {
                writeBuffer();
            }
            channel.flush();
            context.counters().addCount(PeerCounter.FLUSHES, 1);
        } catch (RuntimeException | OutOfMemoryError e) {
            // Frames were lost, so the connection must close for the requests on it to be sent again.
            channel.pipeline().fireExceptionCaught(e);
        }
        while (!channel.isActive() && !messages.isEmpty()) {
            messages.remove().onDiscarded();
        }
    }

    private void writeBuffer() {
        ByteBuf output = channel.alloc().ioBuffer(BUFFER_BYTES);
        try {
            int messageCount = 0;
            OutboundMessage message;
            while (output.writerIndex() <= BUFFER_BYTES - MIN_FREE_BYTES && (message = messages.poll()) != null) {
                message.writeFrames(output);
                messageCount++;
            }
            flushInterval.recordMessages(messageCount);
            context.counters().addCount(PeerCounter.BYTES_SENT, output.readableBytes());
            channel.write(output.retain(), channel.voidPromise());
        } finally {
            output.release();
        }
    }

    private final class FlushTask implements Runnable {
        private final AtomicBoolean scheduled = new AtomicBoolean();

        void scheduleOnce(long delayNanos) {
            if (scheduled.getAndSet(true)) {
                return;
            }
            if (delayNanos == 0) {
                channel.eventLoop().execute(this);
            } else {
                channel.eventLoop().schedule(this, delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        @Override
        public void run() {
            scheduled.set(false);
            flushMessages();
        }
    }
}
