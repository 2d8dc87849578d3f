package io.ltq.server.directory;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;

/** The writer of a query's log neither runs the query nor can serve it, so another node may recover the log. */
public final class QueryReleasedException extends LtqException {
    /** Carries the query's id in the response to a forwarded call. */
    public static final String HEADER = "Ltq-Released-Query";

    private static final long serialVersionUID = 1L;

    private final String queryId;

    public QueryReleasedException(String queryId) {
        super(ErrorCode.UNAVAILABLE, "the query's node is not ready; retry on any node");
        this.queryId = queryId;
    }

    public String getQueryId() {
        return queryId;
    }
}
