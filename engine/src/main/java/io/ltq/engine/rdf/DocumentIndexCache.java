package io.ltq.engine.rdf;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Indexes each large document once per node, off the event loops. Thread-safe. */
public final class DocumentIndexCache {
    private record Key(
            String url,
            String contentType,
            String sha256,
            @Nullable String user) {}

    private final Executor executor;
    private final AsyncCache<Key, IndexedDocument> cache;

    public DocumentIndexCache(long maxBytes, Executor executor) {
        this.executor = executor;
        cache = Caffeine.newBuilder()
                .executor(executor)
                .maximumWeight(maxBytes)
                .weigher((Key key, IndexedDocument document) -> Math.toIntExact(document.getRetainedBytes()))
                .buildAsync();
    }

    /**
     * Returns the index of {@code document}, whose body has the hash {@code sha256}.
     *
     * @param user the user whose credential fetched the document, or null if none did. Equal bodies give equal
     *     indexes, but a hit across users would reveal, by its timing, what another user has read
     * @param contexts read on another thread, so it must not change
     */
    public CompletableFuture<IndexedDocument> indexDocument(
            SourceDocument document, byte[] sha256, @Nullable String user, JsonLdContexts contexts) {
        if (RdfSyntax.findByContentType(document.contentType()) == RdfSyntax.JSON_LD) {
            // Its triples also depend on the versions of the contexts that this query has read.
            return CompletableFuture.supplyAsync(() -> new IndexedDocument(document, contexts), executor);
        }
        Key key = new Key(document.url(), document.contentType(), HexFormat.of().formatHex(sha256), user);
        return cache.get(key, unused -> new IndexedDocument(document, JsonLdContexts.EMPTY));
    }
}
