package io.ltq.server.queries;

import static io.ltq.server.queries.QueryRouter.TAKEOVER_TIMEOUT;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.TokenClaims;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.record.StoredEntry;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.IdReservation;
import io.ltq.server.directory.QueryIntent;
import io.ltq.server.directory.QueryLocation;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.JsonBodies;
import io.ltq.server.http.Parameters;
import io.ltq.server.http.ResponsePump;
import io.ltq.server.idempotency.IdempotencyKey;
import io.ltq.server.idempotency.KeyRegistry;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves {@code /v1/queries}. Thread-safe; each call stays on its event loop. */
public final class QueryEndpoints {
    private static final int DEFAULT_PAGE_SIZE = 20;

    /** The body of a resume. */
    record ResumeRequest(@Nullable PodCredential podCredential) {}

    private final Authenticator authenticator;
    private final QuerySubmitter submitter;
    private final KeyedSubmitter keyedSubmitter;
    private final QueryRouter queryRouter;

    public QueryEndpoints(
            Authenticator authenticator, QuerySubmitter submitter, QueryRouter queryRouter, KeyRegistry keys) {
        this.authenticator = authenticator;
        this.submitter = submitter;
        this.queryRouter = queryRouter;
        keyedSubmitter = new KeyedSubmitter(submitter, queryRouter, keys);
    }

    public static String formatQueryPath(QueryHandle query) {
        return "/v1/queries/" + query.getAccepted().id();
    }

    public void addRoutes(Router router) {
        router.post("/v1/queries").handler(ApiCall.createHandler(this::submitQuery));
        router.get("/v1/queries/:id").handler(ApiCall.createHandler(this::sendStatus));
        router.delete("/v1/queries/:id").handler(ApiCall.createHandler(this::cancelQuery));
        router.get("/v1/queries/:id/results").method(HttpMethod.POST).handler(ApiCall.createHandler(this::resumeQuery));
        router.get("/v1/queries/:id/manifest").handler(ApiCall.createHandler(this::sendManifest));
        router.get("/v1/queries/:id/rows").handler(ApiCall.createHandler(this::sendRowPage));
    }

    private Future<?> submitQuery(ApiCall call) {
        Function<QueryHandle, Future<Void>> responder = query -> {
            call.getResponse().setStatusCode(201).putHeader(HttpHeaders.LOCATION, formatQueryPath(query));
            return EventSource.streamEvents(call, query, 0);
        };
        if (call.getRequest().headers().contains(IdempotencyKey.HEADER)) {
            return authenticateUser(call).compose(identity -> {
                QueryRequest request = call.decodeJson(QueryRequest.class);
                PodCredential credential = request.podCredential();
                Identity owner = credential == null ? identity : bindIdentity(identity, call, credential);
                return keyedSubmitter.submitQuery(call, owner, request, responder);
            });
        }
        submitter.requireCapacity(call);
        return authenticateUser(call)
                .compose(identity -> submitter.submitQuery(
                        call,
                        identity,
                        call.decodeJson(QueryRequest.class),
                        IdReservation.NONE,
                        TAKEOVER_TIMEOUT,
                        query -> {
                            // Without a key, only this response could reveal the id.
                            if (!call.isUnanswered()) {
                                query.cancelQuery();
                            }
                            return responder.apply(query);
                        }));
    }

    private Future<?> resumeQuery(ApiCall call) {
        int offset = parseOffset(call);
        return authenticateUser(call).compose(identity -> {
            PodCredential credential = call.getBody().length() == 0
                    ? null
                    : call.decodeJson(ResumeRequest.class).podCredential();
            return routeCall(
                    call,
                    identity,
                    new QueryIntent.Resume(credential),
                    local -> EventSource.resumeEvents(call, local.query(), offset));
        });
    }

    /** The header wins, because a browser reconnects to the same URL. */
    private static int parseOffset(ApiCall call) {
        String lastEventId = call.getRequest().getHeader("Last-Event-ID");
        return lastEventId == null || lastEventId.isEmpty()
                ? call.parseQueryParameters().getNonNegativeInt("offset", 0)
                : Math.min(Parameters.parseNonNegativeInt("Last-Event-ID", lastEventId), Integer.MAX_VALUE - 1) + 1;
    }

    private Future<?> sendStatus(ApiCall call) {
        return serveQuery(call, new QueryIntent.Read(), local -> call.sendJson(QueryViews.createStatus(local)));
    }

    private Future<?> cancelQuery(ApiCall call) {
        return serveQuery(call, new QueryIntent.Cancel(), local -> {
            local.query().cancelQuery();
            return call.adaptFuture(local.query().getStopFuture())
                    .timeout(TAKEOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .transform(result -> {
                        if (local.query().getTerminalEvent() == null) {
                            throw new LtqException(
                                    ErrorCode.UNAVAILABLE,
                                    "the cancellation is not yet in the query log; retry on any node");
                        }
                        return call.sendJson(QueryViews.createStatus(local));
                    });
        });
    }

    private Future<?> sendManifest(ApiCall call) {
        Predicate<StoredEntry> filter = QueryViews.parseManifestFilter(call.parseQueryParameters());
        return serveJson(
                call,
                query -> Future.succeededFuture(
                        QueryViews.createManifestSource(call.createJsonAppender(), query, filter)));
    }

    private Future<?> sendRowPage(ApiCall call) {
        Parameters parameters = call.parseQueryParameters();
        int start = parameters.getNonNegativeInt("start", 0);
        int limit = parameters.getNonNegativeInt("limit", DEFAULT_PAGE_SIZE);
        return serveJson(
                call,
                query -> QueryViews.sortRows(call.getContext(), query)
                        .map(unused -> QueryViews.createRowPageSource(call.createJsonAppender(), query, start, limit)));
    }

    private Future<?> serveJson(ApiCall call, Function<QueryHandle, Future<ResponsePump.Source>> view) {
        return serveQuery(call, new QueryIntent.Read(), local -> {
            call.chargeMemory(local.query(), local.query().getRetainedBytes());
            Runnable firstWriteListener = call.pauseSpeedSampling();
            return view.apply(local.query()).compose(source -> {
                firstWriteListener.run();
                return new ResponsePump(call, source).sendBody("application/json");
            });
        });
    }

    private Future<?> serveQuery(
            ApiCall call, QueryIntent intent, Function<QueryLocation.Local, Future<Void>> responder) {
        return authenticateUser(call).compose(identity -> routeCall(call, identity, intent, responder));
    }

    private Future<?> routeCall(
            ApiCall call,
            Identity identity,
            QueryIntent intent,
            Function<QueryLocation.Local, Future<Void>> responder) {
        PodCredential renewal = intent instanceof QueryIntent.Resume resume ? resume.podCredential() : null;
        return queryRouter.routeCall(
                call, call.getPathParameter("id"), bindIdentity(identity, call, renewal), intent, responder);
    }

    /** The header lets a resume or a repeated submission replace the credential to which the query belongs. */
    private static Identity bindIdentity(Identity identity, ApiCall call, @Nullable PodCredential renewal) {
        String header = call.getRequest().getHeader(PodCredential.HEADER_NAME);
        PodCredential owner = header == null ? null : JsonBodies.decodeObject(header, PodCredential.class);
        if (identity.owner() == null && TokenClaims.haveDifferentUsers(owner, renewal)) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "podCredential belongs to another user than the credential in " + PodCredential.HEADER_NAME);
        }
        return identity.bindTo(owner, renewal);
    }

    private Future<Identity> authenticateUser(ApiCall call) {
        return call.adaptFuture(authenticator.authenticateUser(call.getAuthRequest()))
                .compose(identity -> call.receiveBody().map(identity));
    }
}
