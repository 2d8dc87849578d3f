package io.ltq.api.client;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The answer of an ended query; {@code rows} are in their final order. */
public record QueryResult(SubmittedQuery query, QueryEvent.End end, List<Map<String, RdfTerm>> rows) {
    public String id() {
        return query.getAccepted().id();
    }

    public Completeness status() {
        return end.status();
    }

    /** Repeats the query without reuse. The documents of this one are prefetched. */
    public SubmittedQuery refresh() {
        return refresh(List.of(), 0);
    }

    /** See {@link SubmittedQuery#refresh}. */
    public SubmittedQuery refresh(List<String> changed, int reuseSeconds) {
        return query.refresh(changed, reuseSeconds);
    }

    /** See {@link SubmittedQuery#loadNextPage(Map)}. */
    public SubmittedQuery loadNextPage(Map<String, RdfTerm> parameters) {
        return query.loadNextPage(parameters);
    }

    /** See {@link SubmittedQuery#loadNextPage(Map, int)}. */
    public SubmittedQuery loadNextPage(Map<String, RdfTerm> parameters, int reuseSeconds) {
        return query.loadNextPage(parameters, reuseSeconds);
    }

    /** Returns the changes of the answer; {@code interval} is the time from the end of one refresh to the next. */
    public QueryWatch watch(Duration interval) {
        return new QueryWatch(this, interval);
    }
}
