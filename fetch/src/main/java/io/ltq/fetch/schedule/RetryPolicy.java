package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.BACKOFF_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Decides which responses and failures lead to another request, or to a pause. Confined to the scheduler's event loop. */
final class RetryPolicy {
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int UNAUTHORIZED = 401;
    private static final int SERVICE_UNAVAILABLE = 503;
    private static final long MAX_RATE_LIMIT_PAUSE_MS = 600_000;
    /** A failing pod may be skipped for 5 s at most. */
    private static final long MAX_UNAVAILABLE_PAUSE_MS = 5000;

    private static final Set<Failure.Kind> NETWORK_FAILURES = EnumSet.of(
            Failure.Kind.UNREACHABLE, Failure.Kind.PATH_FAILED, Failure.Kind.INTERRUPTED, Failure.Kind.REFUSED);

    private final RunningClock clock;
    private final FetchCounters counters;
    private final WaiterOutcomes outcomes;
    private final PauseKeeper pauses;
    private final StragglerMonitor stragglers;

    RetryPolicy(
            RunningClock clock,
            FetchCounters counters,
            WaiterOutcomes outcomes,
            PauseKeeper pauses,
            StragglerMonitor stragglers) {
        this.clock = clock;
        this.counters = counters;
        this.outcomes = outcomes;
        this.pauses = pauses;
        this.stragglers = stragglers;
    }

    /** If {@code head} asks for the request to be repeated, ends it, retries its waiters and returns true. */
    boolean tryRetryResponse(PodRequest request, List<HeaderField> sentFields, ResponseHead head) {
        int status = head.getStatus();
        boolean isChallenge = request.token != null && request.token.acceptChallenge(request.url, sentFields, head);
        if (status == UNAUTHORIZED && (isChallenge || request.hasOutdatedCredential() || tryReplaceToken(request))) {
            retryWaiters(request, Reason.CREDENTIAL_REJECTED, status);
            return true;
        }
        if (status == TOO_MANY_REQUESTS
                || (status == SERVICE_UNAVAILABLE && head.getField(ResponseHead.Field.RETRY_AFTER) != null)) {
            long requestedMs = getRetryAfterMillis(head);
            long maxMs = status == TOO_MANY_REQUESTS ? MAX_RATE_LIMIT_PAUSE_MS : MAX_UNAVAILABLE_PAUSE_MS;
            pauses.startPause(
                    request,
                    status == TOO_MANY_REQUESTS ? Reason.POD_RATE_LIMIT : Reason.POD_UNAVAILABLE,
                    MILLISECONDS.toNanos(Math.min(requestedMs, maxMs)));
            counters.addCount(FetchCounter.PAUSES, 1);
            if (requestedMs <= maxMs) {
                retryWaiters(request, Reason.HTTP_ERROR, status);
                return true;
            }
        }
        return false;
    }

    void handleFailure(PodRequest request, Failure failure, boolean isAuthorized) {
        // A process without authority may itself be cut off from the network.
        if (NETWORK_FAILURES.contains(failure.kind()) && !isAuthorized) {
            request.endRequest(outcomes::resubmitWaiter);
            return;
        }
        FetchResult result = new FetchResult.Missed(getReason(failure.kind()), failure.httpStatus(), failure.detail());
        switch (failure.kind()) {
            case WITHDRAWN -> request.endRequest(outcomes::resubmitWaiter);
            case REFUSED, STALE_CONNECTION, INTERRUPTED ->
                request.endRequest(waiter -> retryBystander(waiter, failure.kind(), result));
            case PATH_FAILED ->
                request.endRequest(waiter -> {
                    // A retry can join a request that was written during the same outage.
                    if (waiter.joinedAtNanos - request.sentAtNanos > 0) {
                        retryBystander(waiter, failure.kind(), result);
                    } else {
                        outcomes.retryWaiter(waiter, result);
                    }
                });
            case UNREACHABLE -> {
                stragglers.recordUnreachable(request.pod);
                failWaiters(request, result);
            }
            case BLOCKED_ADDRESS, PROTOCOL_ERROR, TOO_LARGE -> failWaiters(request, result);
        }
    }

    private static Reason getReason(Failure.Kind kind) {
        return switch (kind) {
            case BLOCKED_ADDRESS -> Reason.BLOCKED_ADDRESS;
            case PROTOCOL_ERROR -> Reason.HTTP_ERROR;
            case TOO_LARGE -> Reason.TOO_LARGE;
            default -> Reason.UNREACHABLE;
        };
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

    private static boolean tryReplaceToken(PodRequest request) {
        return request.credential != null
                && request.credential.tokenSource().replaceToken(requireNonNull(request.token));
    }

    /** Retry-After is a number of seconds or an HTTP date (RFC 9110, section 10.2.3). */
    private long getRetryAfterMillis(ResponseHead head) {
        String value = head.getField(ResponseHead.Field.RETRY_AFTER);
        int seconds = ResponseHead.parseNumber(value);
        if (seconds >= 0) {
            return SECONDS.toMillis(seconds);
        }
        Date date = value == null ? null : DateFormatter.parseHttpDate(value);
        return date == null
                ? NANOSECONDS.toMillis(BACKOFF_NANOS)
                : Math.max(0, date.toInstant().toEpochMilli() - clock.getEpochMillis());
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
