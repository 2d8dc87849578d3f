package io.ltq.engine.rdf.jsonld;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The remote JSON-LD contexts that a query has fetched. Parsers never fetch anything themselves. Thread-safe. */
public final class JsonLdContexts {
    public static final JsonLdContexts EMPTY = new JsonLdContexts(url -> null);

    /** Beyond this size, further contexts are processed for each document and cannot fail the query for its memory. */
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    private final Function<String, byte @Nullable []> bodyByUrl;
    private final Map<String, Optional<ProcessedContext>> processedByUrl = new ConcurrentHashMap<>();
    private final AtomicLong retainedBytes = new AtomicLong();

    /** {@code bodyByUrl} returns null for a context that has not been fetched, and always the same body afterwards. */
    public JsonLdContexts(Function<String, byte @Nullable []> bodyByUrl) {
        this.bodyByUrl = bodyByUrl;
    }

    /** Returns the size of the processed contexts, without their bodies. */
    public long getRetainedBytes() {
        return retainedBytes.get();
    }

    byte @Nullable [] findBody(String url) {
        return bodyByUrl.apply(url);
    }

    /** Returns the cached result of {@code processor} for {@code url}, or nothing if the cache has no room for it. */
    Optional<ProcessedContext> getProcessedContext(String url, Function<String, Optional<ProcessedContext>> processor) {
        if (retainedBytes.get() > MAX_RETAINED_BYTES) {
            return processedByUrl.getOrDefault(url, Optional.empty());
        }
        return processedByUrl.computeIfAbsent(url, processor.andThen(processed -> {
            processed.ifPresent(context -> retainedBytes.addAndGet(context.getRetainedBytes()));
            return processed;
        }));
    }
}
