package io.ltq.server.http;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Lets a library write a response body on a worker thread, which blocks while the client is not reading. */
public final class ResponseOutputStream extends OutputStream {
    private final HttpServerResponse response;
    private Buffer chunk = Buffer.buffer();

    public ResponseOutputStream(HttpServerResponse response) {
        this.response = response;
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
            response.setChunked(true);
        }
        try {
            response.write(chunk)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .get(ResponsePump.WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            chunk = Buffer.buffer();
        } catch (ExecutionException | TimeoutException exception) {
            throw new IOException("the client stopped reading the response", exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while writing the response", exception);
        }
    }
}
