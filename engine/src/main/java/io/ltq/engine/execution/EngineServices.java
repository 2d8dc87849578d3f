package io.ltq.engine.execution;

import com.github.benmanes.caffeine.cache.LoadingCache;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.LoaderResources;
import io.ltq.engine.traversal.refresh.RetentionBudget;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What the queries of one engine share.
 *
 * @param sessionDecorator wraps the one fetch session of each query
 * @param podKeys see {@link QueryEngine#withPodKeys}
 */
record EngineServices(
        EngineConfig config,
        LoaderResources loaderResources,
        EngineStatistics statistics,
        ResumedQueries resumedQueries,
        LogReadBudget logReadBudget,
        RetentionBudget retentionBudget,
        Supplier<? extends ScheduledExecutorService> queryThreads,
        LoadingCache<ScheduledExecutorService, SliceQueue> sliceQueues,
        UnaryOperator<FetchSession> sessionDecorator,
        UnaryOperator<String> podKeys) {
    EngineServices withFunctions(UnaryOperator<FetchSession> newSessionDecorator, UnaryOperator<String> newPodKeys) {
        return new EngineServices(
                config,
                loaderResources,
                statistics,
                resumedQueries,
                logReadBudget,
                retentionBudget,
                queryThreads,
                sliceQueues,
                newSessionDecorator,
                newPodKeys);
    }

    /** Returns the resources of a query whose session comes from {@code fetcher}. */
    LoaderResources createLoaderResources(DocumentFetcher fetcher) {
        return loaderResources.withFetcher(
                (context, listener) -> sessionDecorator.apply(fetcher.openSession(context, listener)));
    }

    TimeSource getTimeSource() {
        return loaderResources.timeSource();
    }
}
