package io.ltq.engine.traversal.loading;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.PredicateSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The indexes that a node's queries hold, and a bounded cache of recent ones. Thread-safe. */
final class DocumentIndexCache {
    /** Frees the indexes of superseded versions and of one user's documents, which no query may request again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    /**
     * Everything that an index depends on.
     *
     * @param user the user whose credential fetched the document, or null if none did. Equal bodies give equal
     *     indexes, but a hit across users would reveal, by its timing, what another user has read
     */
    record IndexKey(
            String url,
            String contentType,
            String sha256,
            @Nullable PredicateSet predicates,
            @Nullable String user) {}

    private final Cache<IndexKey, IndexedDocument> cache;
    private final Map<IndexKey, SharedIndex> heldIndexes = new HashMap<>();
    private long heldBytes;

    DocumentIndexCache(MemoryAccount memory, LongSupplier nanoClock) {
        cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(memory.getLimitBytes())
                .weigher((IndexKey key, IndexedDocument document) -> Math.toIntExact(document.getRetainedBytes()))
                .expireAfterAccess(IDLE_TIMEOUT)
                .ticker(nanoClock::getAsLong)
                .scheduler(Scheduler.systemScheduler())
                .build();
        memory.limitCache(cache);
    }

    /** Returns the index for {@code key}, which the caller must release, or null if there is none. */
    synchronized @Nullable SharedIndex acquireIndex(IndexKey key) {
        IndexedDocument cached = cache.getIfPresent(key);
        SharedIndex held = heldIndexes.get(key);
        if (held != null) {
            held.holderCount++;
            return held;
        }
        return cached == null ? null : holdIndex(key, cached);
    }

    /** Adds an index, which the caller must release. Without a key, no other query finds it. */
    synchronized SharedIndex addIndex(@Nullable IndexKey key, IndexedDocument document) {
        if (key == null) {
            return new SharedIndex(null, document);
        }
        cache.put(key, document);
        return holdIndex(key, document);
    }

    /** Returns the size of the indexes that have a holder, each counted once. */
    synchronized long getHeldBytes() {
        return heldBytes;
    }

    private SharedIndex holdIndex(IndexKey key, IndexedDocument document) {
        SharedIndex index = new SharedIndex(key, document);
        heldIndexes.put(key, index);
        return index;
    }

    /** An index that queries hold. The cache's bound does not cover it, so its holders share its size. */
    final class SharedIndex {
        private final @Nullable IndexKey key;
        private final IndexedDocument document;
        private int holderCount = 1;

        private SharedIndex(@Nullable IndexKey key, IndexedDocument document) {
            this.key = key;
            this.document = document;
            heldBytes += document.getRetainedBytes();
        }

        IndexedDocument getDocument() {
            return document;
        }

        long getBytesPerHolder() {
            synchronized (DocumentIndexCache.this) {
                return document.getRetainedBytes() / holderCount;
            }
        }

        void releaseIndex() {
            synchronized (DocumentIndexCache.this) {
                if (--holderCount == 0) {
                    heldIndexes.remove(key, this);
                    heldBytes -= document.getRetainedBytes();
                }
            }
        }
    }
}
