package io.ltq.server.sparql;

import com.google.common.io.CountingOutputStream;
import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.directory.IdReservation;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.ResponseOutputStream;
import io.ltq.server.queries.QueryEndpoints;
import io.ltq.server.queries.QuerySubmitter;
import io.ltq.server.queries.QueryViews;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.WorkerExecutor;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.Router;
import java.io.OutputStream;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.jena.sys.JenaSystem;

/**
 * Serves {@code /sparql}. The response begins only when the query has ended, because its headers carry the label and
 * its rows are in final order. Thread-safe.
 */
public final class SparqlEndpoint {
    public static final String STATUS_HEADER = "Ltq-Status";
    public static final String QUERY_ID_HEADER = "Ltq-Query-Id";

    /** A writer blocks only while a client is slow to read a result that exceeds the socket's buffers. */
    private static final int MAX_WRITER_THREADS = 64;

    /** The attempts span the time in which {@code ResponseLimiter} recognizes a slow reader. */
    private static final int MAX_CHARGE_ATTEMPT_COUNT = 30;

    private static final long CHARGE_RETRY_MILLIS = 100;

    /** Comunica requests this before its first query. The empty IRI keeps the parameters of the endpoint's URL. */
    private static final String SERVICE_DESCRIPTION = """
            PREFIX sd: <http://www.w3.org/ns/sparql-service-description#>
            [] a sd:Service ; sd:endpoint <> ; sd:supportedLanguage sd:SPARQL11Query .
            """;

    private final Authenticator authenticator;
    private final QuerySubmitter submitter;
    private final WorkerExecutor writers;
    /** The writers that have a thread or wait for one. */
    private final AtomicInteger writerCount = new AtomicInteger();

    public SparqlEndpoint(Vertx vertx, Authenticator authenticator, QuerySubmitter submitter) {
        JenaSystem.init();
        this.authenticator = authenticator;
        this.submitter = submitter;
        writers = vertx.createSharedWorkerExecutor("ltq-sparql-writer", MAX_WRITER_THREADS, 1, TimeUnit.HOURS);
    }

    public void addRoutes(Router router) {
        router.get("/sparql").method(HttpMethod.POST).handler(ApiCall.createHandler(this::serveCall));
    }

    private Future<?> serveCall(ApiCall call) {
        if (ProtocolRequests.isDescriptionRequest(call)) {
            return call.getResponse()
                    .putHeader(HttpHeaders.CONTENT_TYPE, ResultFormat.TURTLE.getContentType())
                    .end(SERVICE_DESCRIPTION);
        }
        submitter.requireCapacity(call);
        return call.adaptFuture(authenticator.authenticateUser(call.getAuthRequest()))
                .compose(identity -> call.receiveBody().map(identity))
                .compose(identity -> {
                    QueryRequest request = ProtocolRequests.parseRequest(call);
                    return submitter.submitQuery(
                            call,
                            identity,
                            request,
                            IdReservation.NONE,
                            QueryDelay.MAX_TOTAL.plusMillis(request.timeoutMs()),
                            query -> awaitResults(call, query));
                });
    }

    private Future<Void> awaitResults(ApiCall call, QueryHandle query) {
        // The client does not know the id yet, so nobody could read the results after a disconnect or an error.
        call.addCloseListener(query::cancelQuery);
        ResultFormat format = ResultFormat.negotiateFormat(
                call.getRequest(), query.getAccepted().form());
        return call.adaptFuture(query.getStopFuture())
                .compose(unused -> chargeMemory(call, query, format, MAX_CHARGE_ATTEMPT_COUNT))
                .compose(unused -> sendResults(call, query, format));
    }

    /** Waits for room, because the client cannot resume and would have to run its query again. */
    private static Future<Void> chargeMemory(ApiCall call, QueryHandle query, ResultFormat format, int attemptCount) {
        Runnable releaseQuery = () -> {};
        try {
            releaseQuery = call.reserveMemory(query, query.getRetainedBytes());
            call.chargeMemory(call, ResultWriter.estimateMemory(query, format.getLanguage()));
            call.addCloseListener(releaseQuery);
            return Future.succeededFuture();
        } catch (LtqException noRoom) {
            releaseQuery.run();
            return attemptCount == 1
                    ? Future.failedFuture(noRoom)
                    : call.getContext()
                            .owner()
                            .timer(CHARGE_RETRY_MILLIS)
                            .compose(unused -> chargeMemory(call, query, format, attemptCount - 1));
        }
    }

    private Future<Void> sendResults(ApiCall call, QueryHandle query, ResultFormat format) {
        if (query.isAbandoned()) {
            throw new LtqException(ErrorCode.UNAVAILABLE, "the query was interrupted; send it again, to any node");
        }
        HttpServerResponse response = call.getResponse();
        response.putHeader(QUERY_ID_HEADER, query.getAccepted().id());
        Completeness status = QueryViews.requireEnd(query).status();
        response.putHeader(STATUS_HEADER, status.getWireName())
                .putHeader(
                        "Link",
                        "<" + QueryEndpoints.formatQueryPath(query)
                                + "/manifest>; rel=\"describedby\"; type=\"application/json\"")
                .putHeader(HttpHeaders.CONTENT_TYPE, format.getContentType());
        Consumer<OutputStream> body = output -> ResultWriter.writeResults(
                query.getAccepted(),
                status,
                () -> QueryViews.streamRows(query, 0, Integer.MAX_VALUE)
                        .takeWhile(row -> !response.closed())
                        .map(format::escapeRow),
                format.getLanguage(),
                output);
        // HTTP/1.0 has no chunks, so only the length reveals a cut. A forwarded call's client may use HTTP/1.0 too.
        boolean needsLength = call.isForwarded() || call.getRequest().version() == HttpVersion.HTTP_1_0;
        Runnable firstWriteListener = call.pauseSpeedSampling();
        writerCount.incrementAndGet();
        return writers.executeBlocking(
                        () -> {
                            ResponseOutputStream output = new ResponseOutputStream(
                                    response,
                                    needsLength ? OptionalLong.of(countBytes(body)) : OptionalLong.empty(),
                                    () -> writerCount.get() > MAX_WRITER_THREADS,
                                    firstWriteListener);
                            body.accept(output);
                            return output.getLastChunk();
                        },
                        false)
                .andThen(result -> writerCount.decrementAndGet())
                .compose(chunk -> response.closed()
                        ? Future.succeededFuture()
                        : response.end(chunk).otherwiseEmpty());
    }

    private static long countBytes(Consumer<OutputStream> body) {
        CountingOutputStream counter = new CountingOutputStream(OutputStream.nullOutputStream());
        body.accept(counter);
        return counter.getCount();
    }
}
