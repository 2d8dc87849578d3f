package io.ltq.server.queries;

import com.google.common.collect.Comparators;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.QueryDirectory;
import io.ltq.server.directory.QueryIntent;
import io.ltq.server.directory.QueryLocation;
import io.ltq.server.directory.QueryRecorder;
import io.ltq.server.directory.QueryReleasedException;
import io.ltq.server.directory.UnverifiedRenewalException;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.ltq.server.http.TraceParent;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Serves a call about an existing query here, or forwards it to the node that runs the query. Thread-safe. */
public final class QueryRouter {
    /** How long a call waits for a failed node's removal and the takeover, rather than send the client a 503. */
    static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(3);

    private final QueryDirectory directory;
    private final Forwarder forwarder;
    private final QueryRecorder recorder;
    private final RenewalVerifier renewals;

    public QueryRouter(
            QueryDirectory directory, Forwarder forwarder, Authenticator authenticator, QueryRecorder recorder) {
        this.recorder = recorder;
        this.directory = directory;
        this.forwarder = forwarder;
        renewals = new RenewalVerifier(authenticator);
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
        return serveOrForwardCall(call, queryId, owner, intent, responder)
                .recover(failure -> Failures.unwrapFailure(failure) instanceof UnverifiedRenewalException unverified
                        ? renewals.verifyAnyRenewal(call, unverified.getRenewals())
                                .compose(verified -> serveOrForwardCall(call, queryId, verified, intent, responder))
                        : Future.failedFuture(failure));
    }

    private Future<Void> serveOrForwardCall(
            ApiCall call,
            String queryId,
            Identity owner,
            QueryIntent intent,
            Function<QueryLocation.Local, Future<Void>> responder) {
        Function<QueryLocation.Local, Future<Void>> recordingResponder = local -> {
            recorder.recordCall(local.query(), TraceParent.findValue(call));
            return responder.apply(local);
        };
        CompletableFuture<QueryLocation> lookup = call.isForwarded()
                ? directory.locateForwardedQuery(queryId, owner, intent)
                : directory.locateQuery(queryId, owner, intent);
        return awaitLookup(call, lookup).compose(location -> {
            if (call.isForwarded() || !(location instanceof QueryLocation.Remote remote)) {
                return recordingResponder.apply(requireLocal(location));
            }
            return forwarder
                    .forwardCall(call, remote.member(), getAttemptTimeout(call))
                    .recover(failure -> failure instanceof QueryReleasedException released
                                    && released.getQueryId().equals(queryId)
                            ? awaitLookup(call, directory.locateReleasedQuery(queryId, owner, intent, remote.writer()))
                                    .map(QueryRouter::requireLocal)
                                    .compose(recordingResponder)
                            : Future.failedFuture(failure));
        });
    }

    /** A read or takeover that has begun goes on after the timeout, and the client's retry finds its result. */
    private static Future<QueryLocation> awaitLookup(ApiCall call, CompletableFuture<QueryLocation> lookup) {
        return call.adaptFuture(lookup)
                .timeout(getAttemptTimeout(call).toNanos(), TimeUnit.NANOSECONDS)
                .onFailure(failure -> lookup.cancel(false))
                .recover(failure -> Future.failedFuture(
                        failure instanceof TimeoutException
                                ? new LtqException(
                                        ErrorCode.UNAVAILABLE, "the query's log is not yet readable; retry on any node")
                                : failure));
    }

    /** The minimum serves a call that has spent its time elsewhere, such as in the download of an issuer's keys. */
    private static Duration getAttemptTimeout(ApiCall call) {
        return Comparators.max(TAKEOVER_TIMEOUT.minus(call.getAge()), ClusterTimes.SIGNAL_LIFETIME);
    }

    private static QueryLocation.Local requireLocal(QueryLocation location) {
        if (location instanceof QueryLocation.Remote remote) {
            throw new LtqException(
                    ErrorCode.UNAVAILABLE,
                    "the query has moved to node " + remote.member().nodeId());
        }
        return (QueryLocation.Local) location;
    }
}
