package io.ltq.engine.execution;

import io.ltq.engine.execution.hints.HintedFetchSession;
import io.ltq.engine.record.FetchHints;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.LoaderResources;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** What the queries of one engine share. */
record EngineServices(
        EngineConfig config,
        LoaderResources loaderResources,
        EngineStatistics statistics,
        Supplier<? extends ScheduledExecutorService> queryThreads) {
    /** Returns the resources of a query whose log has {@code hints}. */
    LoaderResources getLoaderResources(FetchHints hints) {
        if (hints.isEmpty()) {
            return loaderResources;
        }
        return new LoaderResources(
                (context, listener) -> new HintedFetchSession(loaderResources.fetcher(), hints, context, listener),
                loaderResources.indexCache(),
                loaderResources.permits(),
                loaderResources.timeSource());
    }

    TimeSource getTimeSource() {
        return loaderResources.timeSource();
    }
}
