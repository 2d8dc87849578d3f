package io.ltq.server.http;

import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.vertx.core.buffer.Buffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends the JSON values of one response: a small one at once, and a large one over several chunks. Not thread-safe. */
public final class JsonAppender {
    private @Nullable JsonEncoder encoder;
    private String pendingSuffix = "";

    /** Appends {@code value} and then {@code suffix}, or leaves them to {@link #appendPendingPart}. */
    public void appendValue(Buffer chunk, Object value, String suffix) {
        if (countTermCharacters(value) <= ResponsePump.CHUNK_BYTES) {
            chunk.appendBytes(Json.encodeValue(value)).appendString(suffix);
        } else {
            encoder = new JsonEncoder(value);
            pendingSuffix = suffix;
        }
    }

    /** Continues the last value. Returns false, and appends nothing, if that is complete. */
    public boolean appendPendingPart(Buffer chunk) {
        if (encoder == null) {
            return false;
        }
        if (!encoder.appendNextPart(chunk)) {
            encoder = null;
            chunk.appendString(pendingSuffix);
        }
        return true;
    }

    /** Only terms make a value much larger than the request that caused it. */
    private static long countTermCharacters(@Nullable Object value) {
        if (value instanceof RdfTerm term) {
            return term.value().length() + countTermCharacters(term.datatype()) + countTermCharacters(term.language());
        }
        if (value instanceof String text) {
            return text.length();
        }
        if (value instanceof QueryEvent.Row row) {
            return countTermCharacters(row.bindings());
        }
        if (value instanceof QueryEvent.Preview preview) {
            return preview.rows().stream()
                    .mapToLong(JsonAppender::countTermCharacters)
                    .sum();
        }
        long count = 0;
        if (value instanceof Map<?, ?> bindings) {
            for (Object term : bindings.values()) {
                count += countTermCharacters(term);
            }
        }
        return count;
    }
}
