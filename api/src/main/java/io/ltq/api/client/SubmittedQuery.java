package io.ltq.api.client;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.RdfTerm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stream of a query that this client has submitted. Any thread may start further queries from it, while it runs and
 * after it is closed. They reuse its documents only if its request has {@code retainDocuments}, which theirs have.
 */
public final class SubmittedQuery implements QueryStream {
    private final LtqClient client;
    private final QueryRequest request;
    private final QueryEvent.Accepted accepted;
    private final QueryStream stream;

    SubmittedQuery(LtqClient client, QueryRequest request, QueryEvent.Accepted accepted, QueryStream stream) {
        this.client = client;
        this.request = request;
        this.accepted = accepted;
        this.stream = stream;
    }

    public QueryEvent.Accepted getAccepted() {
        return accepted;
    }

    @Override
    public @Nullable QueryEvent readEvent() {
        return stream.readEvent();
    }

    /** Reads the whole stream and closes it. The query's failure is thrown as an {@link LtqException}. */
    public QueryResult collectResult() {
        return collectResult(event -> {});
    }

    /** Like {@link #collectResult()}, and passes each event to {@code listener}. */
    public QueryResult collectResult(Consumer<QueryEvent> listener) {
        List<Map<String, RdfTerm>> rows = new ArrayList<>();
        try (stream) {
            for (QueryEvent event : stream) {
                listener.accept(event);
                if (event instanceof QueryEvent.Row row) {
                    requireRowCount(rows, row.offset());
                    rows.add(row.rank(), row.bindings());
                } else if (event instanceof QueryEvent.End end) {
                    requireRowCount(rows, end.rowCount());
                    return new QueryResult(this, end, Collections.unmodifiableList(rows));
                } else if (event instanceof QueryEvent.Failure failure) {
                    throw new LtqException(failure.code(), failure.detail());
                }
            }
        }
        throw new LtqException(ErrorCode.CANCELLED, "the stream of query " + accepted.id() + " is closed");
    }

    /**
     * Repeats the query, starting from this one's documents.
     *
     * @param changed URLs that are read past every cache, such as the container of the user's new post
     * @param reuseSeconds the greatest age of a document that is used without a request
     */
    public SubmittedQuery refresh(List<String> changed, int reuseSeconds) {
        return client.submitQuery(
                createFollowUp(reuseSeconds).setChanged(changed).build());
    }

    /** Reuses documents for as long as the default {@code maxAgeSeconds} accepts a cached one. */
    public SubmittedQuery loadNextPage(Map<String, RdfTerm> parameters) {
        return loadNextPage(parameters, QueryRequest.DEFAULT_MAX_AGE_SECONDS);
    }

    /** Like {@link #refresh}, but {@code parameters} replace those of the same names. */
    public SubmittedQuery loadNextPage(Map<String, RdfTerm> parameters, int reuseSeconds) {
        Map<String, RdfTerm> merged = new HashMap<>(Objects.requireNonNullElse(request.parameters(), Map.of()));
        merged.putAll(parameters);
        return client.submitQuery(
                createFollowUp(reuseSeconds).setParameters(merged).build());
    }

    @Override
    public void close() {
        stream.close();
    }

    LtqClient getClient() {
        return client;
    }

    /** {@code prefetch}, {@code changed} and {@code reuseSeconds} concern one query, so none is inherited. */
    private QueryRequest.Builder createFollowUp(int reuseSeconds) {
        return request.toBuilder()
                .setRetainDocuments(true)
                .setPrevious(accepted.id())
                .setReuseSeconds(reuseSeconds)
                .setPrefetch(null)
                .setChanged(null);
    }

    private static void requireRowCount(List<?> rows, int expectedCount) {
        if (rows.size() != expectedCount) {
            throw new IllegalStateException("collectResult needs an unread stream, but " + (expectedCount - rows.size())
                    + " rows were read before");
        }
    }
}
