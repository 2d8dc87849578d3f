package io.ltq.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.ltq.api.Json;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Encodes one value as JSON, a chunk at a time, so that a row of many megabytes costs only the time and memory of what
 * its client has read. The output equals that of {@link Json#encodeValue}. Not thread-safe.
 */
final class JsonEncoder {
    private final class PartOutputStream extends OutputStream {
        @Override
        public void write(int value) {
            part.appendByte((byte) value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            part.appendBytes(bytes, offset, length);
        }
    }

    private final JsonGenerator generator;
    /** References the value's strings without copying them. */
    private final JsonParser tokens;

    private Buffer part = Buffer.buffer();
    private String text = "";
    private int textIndex;

    JsonEncoder(Object value) {
        try (TokenBuffer buffer = new TokenBuffer(Json.MAPPER, false)) {
            Json.MAPPER.writeValue(buffer, value);
            tokens = buffer.asParserOnFirstToken();
            generator = Json.MAPPER.createGenerator(new PartOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Appends about {@link ResponsePump#CHUNK_BYTES} to {@code chunk}, and returns whether more remains. */
    boolean appendNextPart(Buffer chunk) {
        try {
            while (hasMore() && part.length() < ResponsePump.CHUNK_BYTES) {
                if (textIndex < text.length()) {
                    writeTextSlice();
                } else {
                    writeToken();
                }
            }
            generator.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        chunk.appendBuffer(part);
        // A stalled reader must not keep the buffer's capacity.
        part = Buffer.buffer();
        return hasMore();
    }

    private boolean hasMore() {
        return tokens.hasCurrentToken() || textIndex < text.length();
    }

    private void writeToken() throws IOException {
        if (tokens.hasToken(JsonToken.VALUE_STRING) && tokens.getText().length() > ResponsePump.CHUNK_BYTES) {
            text = tokens.getText();
            textIndex = 0;
            generator.writeRawValue("\"");
        } else {
            generator.copyCurrentEvent(tokens);
        }
        tokens.nextToken();
    }

    private void writeTextSlice() throws IOException {
        int endIndex = Math.min(text.length(), textIndex + ResponsePump.CHUNK_BYTES);
        if (endIndex < text.length() && Character.isHighSurrogate(text.charAt(endIndex - 1))) {
            endIndex--;
        }
        byte[] quoted = Json.encodeValue(text.substring(textIndex, endIndex));
        generator.flush();
        // Only the last slice keeps its closing quote.
        part.appendBytes(quoted, 1, quoted.length - (endIndex == text.length() ? 1 : 2));
        textIndex = endIndex;
    }
}
