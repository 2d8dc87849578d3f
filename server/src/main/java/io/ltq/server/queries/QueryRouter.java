package io.ltq.server.queries;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.QueryDirectory;
import io.ltq.server.directory.QueryIntent;
import io.ltq.server.directory.QueryLocation;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.function.Function;

/** Serves a call about an existing query here, or forwards it to the node that runs the query. Thread-safe. */
public final class QueryRouter {
    /** How long a call waits for a failed node's removal and the takeover, rather than send the client a 503. */
    static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(3);

    private final QueryDirectory directory;
    private final Forwarder forwarder;

    public QueryRouter(QueryDirectory directory, Forwarder forwarder) {
        this.directory = directory;
        this.forwarder = forwarder;
    }

    Future<?> routeCall(
            ApiCall call,
            String queryId,
            Identity owner,
            QueryIntent intent,
            Function<QueryLocation.Local, Future<Void>> responder) {
        return call.retryWhileUnavailable(TAKEOVER_TIMEOUT, () -> attemptCall(call, queryId, owner, intent, responder));
    }

    /** Makes one attempt of {@link #routeCall}. */
    Future<Void> attemptCall(
            ApiCall call,
            String queryId,
            Identity owner,
            QueryIntent intent,
            Function<QueryLocation.Local, Future<Void>> responder) {
        return call.adaptFuture(directory.locateQuery(queryId, owner, intent))
                .compose(location -> location instanceof QueryLocation.Remote remote
                        ? forwardCall(call, remote.member())
                        : responder.apply((QueryLocation.Local) location));
    }

    private Future<Void> forwardCall(ApiCall call, Member writer) {
        if (call.isForwarded()) {
            throw new LtqException(ErrorCode.UNAVAILABLE, "the query has moved to node " + writer.nodeId());
        }
        return forwarder.forwardCall(call, writer, TAKEOVER_TIMEOUT);
    }
}
