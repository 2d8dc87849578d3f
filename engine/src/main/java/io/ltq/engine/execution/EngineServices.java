package io.ltq.engine.execution;

import com.github.benmanes.caffeine.cache.LoadingCache;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.LoaderResources;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** What the queries of one engine share. */
record EngineServices(
        EngineConfig config,
        LoaderResources loaderResources,
        EngineStatistics statistics,
        ResumedQueries resumedQueries,
        LogReadBudget logReadBudget,
        Supplier<? extends ScheduledExecutorService> queryThreads,
        LoadingCache<ScheduledExecutorService, SliceQueue> sliceQueues) {
    EngineServices withFetcher(DocumentFetcher fetcher) {
        return new EngineServices(
                config,
                loaderResources.withFetcher(fetcher),
                statistics,
                resumedQueries,
                logReadBudget,
                queryThreads,
                sliceQueues);
    }

    TimeSource getTimeSource() {
        return loaderResources.timeSource();
    }
}
