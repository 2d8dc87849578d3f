package io.ltq.engine.execution;

import io.ltq.api.QueryRequest;
import io.ltq.engine.spi.FetchContext;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The parts of a query that exist for as long as it runs here, and that its {@link QueryPipeline} works with. */
record QueryContext(
        PreparedQuery query,
        Caller caller,
        QueryState state,
        ResultCommitter committer,
        SliceScheduler scheduler,
        QueryTimings timings) {
    FetchContext createFetchContext() {
        QueryRequest request = query.getRequest();
        long startedAtNanos = timings.getStartedAtNanos();
        return new FetchContext(
                        Objects.requireNonNullElse(
                                caller.user(),
                                "anonymous " + state.getAccepted().id()),
                        caller.credential(),
                        startedAtNanos,
                        startedAtNanos + getTimeoutNanos(),
                        request.fetchTimeoutMs(),
                        request.maxAgeSeconds())
                .withQueryId(state.getAccepted().id());
    }

    long getTimeoutNanos() {
        return TimeUnit.MILLISECONDS.toNanos(query.getRequest().timeoutMs());
    }
}
