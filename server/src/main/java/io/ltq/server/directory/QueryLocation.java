package io.ltq.server.directory;

import io.ltq.cluster.Member;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.engine.execution.QueryHandle;

/** Where a call about a query is served. */
public sealed interface QueryLocation {
    /** On this node, from {@code query}, which the node {@code nodeId} executes or last executed. */
    record Local(QueryHandle query, String nodeId) implements QueryLocation {}

    /** On the live node that writes the query's log. */
    record Remote(Member member, LogWriter writer) implements QueryLocation {}
}
