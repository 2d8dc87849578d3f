package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.server.directory.QueryReleasedException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * One attempt to relay a call to another node. A paused or partitioned node closes no connection, so a periodic check
 * ends the attempt when the node leaves the cluster before it responds, or its stream stalls. A stream that still
 * flows outlasts a removal: the node may rejoin, and a resume would fence all its queries.
 *
 * <p>Confined to the call's event loop.
 */
final class ForwardedCall {

    private final ApiCall call;
    private final Member member;
    private final Membership membership;
    private final Promise<Void> completion = Promise.promise();
    private long readDeadlineNanos;
    private long timerId;
    private boolean mayHaveEffect;
    private boolean relaying;
    private boolean paused;

    ForwardedCall(ApiCall call, Member member, Membership membership, Duration headerTimeout) {
        this.call = call;
        this.member = member;
        this.membership = membership;
        readDeadlineNanos = System.nanoTime() + headerTimeout.toNanos();
    }

    Future<Void> relayResponse(Future<HttpClientRequest> connecting) {
        scheduleLivenessCheck();
        call.addCloseListener(() -> failAttempt("was still responding when the client disconnected"));
        connecting.onFailure(failure -> failAttempt("cannot be reached")).onSuccess(request -> {
            request.exceptionHandler(failure -> failAttempt("closed the connection"));
            if (completion.future().isComplete()) {
                // Vert.x counts a stream that is reset before its headers as open forever.
                request.setChunked(true).writeHead();
            } else {
                mayHaveEffect = true;
                request.send(call.getBody())
                        .onSuccess(this::relayBody)
                        .onFailure(failure -> failAttempt("closed the connection"));
            }
            completion.future().onFailure(failure -> request.reset());
        });
        return completion.future().andThen(result -> call.getContext().owner().cancelTimer(timerId));
    }

    private void relayBody(HttpClientResponse upstream) {
        upstream.exceptionHandler(failure -> failAttempt("closed the connection"));
        mayHaveEffect = upstream.statusCode() != ErrorCode.BUSY.getHttpStatus();
        String releasedQueryId = upstream.getHeader(QueryReleasedException.HEADER);
        if (releasedQueryId != null) {
            completion.tryFail(new QueryReleasedException(releasedQueryId));
        } else if (upstream.statusCode() == ErrorCode.UNAVAILABLE.getHttpStatus()
                || upstream.statusCode() == ErrorCode.BUSY.getHttpStatus()) {
            failAttempt("cannot serve the call now");
        }
        if (completion.future().isComplete()) {
            return;
        }
        relaying = true;
        HttpServerResponse response = call.getResponse().setStatusCode(upstream.statusCode());
        for (String name : upstream.headers().names()) {
            response.putHeader(name, upstream.headers().getAll(name));
        }
        response.setChunked(!upstream.headers().contains(HttpHeaders.CONTENT_LENGTH));
        extendReadDeadline();
        upstream.handler(chunk -> {
            extendReadDeadline();
            // As in ResponsePump, at most one chunk is unsent.
            Future<Void> write = response.write(chunk);
            if (!write.isComplete()) {
                paused = true;
                upstream.pause();
                write.onComplete(result -> {
                    paused = false;
                    extendReadDeadline();
                    upstream.resume();
                });
            }
        });
        upstream.endHandler(unused -> {
            if (completion.tryComplete()) {
                response.end();
            }
        });
    }

    private void extendReadDeadline() {
        readDeadlineNanos = System.nanoTime() + ClusterTimes.SILENCE_TIMEOUT.toNanos();
    }

    /** Once the response is being relayed, no check can fail before the read deadline. */
    private void scheduleLivenessCheck() {
        long delayMillis = Math.max(
                ClusterTimes.TICK_INTERVAL.toMillis(),
                relaying ? TimeUnit.NANOSECONDS.toMillis(readDeadlineNanos - System.nanoTime()) + 1 : 0);
        timerId = call.getContext().owner().setTimer(delayMillis, unused -> checkLiveness());
    }

    private void checkLiveness() {
        long overdueNanos = System.nanoTime() - readDeadlineNanos;
        if (!relaying && !membership.getMembers().contains(member)) {
            failAttempt("has left the cluster");
        } else if (overdueNanos > (paused ? ResponsePump.WRITE_TIMEOUT.toNanos() : 0)) {
            failAttempt("does not respond");
        } else {
            scheduleLivenessCheck();
        }
    }

    private void failAttempt(String reason) {
        if (!completion.future().isComplete()) {
            String detail = "node " + member.nodeId() + " " + reason + "; retry on any node";
            completion.tryFail(
                    mayHaveEffect
                            ? new IndeterminateCallException(detail)
                            : new LtqException(ErrorCode.UNAVAILABLE, detail));
        }
    }
}
