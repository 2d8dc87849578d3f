package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.QueryReleasedException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends errors as RFC 9457 problem details. */
public final class Problems {
    private static final Logger LOG = LoggerFactory.getLogger(Problems.class);
    private static final String DPOP_CHALLENGE = "DPoP algs=\"ES256 ES384 ES512 RS256 RS384 RS512 PS256 PS384 PS512\"";

    private record Problem(String type, String title, int status, ErrorCode code, String detail) {}

    private Problems() {}

    /** Answers {@code request} with {@code failure}, or closes the connection if the response has begun. */
    public static void sendProblem(HttpServerRequest request, Throwable failure) {
        LtqException problem;
        if (Failures.unwrapFailure(failure) instanceof LtqException expected) {
            problem = expected;
        } else if (Failures.unwrapFailure(failure) instanceof RejectedExecutionException) {
            problem = new LtqException(ErrorCode.UNAVAILABLE, "this node is stopping; retry on another node");
        } else {
            LOG.error(
                    "Request failed: method={} path={}",
                    request.method(),
                    request.path().replaceFirst("(/v1/queries/[^/]{0,16})[^/]*", "$1"),
                    failure);
            problem = new LtqException(
                    ErrorCode.INTERNAL_ERROR, "the request failed unexpectedly; the node's log has the cause");
        }
        HttpServerResponse response = request.response();
        if (response.headWritten() || response.closed()) {
            response.reset();
            return;
        }
        if (problem instanceof QueryReleasedException released) {
            response.putHeader(QueryReleasedException.HEADER, released.getQueryId());
        }
        ErrorCode code = problem.getCode();
        if (code == ErrorCode.BUSY || code == ErrorCode.UNAVAILABLE) {
            response.putHeader("Retry-After", "1");
        } else if (code == ErrorCode.INVALID_TOKEN) {
            response.putHeader(
                    "WWW-Authenticate", formatChallenge(request.getHeader(HttpHeaders.AUTHORIZATION), problem));
        }
        int status = code.getHttpStatus();
        Problem body = new Problem(
                "about:blank", HttpResponseStatus.valueOf(status).reasonPhrase(), status, code, problem.getDetail());
        response.setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/problem+json")
                .end(JsonBodies.encodeLine(body));
    }

    private static String formatChallenge(@Nullable String authorization, LtqException problem) {
        if (authorization == null) {
            return "Bearer, " + DPOP_CHALLENGE;
        }
        if (!authorization.regionMatches(true, 0, "DPoP ", 0, "DPoP ".length())) {
            return "Bearer error=\"invalid_token\"";
        }
        boolean concernsProof = problem.getDetail().startsWith("the DPoP proof");
        return DPOP_CHALLENGE + ", error=\"" + (concernsProof ? "invalid_dpop_proof" : "invalid_token") + "\"";
    }
}
