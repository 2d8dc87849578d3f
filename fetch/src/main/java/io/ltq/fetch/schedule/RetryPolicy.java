package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.BACKOFF_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Decides which responses and failures lead to another request, or to a pause. Confined to the scheduler's event loop. */
final class RetryPolicy {
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int UNAUTHORIZED = 401;
    private static final int SERVICE_UNAVAILABLE = 503;

    private static final Set<Failure.Kind> NETWORK_FAILURES = EnumSet.of(
            Failure.Kind.UNREACHABLE, Failure.Kind.PATH_FAILED, Failure.Kind.INTERRUPTED, Failure.Kind.REFUSED);

    /** How a request over HTTP/1.1 fails at a server that has only HTTP/2. */
    private static final Set<Failure.Kind> PROTOCOL_MISMATCHES =
            EnumSet.of(Failure.Kind.UNREACHABLE, Failure.Kind.PROTOCOL_ERROR);

    private final RunningClock clock;
    private final FetchCounters counters;
    private final WaiterOutcomes outcomes;
    private final PauseKeeper pauses;
    private final StragglerMonitor stragglers;
    private final TokenRenewals renewals;

    RetryPolicy(
            RunningClock clock,
            FetchCounters counters,
            WaiterOutcomes outcomes,
            PauseKeeper pauses,
            StragglerMonitor stragglers,
            TokenRenewals renewals) {
        this.clock = clock;
        this.counters = counters;
        this.outcomes = outcomes;
        this.pauses = pauses;
        this.stragglers = stragglers;
        this.renewals = renewals;
    }

    /** If the {@code head} from {@code pod} asks for the request to be repeated, ends it, retries its waiters and returns true. */
    boolean tryRetryResponse(PodRequest request, Pod pod, List<HeaderField> sentFields, ResponseHead head) {
        int status = head.getStatus();
        boolean isChallenge = request.token != null && request.token.acceptChallenge(request.url, sentFields, head);
        boolean isExpired = status < TOO_MANY_REQUESTS && renewals.isResponseToExpiredToken(request.token, head);
        boolean isTokenIgnored = request.token != null && reportsIgnoredToken(head);
        if (isChallenge
                || ((status == UNAUTHORIZED || isTokenIgnored) && request.hasWaiterWithOtherToken())
                || (isExpired && request.hasOutdatedCredential())) {
            retryAfterRefusal(request, status);
            return true;
        }
        boolean asksForPause = status == TOO_MANY_REQUESTS
                || (status == SERVICE_UNAVAILABLE && head.getField(ResponseHead.Field.RETRY_AFTER) != null);
        // A token without a valid signature causes a request to a listed issuer, and must not pause its pod.
        if (asksForPause && !request.isForListedIssuer()) {
            long requestedNanos = status == SERVICE_UNAVAILABLE && request.isForIssuer()
                    ? Math.min(getRetryAfterNanos(head), PauseKeeper.BYSTANDER_PAUSE_NANOS)
                    : getRetryAfterNanos(head);
            pauses.startPause(
                    pod,
                    request,
                    status == TOO_MANY_REQUESTS ? Reason.POD_RATE_LIMIT : Reason.POD_UNAVAILABLE,
                    Math.min(requestedNanos, SharedPauses.MAX_PAUSE_NANOS));
            counters.addCount(FetchCounter.PAUSES, 1);
            if (requestedNanos <= SharedPauses.MAX_PAUSE_NANOS) {
                retryWaiters(request, Reason.HTTP_ERROR, status);
                return true;
            }
        }
        if (isExpired) {
            renewals.holdWaiters(request, requireNonNull(request.token), head);
        } else if (isTokenIgnored) {
            failWaiters(
                    request,
                    new FetchResult.Missed(
                            Reason.CREDENTIAL_REJECTED, status, "The server's WWW-Authenticate reports invalid_token"));
        } else if (status == UNAUTHORIZED && request.token != null && !request.isForIssuer()) {
            // A server that knows no such token may reject it even for a public document.
            request.endRequest(waiter -> {
                waiter.wasRejected = true;
                waiter.acceptsAnonymousCopy = true;
                outcomes.resubmitWaiter(waiter);
            });
            return true;
        }
        return isExpired || isTokenIgnored;
    }

    /** A server that answers as if to an anonymous request may still report the token's defect (RFC 6750, section 3). */
    private static boolean reportsIgnoredToken(ResponseHead head) {
        String challenge = head.getField(ResponseHead.Field.WWW_AUTHENTICATE);
        return challenge != null
                && head.getStatus() != UNAUTHORIZED
                && head.getStatus() < TOO_MANY_REQUESTS
                && challenge.contains("invalid_token");
    }

    void handleFailure(PodRequest request, Failure failure, boolean isAuthorized) {
        boolean wasSent = request.state == PodRequest.State.SENT;
        // A process without authority may itself be cut off from the network.
        if (!isAuthorized && (NETWORK_FAILURES.contains(failure.kind()) || failure.kind() == Failure.Kind.WITHDRAWN)) {
            request.endRequest(this::resubmitAfterAuthorityLoss);
            return;
        }
        FetchResult.Missed result =
                new FetchResult.Missed(getReason(failure.kind()), failure.httpStatus(), failure.detail());
        if (request.requiresHttp1 && PROTOCOL_MISMATCHES.contains(failure.kind())) {
            retryWithProtocol(request, false, result);
            return;
        }
        switch (failure.kind()) {
            case WITHDRAWN -> request.endRequest(outcomes::resubmitWaiter);
            case HTTP_1_REQUIRED -> retryWithProtocol(request, true, result);
            case REFUSED, STALE_CONNECTION, INTERRUPTED ->
                request.endRequest(waiter -> retryBystander(waiter, failure.kind(), result));
            case PATH_FAILED ->
                request.endRequest(waiter -> {
                    waiter.markSilence();
                    // A retry can join a request that was written during the same outage.
                    if (waiter.joinedAtNanos - request.sentAtNanos > 0) {
                        retryBystander(waiter, failure.kind(), result);
                    } else {
                        outcomes.retryWaiter(waiter, result);
                    }
                });
            case UNREACHABLE -> {
                // A server may reset the requests for some documents and serve all others.
                if (wasSent) {
                    failWaiters(request, result);
                } else {
                    failWaitersOfAttempt(request, clock.getMonotonicNanos() - failure.attemptAgeNanos(), result);
                }
            }
            case BLOCKED_ADDRESS, PROTOCOL_ERROR, TOO_LARGE -> failWaiters(request, result);
        }
    }

    /** The server may have started since the attempt at {@code startNanos}, so queries that were accepted later get another. */
    private void failWaitersOfAttempt(PodRequest request, long startNanos, FetchResult result) {
        stragglers.recordUnreachable(request.pod, startNanos);
        request.removeWaiters(
                waiter -> waiter.requester.context.acceptedAtNanos() - startNanos > 0, outcomes::resubmitWaiter);
        failWaiters(request, result);
    }

    /** The waiter goes to the end of a queue again, so the time since it joined the pod is fault delay. */
    private void resubmitAfterAuthorityLoss(Waiter waiter) {
        long nowNanos = clock.getMonotonicNanos();
        waiter.requester.recordFaultDelay(nowNanos - waiter.joinedAtNanos, nowNanos);
        outcomes.resubmitWaiter(waiter);
    }

    private static Reason getReason(Failure.Kind kind) {
        return switch (kind) {
            case BLOCKED_ADDRESS -> Reason.BLOCKED_ADDRESS;
            case PROTOCOL_ERROR -> Reason.HTTP_ERROR;
            case TOO_LARGE -> Reason.TOO_LARGE;
            default -> Reason.UNREACHABLE;
        };
    }

    private void retryWithProtocol(PodRequest request, boolean requiresHttp1, FetchResult.Missed failure) {
        FetchResult finalResult = requiresHttp1
                ? failure
                : new FetchResult.Missed(
                        Reason.UNREACHABLE,
                        failure.httpStatus(),
                        "The server requires HTTP/1.1, which failed: " + failure.detail());
        request.endRequest(waiter -> {
            waiter.requiresHttp1 = requiresHttp1;
            outcomes.retryWaiter(waiter, finalResult);
        });
    }

    /** A failure that the request is not known to have caused uses up no retry before the query's deadline. */
    private void retryBystander(Waiter waiter, Failure.Kind kind, FetchResult finalResult) {
        waiter.requiresNewConnection = kind == Failure.Kind.STALE_CONNECTION;
        waiter.interruptionCount += kind == Failure.Kind.INTERRUPTED ? 1 : 0;
        if (clock.getMonotonicNanos() - waiter.requester.getDeadlineNanos() < 0) {
            counters.addCount(FetchCounter.RETRIES, 1);
            outcomes.resubmitWaiter(waiter);
        } else {
            outcomes.retryWaiter(waiter, finalResult);
        }
    }

    /** Retry-After is a number of seconds or an HTTP date (RFC 9110, section 10.2.3), which is on the server's clock. */
    private long getRetryAfterNanos(ResponseHead head) {
        int seconds = head.getNumber(ResponseHead.Field.RETRY_AFTER);
        if (seconds >= 0) {
            return SECONDS.toNanos(seconds);
        }
        Instant end = head.getTime(ResponseHead.Field.RETRY_AFTER);
        Instant now =
                requireNonNullElse(head.getTime(ResponseHead.Field.DATE), Instant.ofEpochMilli(clock.getEpochMillis()));
        return end == null ? BACKOFF_NANOS : MILLISECONDS.toNanos(Math.max(0, end.toEpochMilli() - now.toEpochMilli()));
    }

    /** A waiter that joined with another token of the same client uses up no retry, because its token was not sent. */
    private void retryAfterRefusal(PodRequest request, int status) {
        FetchResult finalResult = ResponseInterpreter.describeStatus(Reason.CREDENTIAL_REJECTED, status);
        request.endRequest(waiter -> {
            if (requireNonNull(request.credential).isOtherTokenOfClient(waiter.credential)) {
                outcomes.resubmitWaiter(waiter);
            } else {
                outcomes.retryWaiter(waiter, finalResult);
            }
        });
    }

    private void retryWaiters(PodRequest request, Reason finalReason, int status) {
        FetchResult finalResult = ResponseInterpreter.describeStatus(finalReason, status);
        request.endRequest(waiter -> outcomes.retryWaiter(waiter, finalResult));
    }

    private void failWaiters(PodRequest request, FetchResult result) {
        counters.addCount(FetchCounter.FAILURES, 1);
        request.endRequest(waiter -> outcomes.completeWaiter(waiter, result));
    }
}
