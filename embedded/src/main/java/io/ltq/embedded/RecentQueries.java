package io.ltq.embedded;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.ltq.engine.execution.QueryHandle;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a request can name as {@code previous}: those to which the application still refers, and for {@link
 * #RETENTION} after their end those with {@code retainDocuments}. Thread-safe.
 */
final class RecentQueries {
    private static final Duration RETENTION = Duration.ofMinutes(5);
    private static final long MAX_ENDED_BYTES = Runtime.getRuntime().maxMemory() / 10;

    private final Cache<String, QueryHandle> queriesById =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
    private final Cache<String, QueryHandle> retainingQueries = Caffeine.newBuilder()
            .expireAfterWrite(RETENTION)
            .maximumWeight(MAX_ENDED_BYTES)
            .weigher((String id, QueryHandle query) -> (int) Math.min(Integer.MAX_VALUE, query.getRetainedBytes()))
            .removalListener((@Nullable String id, @Nullable QueryHandle query, RemovalCause cause) ->
                    Objects.requireNonNull(query).releaseDocuments())
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    void addQuery(QueryHandle query) {
        String id = query.getAccepted().id();
        queriesById.put(id, query);
        if (query.getRequest().retainDocuments()) {
            query.getStopFuture().thenRun(() -> retainingQueries.put(id, query));
        }
    }

    @Nullable
    QueryHandle findQuery(@Nullable String id) {
        return id == null ? null : queriesById.getIfPresent(id);
    }

    void removeAllQueries() {
        retainingQueries.invalidateAll();
    }
}
