package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Lets a library write a response body on a worker thread, which blocks while the client is not reading. */
public final class ResponseOutputStream extends OutputStream {
    private final HttpServerResponse response;
    private final OptionalLong contentLength;
    private final BooleanSupplier isThreadNeeded;
    private final Runnable firstWriteListener;
    private Buffer chunk = Buffer.buffer();

    /**
     * While {@code isThreadNeeded} by another response, a write times out after one second.
     *
     * @param contentLength the size of the body, or empty for chunked encoding
     */
    public ResponseOutputStream(
            HttpServerResponse response,
            OptionalLong contentLength,
            BooleanSupplier isThreadNeeded,
            Runnable firstWriteListener) {
        this.firstWriteListener = firstWriteListener;
        this.contentLength = contentLength;
        this.response = response;
        this.isThreadNeeded = isThreadNeeded;
    }

    @Override
    public void write(int value) throws IOException {
        chunk.appendByte((byte) value);
        writeChunkIfFull();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        chunk.appendBytes(bytes, offset, length);
        writeChunkIfFull();
    }

    /** Returns the bytes not yet written, with which the caller ends the response. */
    public Buffer getLastChunk() {
        return chunk;
    }

    private void writeChunkIfFull() throws IOException {
        if (chunk.length() < ResponsePump.CHUNK_BYTES) {
            return;
        }
        if (!response.headWritten()) {
            firstWriteListener.run();
            contentLength.ifPresentOrElse(
                    length -> response.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(length)),
                    () -> response.setChunked(true));
        }
        try {
            awaitWrite(response.write(chunk).toCompletionStage().toCompletableFuture());
            chunk = Buffer.buffer();
        } catch (ExecutionException | TimeoutException exception) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, "the client stopped reading the response", exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while writing the response", exception);
        }
    }

    private void awaitWrite(Future<Void> write) throws ExecutionException, InterruptedException, TimeoutException {
        for (long seconds = 1; ; seconds++) {
            try {
                write.get(1, TimeUnit.SECONDS);
                return;
            } catch (TimeoutException timeout) {
                if (seconds >= ResponsePump.WRITE_TIMEOUT.toSeconds() || isThreadNeeded.getAsBoolean()) {
                    throw timeout;
                }
            }
        }
    }
}
