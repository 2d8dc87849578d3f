package io.ltq.server.http;

import io.ltq.api.Json;
import io.vertx.core.buffer.Buffer;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Streams a JSON object whose last field is an array of any length. */
public final class JsonArraySource<T> implements ResponsePump.Source {
    private static final String SUFFIX = "]}";

    private final JsonAppender json;
    private final Iterator<T> elements;
    private final Predicate<T> filter;
    private final BiConsumer<Buffer, T> elementAppender;
    private byte @Nullable [] pendingEnvelope;
    private String separator = "\n";

    /** Takes the object as {@code envelope}, with an empty array as its last field. {@code elementAppender} may leave a large element to {@code json}. */
    public JsonArraySource(
            JsonAppender json,
            Object envelope,
            Iterator<T> elements,
            Predicate<T> filter,
            BiConsumer<Buffer, T> elementAppender) {
        this.json = json;
        this.elements = elements;
        this.filter = filter;
        this.elementAppender = elementAppender;
        pendingEnvelope = Json.encodeValue(envelope);
    }

    @Override
    public ResponsePump.Availability appendNextPart(Buffer chunk) {
        if (pendingEnvelope != null) {
            chunk.appendBytes(pendingEnvelope, 0, pendingEnvelope.length - SUFFIX.length());
            pendingEnvelope = null;
        }
        if (json.appendPendingPart(chunk)) {
            return ResponsePump.Availability.MORE_AVAILABLE;
        }
        if (!elements.hasNext()) {
            chunk.appendString(SUFFIX + "\n");
            return ResponsePump.Availability.ENDED;
        }
        T element = elements.next();
        if (filter.test(element)) {
            elementAppender.accept(chunk.appendString(separator), element);
            separator = ",\n";
        }
        return ResponsePump.Availability.MORE_AVAILABLE;
    }
}
