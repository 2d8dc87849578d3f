package io.ltq.fetch.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The process's stored responses, bounded in bytes. A response is stored under its own scope, so no caller can file
 * it under another. Stale entries are kept a while for revalidation. Thread-safe.
 */
public final class ResponseCache {
    private static final int ENTRY_OVERHEAD_BYTES = 600;
    private static final int STALE_RETENTION_SECONDS = 10;
    private static final int MAX_RETENTION_SECONDS = 3600;

    private record Key(String url, CredentialScope scope) {}

    private final Cache<Key, PodResponse> responses;

    public ResponseCache(long maxBytes, TimeSource timeSource) {
        responses = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher(ResponseCache::estimateBytes)
                .expireAfter(Expiry.writing((Key key, PodResponse response) -> Duration.ofSeconds(
                                Math.min(response.directives().lifetimeSeconds(), MAX_RETENTION_SECONDS))
                        .plusSeconds(STALE_RETENTION_SECONDS)))
                .ticker(timeSource::getNanos)
                .executor(Runnable::run)
                .build();
    }

    /** Returns the latest stored response, which may be stale, unless it was interpreted under other {@code rules}. */
    public @Nullable PodResponse findResponse(DocumentUrl url, CredentialScope scope, OriginRules rules) {
        PodResponse response = responses.getIfPresent(new Key(url.getCacheKey(), scope));
        return response != null && response.rules().uniform() == rules.uniform() ? response : null;
    }

    public void storeResponse(DocumentUrl url, PodResponse response) {
        responses
                .asMap()
                .merge(
                        new Key(url.getCacheKey(), response.scope()),
                        response,
                        (stored, added) -> added.sentAtNanos() - stored.sentAtNanos() >= 0 ? added : stored);
    }

    public void removeResponse(DocumentUrl url, CredentialScope scope) {
        responses.invalidate(new Key(url.getCacheKey(), scope));
    }

    public long getSizeBytes() {
        return responses.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    private static int estimateBytes(Key key, PodResponse response) {
        return ENTRY_OVERHEAD_BYTES + key.url().length() + response.getFieldBytes() + response.getBodyLength();
    }
}
