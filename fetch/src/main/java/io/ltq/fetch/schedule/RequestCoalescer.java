package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.cache.ResponseCache;
import io.ltq.fetch.cache.UrlHistory;
import io.ltq.fetch.cache.UrlHistory.Visibility;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.schedule.PodRequest.State;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves a waiter from the cache or from an open request where the sharing rules allow, and otherwise decides which
 * request to make for it. Joining a request is a prediction; {@link PodResponse#canServe} has the last word.
 */
final class RequestCoalescer {
    /** With this many other credentials waiting for one URL, the next waiter tries it anonymously for all of them. */
    private static final int ANONYMOUS_ATTEMPT_THRESHOLD = 2;

    private static final long CONTENTION_NANOS = MILLISECONDS.toNanos(UrlHistory.REPETITION_WINDOW_MS);
    /** Below this demand per second, storing responses that nobody reads again costs too little to avoid. */
    private static final int SELECTIVE_CACHING_DEMAND = 3000;

    private final PodScheduler scheduler;
    private final RunningClock clock;
    private final ResponseCache cache;
    private final UrlHistory history;

    RequestCoalescer(PodScheduler scheduler, RunningClock clock, ResponseCache cache, UrlHistory history) {
        this.scheduler = scheduler;
        this.clock = clock;
        this.cache = cache;
        this.history = history;
    }

    /** Returns the new request that {@code waiter} needs, if any. {@code token} is null for an anonymous waiter. */
    @Nullable
    PodRequest attachWaiter(Pod pod, Waiter waiter, @Nullable AccessToken token) {
        waiter.joinedAtNanos = clock.getMonotonicNanos();
        PodResponse storedAnonymous =
                waiter.keepsFresh || pod.hasStoredResponse || history.wasStored(waiter.url, CredentialScope.ANONYMOUS)
                        ? cache.findResponse(waiter.url, CredentialScope.ANONYMOUS, waiter.location.rules())
                        : null;
        PodResponse storedOwn = token != null && history.wasStored(waiter.url, waiter.scope)
                ? cache.findResponse(waiter.url, waiter.scope, waiter.location.rules())
                : null;
        if (tryServeStored(waiter, storedOwn) || tryServeStored(waiter, storedAnonymous)) {
            return null;
        }
        PodRequest first = pod.findFirstRequest(waiter.url);
        if (token != null && tryJoin(first, pod, waiter, waiter.scope)) {
            return null;
        }
        boolean anonymous = token == null || shouldAttemptAnonymously(waiter, first, storedAnonymous);
        if (anonymous && tryJoin(first, pod, waiter, CredentialScope.ANONYMOUS)) {
            return null;
        }
        PodRequest request =
                new PodRequest(pod, waiter, anonymous ? null : token, anonymous ? storedAnonymous : storedOwn);
        if (anonymous) {
            classifyAnonymousRequest(request, first);
        }
        request.addWaiter(waiter);
        pod.addRequest(request);
        return request;
    }

    /** Ends {@code request}, and serves every waiter for its URL that may use {@code response}. */
    void publishResponse(PodRequest request, PodResponse response) {
        boolean conclusive = !(response.result() instanceof FetchResult.Missed);
        boolean stored = conclusive && updateCache(request, response);
        history.recordResponse(request.url, response, stored);
        PodRequest other = removeRequest(request);
        request.removeAllWaiters(waiter -> {
            if (canServe(response, waiter)) {
                serveWaiter(waiter, response);
            } else {
                waiter.requiresCredential |= !response.scope().equals(waiter.scope) && !response.canStandIn();
                scheduler.outcomes.resubmitWaiter(waiter);
            }
        });
        while (conclusive && other != null) {
            PodRequest next = other.nextForUrl;
            removeWaiters(other, waiter -> canServe(response, waiter), waiter -> serveWaiter(waiter, response));
            other = next;
        }
    }

    /** Removes waiters as {@link PodRequest#removeWaiters} does, and ends a queued request that has none left. */
    void removeWaiters(PodRequest request, Predicate<Waiter> filter, Consumer<Waiter> receiver) {
        request.removeWaiters(filter, receiver);
        if (!request.hasWaiters() && request.state == State.QUEUED) {
            removeRequest(request);
        }
    }

    /** Ends {@code request} without a response and passes its waiters to {@code receiver}. */
    void endRequest(PodRequest request, Consumer<Waiter> receiver) {
        removeRequest(request);
        request.removeAllWaiters(receiver);
    }

    /** Returns the first of the other open requests for the same URL. */
    private @Nullable PodRequest removeRequest(PodRequest request) {
        request.state = State.ENDED;
        return request.pod.removeRequest(request);
    }

    private boolean canServe(PodResponse response, Waiter waiter) {
        return response.canServe(waiter.scope, waiter.requester.context, clock.getMonotonicNanos());
    }

    private void serveWaiter(Waiter waiter, PodResponse response) {
        if (waiter.priority.isNearSeed()) {
            scheduler.refresher.recordUse(waiter, response);
        }
        scheduler.outcomes.completeWaiter(waiter, response.result());
    }

    private boolean tryServeStored(Waiter waiter, @Nullable PodResponse stored) {
        if (stored == null) {
            return false;
        }
        clock.updateTime();
        if (!canServe(stored, waiter)) {
            return false;
        }
        scheduler.counters.addCount(FetchCounter.CACHE_HITS, 1);
        serveWaiter(waiter, stored);
        return true;
    }

    /** Joins the oldest request of {@code scope} that was not sent before the waiter's query was accepted. */
    private boolean tryJoin(@Nullable PodRequest first, Pod pod, Waiter waiter, CredentialScope scope) {
        PodRequest joined = null;
        for (PodRequest request = first; request != null; request = request.nextForUrl) {
            boolean fresh = request.state != State.SENT
                    || request.sentAtNanos - waiter.requester.context.acceptedAtNanos() >= 0;
            fresh &= request.revalidated == null
                    || request.revalidated.canRevalidate(waiter.requester.context, clock.getMonotonicNanos());
            if (fresh && request.pod.equals(pod) && request.scope.equals(scope)) {
                joined = request;
            }
        }
        if (joined == null) {
            return false;
        }
        joined.addWaiter(waiter);
        scheduler.counters.addCount(FetchCounter.COALESCED, 1);
        if (scope.isAnonymous() && !joined.user.equals(waiter.requester.context.user())) {
            pod.contendedUntilNanos = clock.getNanos() + CONTENTION_NANOS;
            if (joined.state == State.QUEUED && !joined.shared) {
                requireNonNull(pod.queue).shareRequest(joined);
            }
        }
        scheduler.dispatcher.onWaiterJoined(joined, waiter);
        return true;
    }

    private boolean shouldAttemptAnonymously(
            Waiter waiter, @Nullable PodRequest first, @Nullable PodResponse storedAnonymous) {
        Visibility visibility = waiter.requiresCredential ? Visibility.RESTRICTED : history.getVisibility(waiter.url);
        if (visibility != Visibility.UNKNOWN) {
            return visibility == Visibility.PUBLIC;
        }
        if (storedAnonymous != null && storedAnonymous.canStandIn()) {
            return true;
        }
        int requestCount = 0;
        for (PodRequest request = first; request != null; request = request.nextForUrl) {
            if (request.shared || ++requestCount >= ANONYMOUS_ATTEMPT_THRESHOLD) {
                return true;
            }
        }
        return false;
    }

    private void classifyAnonymousRequest(PodRequest request, @Nullable PodRequest first) {
        boolean repeated = history.getResponseAgeMillis(request.url) < UrlHistory.REPETITION_WINDOW_MS;
        for (PodRequest other = first; other != null; other = other.nextForUrl) {
            if (other.scope.isAnonymous()) {
                repeated = true;
                request.pod.contendedUntilNanos = clock.getNanos() + CONTENTION_NANOS;
            }
        }
        request.paced = repeated && clock.getNanos() < request.pod.contendedUntilNanos;
        request.shared = request.paced || first != null;
    }

    /** Returns whether {@code response} was stored. */
    private boolean updateCache(PodRequest request, PodResponse response) {
        boolean keptFresh = request.keepsFresh
                && response.canStandIn()
                && response.directives().lifetimeSeconds() > 0;
        boolean admitted = response.directives().storable()
                && (keptFresh
                        || history.predictsReuse(request.url, response)
                        || scheduler.getDemandPerSecond() < SELECTIVE_CACHING_DEMAND);
        if (admitted) {
            cache.storeResponse(request.url, response);
            // Documents near seeds are always looked up, so the pod's other documents need not be.
            request.pod.hasStoredResponse |= !keptFresh;
        } else if (request.stored != null) {
            cache.removeResponse(request.url, request.scope);
        }
        return admitted;
    }
}
