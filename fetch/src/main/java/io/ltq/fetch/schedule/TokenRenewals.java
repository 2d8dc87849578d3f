package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.ResponseHead;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Detects responses to an expired token, and holds their waiters until the session gets another credential. Many pods
 * treat such a token as none, so that their response says nothing about what the user may read. Confined to the
 * scheduler's event loop.
 */
final class TokenRenewals {
    /** How long after a token's expiry its renewal may arrive. */
    private static final long RENEWAL_TIMEOUT_MS = 5000;

    /** Servers update the value of their Date field once a second, so it can be that much too early. */
    private static final long DATE_RESOLUTION_MS = 1000;

    private record ExpiredCredential(Requester requester, CredentialScope tokenScope) {
        boolean isObsolete() {
            var current = requester.credential;
            return requester.isClosed()
                    || current == null
                    || !current.tokenScope().equals(tokenScope);
        }
    }

    private record HeldWaiter(Waiter waiter, FetchResult finalResult) {}

    /** {@code deadlineNanos} is on the running clock. */
    private record Hold(long deadlineNanos, List<HeldWaiter> waiters) {}

    private final RunningClock clock;
    private final WaiterOutcomes outcomes;
    private final Map<ExpiredCredential, Hold> holds = new HashMap<>();

    TokenRenewals(RunningClock clock, WaiterOutcomes outcomes) {
        this.clock = clock;
        this.outcomes = outcomes;
    }

    /**
     * Returns whether the pod may have sent {@code head} because {@code token} has expired. The pod's clock decides. For a
     * response that refuses nothing, this node's must agree, since a pod that checks no token may have any time.
     */
    boolean isResponseToExpiredToken(@Nullable AccessToken token, ResponseHead head) {
        return token != null
                && token.getExpiryMillis() != Long.MAX_VALUE
                && (clock.getEpochMillis() >= token.getExpiryMillis() || isRefusal(head.getStatus()))
                && getPodMillis(token, head) >= token.getExpiryMillis();
    }

    /** Ends {@code request}, for whose {@code token} and {@code head} {@link #isResponseToExpiredToken} holds. */
    void holdWaiters(PodRequest request, AccessToken token, ResponseHead head) {
        long expiryMillis = Math.max(0, token.getExpiryMillis());
        long remainingMs = Math.max(0, RENEWAL_TIMEOUT_MS - (getPodMillis(token, head) - expiryMillis));
        long deadlineNanos = clock.getNanos() + MILLISECONDS.toNanos(remainingMs);
        FetchResult finalResult = new FetchResult.Missed(
                Reason.CREDENTIAL_REJECTED,
                head.getStatus(),
                "The token expired at " + Instant.ofEpochMilli(expiryMillis) + " and was not renewed");
        request.endRequest(waiter -> holds.computeIfAbsent(
                        new ExpiredCredential(
                                waiter.requester,
                                requireNonNull(request.credential).tokenScope()),
                        unused -> new Hold(deadlineNanos, new ArrayList<>()))
                .waiters()
                .add(new HeldWaiter(waiter, finalResult)));
    }

    /** Schedules the waiters that have another credential again, and fails those whose renewal is overdue. */
    void releaseWaiters() {
        holds.entrySet().removeIf(entry -> {
            Hold hold = entry.getValue();
            if (entry.getKey().isObsolete()) {
                hold.waiters().forEach(held -> outcomes.resubmitWaiter(held.waiter()));
            } else if (clock.getNanos() >= hold.deadlineNanos()) {
                hold.waiters().forEach(held -> outcomes.completeWaiter(held.waiter(), held.finalResult()));
            } else {
                return false;
            }
            return true;
        });
    }

    private static boolean isRefusal(int status) {
        return status == 401 || status == 403 || status == 404;
    }

    /** Returns the latest time that the pod's clock may have shown, or this node's time if the expiry is on that clock. */
    private long getPodMillis(AccessToken token, ResponseHead head) {
        Instant date = token.statesExpiry() ? head.getTime(ResponseHead.Field.DATE) : null;
        return date == null ? clock.getEpochMillis() : date.toEpochMilli() + DATE_RESOLUTION_MS;
    }
}
