package io.ltq.server.http;

import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.vertx.core.buffer.Buffer;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends the JSON values of one response: a small one at once, and a large one over several chunks. Not thread-safe. */
public final class JsonAppender {
    private static final int ENCODER_BYTES = 32 << 10;

    /** The map entry, term, strings and tokens of one cell, without their characters. */
    private static final int CELL_BYTES = 256;

    /** Accounts for the memory of a large value while it is being sent. */
    @FunctionalInterface
    interface MemoryAccount {
        /** See {@link ResponseBudget.Connection#chargeDecodedObjects}. */
        Runnable chargeDecodedObjects(Map<Object, Long> bytesByObject, Runnable discardAction);
    }

    /** Readers share a long term only while one of them references {@code value}. The encoder references only its strings. */
    private record PendingValue(Object value, JsonEncoder encoder, String suffix, Runnable memoryRelease) {}

    private final MemoryAccount memory;
    private @Nullable PendingValue pending;
    private boolean isClosed;

    JsonAppender(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Appends {@code value} and then {@code suffix}, or leaves them to {@link #appendPendingPart}. */
    public void appendValue(Buffer chunk, Object value, String suffix) {
        if (countTermCharacters(value) <= ResponsePump.CHUNK_BYTES) {
            chunk.appendBytes(Json.encodeValue(value)).appendString(suffix);
        } else {
            JsonEncoder encoder = new JsonEncoder(value);
            Runnable memoryRelease = memory.chargeDecodedObjects(measureValue(value, encoder), this::close);
            pending = isClosed ? null : new PendingValue(value, encoder, suffix, memoryRelease);
        }
    }

    /** Continues the last value. Returns false, and appends nothing, if that is complete. */
    public boolean appendPendingPart(Buffer chunk) {
        PendingValue current = pending;
        if (current == null) {
            // Nothing may follow a value that was cut.
            return isClosed;
        }
        if (!current.encoder().appendNextPart(chunk)) {
            chunk.appendString(current.suffix());
            releasePendingValue();
        }
        return true;
    }

    /** Discards the rest of the last value, once the response is closed. */
    void close() {
        isClosed = true;
        releasePendingValue();
    }

    private void releasePendingValue() {
        if (pending != null) {
            pending.memoryRelease().run();
            pending = null;
        }
    }

    /** A term beyond a chunk is an object of its own, which readers share. All other bytes belong to {@code encoder}. */
    private static IdentityHashMap<Object, Long> measureValue(Object value, JsonEncoder encoder) {
        IdentityHashMap<Object, Long> bytesByObject = new IdentityHashMap<>();
        long encoderBytes = ENCODER_BYTES;
        for (Map<?, ?> bindings : listRows(value)) {
            encoderBytes += (long) CELL_BYTES * bindings.size();
            // The reader of a preview has charged its terms already.
            if (!(value instanceof QueryEvent.Preview)) {
                bindings.values().forEach(term -> bytesByObject.put(term, Character.BYTES * countCharacters(term)));
            }
        }
        for (var sizes = bytesByObject.values().iterator(); sizes.hasNext(); ) {
            long termBytes = sizes.next();
            if (termBytes <= Character.BYTES * ResponsePump.CHUNK_BYTES) {
                encoderBytes += termBytes;
                sizes.remove();
            }
        }
        bytesByObject.put(encoder, encoderBytes);
        return bytesByObject;
    }

    /** Only terms make a value much larger than the request that caused it. */
    private static long countTermCharacters(Object value) {
        long count = 0;
        for (Map<?, ?> bindings : listRows(value)) {
            for (Object term : bindings.values()) {
                count += countCharacters(term);
            }
        }
        return count;
    }

    private static Collection<? extends Map<?, ?>> listRows(Object value) {
        if (value instanceof QueryEvent.Row row) {
            return List.of(row.bindings());
        }
        if (value instanceof QueryEvent.Preview preview) {
            return preview.rows();
        }
        return value instanceof Map<?, ?> bindings ? List.of(bindings) : List.of();
    }

    private static long countCharacters(Object cell) {
        return cell instanceof RdfTerm term
                ? (long) term.value().length()
                        + Objects.requireNonNullElse(term.datatype(), "").length()
                        + Objects.requireNonNullElse(term.language(), "").length()
                : 0;
    }
}
