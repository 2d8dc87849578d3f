package io.ltq.engine.rdf;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Indexes each large document once per node, off the event loops. Thread-safe. */
public final class DocumentIndexCache {
    /** Frees the indexes of superseded versions and of one user's documents, which no query may request again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private record Key(
            String url,
            String contentType,
            String sha256,
            @Nullable String user) {}

    private final Executor executor;
    private final Cache<Key, IndexedDocument> cache;
    private final Map<Key, SharedIndex> heldIndexes = new HashMap<>();

    public DocumentIndexCache(long maxBytes, Executor executor, LongSupplier nanoClock) {
        this.executor = executor;
        cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((Key key, IndexedDocument document) -> Math.toIntExact(document.getRetainedBytes()))
                .expireAfterAccess(IDLE_TIMEOUT)
                .ticker(nanoClock::getAsLong)
                .scheduler(Scheduler.systemScheduler())
                .build();
    }

    /**
     * Returns the index of {@code document}, whose body has the hash {@code sha256}. The caller must release it.
     *
     * @param user the user whose credential fetched the document, or null if none did. Equal bodies give equal
     *     indexes, but a hit across users would reveal, by its timing, what another user has read
     * @param contexts read on another thread, so it must not change
     */
    public synchronized SharedIndex acquireIndex(
            SourceDocument document, byte[] sha256, @Nullable String user, JsonLdContexts contexts) {
        // The triples of JSON-LD also depend on the versions of the contexts that this query has read.
        SharedIndex index = RdfSyntax.findByContentType(document.contentType()) == RdfSyntax.JSON_LD
                ? new SharedIndex(null, document, contexts)
                : heldIndexes.computeIfAbsent(
                        new Key(
                                document.url(),
                                document.contentType(),
                                HexFormat.of().formatHex(sha256),
                                user),
                        key -> new SharedIndex(key, document, contexts));
        if (index.holderCount.incrementAndGet() == 1) {
            index.startIndexing();
        }
        return index;
    }

    /**
     * An index, finished or not, that queries hold. The cache's bound does not cover it, so its holders share its size
     * as part of their own memory.
     */
    public final class SharedIndex {
        private final @Nullable Key key;
        private final CompletableFuture<IndexedDocument> future = new CompletableFuture<>();
        private final AtomicInteger holderCount = new AtomicInteger();
        private final AtomicReference<@Nullable Supplier<IndexedDocument>> pendingWork;
        private volatile long retainedBytes;

        private SharedIndex(@Nullable Key key, SourceDocument source, JsonLdContexts contexts) {
            this.key = key;
            pendingWork = new AtomicReference<>(() -> new IndexedDocument(source, contexts));
            retainedBytes = source.body().length;
        }

        public CompletableFuture<IndexedDocument> getFuture() {
            return future;
        }

        public long getBytesPerHolder() {
            return retainedBytes / holderCount.get();
        }

        /** The last release cancels indexing that has not begun, which frees the body. */
        public void releaseIndex() {
            synchronized (DocumentIndexCache.this) {
                if (holderCount.decrementAndGet() > 0) {
                    return;
                }
                heldIndexes.remove(key);
            }
            pendingWork.set(null);
            future.cancel(false);
        }

        private void startIndexing() {
            IndexedDocument cached = key == null ? null : cache.getIfPresent(key);
            if (cached != null) {
                pendingWork.set(null);
                publishIndex(cached);
            } else {
                CompletableFuture.runAsync(this::buildIndex, executor).exceptionally(failure -> {
                    future.completeExceptionally(failure);
                    return null;
                });
            }
        }

        private void buildIndex() {
            Supplier<IndexedDocument> work = pendingWork.getAndSet(null);
            if (work != null) {
                IndexedDocument document = work.get();
                if (key != null) {
                    cache.put(key, document);
                }
                publishIndex(document);
            }
        }

        private void publishIndex(IndexedDocument document) {
            // A document that lacks a context keeps its body until it is parsed again.
            if (document.getParseResult() instanceof ParseResult.Parsed) {
                retainedBytes = document.getRetainedBytes();
            }
            future.complete(document);
        }
    }
}
