package io.ltq.api.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A response body with a read timeout, which the JDK's own body stream lacks. It requests one batch of buffers at a
 * time, so a slow reader exerts backpressure. One thread reads; any thread may close.
 */
final class TimedBodyStream extends InputStream implements HttpResponse.BodySubscriber<InputStream> {
    private record Signal(
            List<ByteBuffer> buffers,
            boolean isLast,
            @Nullable Throwable failure) {}

    private static final Signal END = new Signal(List.of(), true, null);

    private final Duration readTimeout;
    private final BlockingQueue<Signal> signals = new LinkedBlockingQueue<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private Iterator<ByteBuffer> buffers = Collections.emptyIterator();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private boolean hasEnded;
    private volatile boolean isComplete;

    TimedBodyStream(Duration readTimeout) {
        this.readTimeout = readTimeout;
    }

    @Override
    public int read() throws IOException {
        return awaitBytes() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
        if (length > 0 && !awaitBytes()) {
            return -1;
        }
        int byteCount = Math.min(length, buffer.remaining());
        buffer.get(destination, offset, byteCount);
        return byteCount;
    }

    private boolean awaitBytes() throws IOException {
        while (!buffer.hasRemaining()) {
            if (buffers.hasNext()) {
                buffer = buffers.next();
            } else if (hasEnded) {
                return false;
            } else {
                Signal signal = awaitSignal();
                if (signal.failure() != null) {
                    throw new IOException(signal.failure().toString(), signal.failure());
                }
                hasEnded = signal.isLast();
                buffers = signal.buffers().iterator();
                subscription.thenAccept(active -> active.request(1));
            }
        }
        return true;
    }

    private Signal awaitSignal() throws IOException {
        try {
            Signal signal = signals.poll(readTimeout.toNanos(), TimeUnit.NANOSECONDS);
            if (signal == null) {
                throw new HttpTimeoutException("no data for " + readTimeout.toMillis() + " ms");
            }
            return signal;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading a response body");
        }
    }

    @Override
    public void close() {
        // Cancelling closes the connection, which is reusable once the body is complete.
        if (!isComplete) {
            subscription.thenAccept(Flow.Subscription::cancel);
        }
        signals.add(END);
    }

    @Override
    public CompletionStage<InputStream> getBody() {
        return CompletableFuture.completedStage(this);
    }

    @Override
    public void onSubscribe(Flow.Subscription newSubscription) {
        subscription.complete(newSubscription);
        newSubscription.request(1);
    }

    @Override
    public void onNext(List<ByteBuffer> batch) {
        signals.add(new Signal(batch, false, null));
    }

    @Override
    public void onError(Throwable failure) {
        signals.add(new Signal(List.of(), true, failure));
    }

    @Override
    public void onComplete() {
        isComplete = true;
        signals.add(END);
    }
}
