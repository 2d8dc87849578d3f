package io.ltq.cluster.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.engine.spi.FetchResult.Fetched;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An executor's copies of the most requested documents that may serve any user, so that their owners are no hot spot.
 * A document is admitted when it arrives a second time within a few seconds; most arrive once, and cost only one array
 * write here. Thread-safe.
 */
final class HotDocumentCache {
    private static final long MAX_BYTES = 64L << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 300;
    private static final int RECENT_URL_COUNT = 1 << 16;

    /** A direct-mapped set. A race or collision only changes which documents are cached. */
    private final int[] recentUrlHashes = new int[RECENT_URL_COUNT];

    private final Cache<String, Fetched> documents = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((String url, Fetched document) -> ENTRY_OVERHEAD_BYTES + url.length() + document.body().length)
            .executor(Runnable::run)
            .build();

    /** Returns a cached document, which the caller must check with {@link #isFresh}. */
    @Nullable
    Fetched findDocument(String url) {
        return documents.getIfPresent(url);
    }

    void offerDocument(String url, Fetched document) {
        if (document.sharedLifetimeNanos() <= 0) {
            return;
        }
        int hash = url.hashCode();
        int index = (hash ^ (hash >>> 16)) & (RECENT_URL_COUNT - 1);
        if (recentUrlHashes[index] == hash) {
            documents.put(url, document);
        } else {
            recentUrlHashes[index] = hash;
        }
    }

    static boolean isFresh(Fetched document, int maxAgeSeconds, long nowNanos) {
        return nowNanos - document.sentAtNanos()
                < Math.min(document.sharedLifetimeNanos(), TimeUnit.SECONDS.toNanos(maxAgeSeconds));
    }
}
