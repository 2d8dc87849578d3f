package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.cache.ResponseCache;
import io.ltq.fetch.cache.UrlHistory;
import io.ltq.fetch.cache.UrlHistory.Visibility;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.schedule.PodRequest.State;
import org.jspecify.annotations.Nullable;

/**
 * Serves a waiter from the cache or from an open request where the sharing rules allow, and otherwise decides which
 * request to make for it. Joining a request is a prediction; {@link PodResponse#canServe} has the last word. Confined to
 * the scheduler's event loop.
 */
final class RequestCoalescer {
    /** With this many other credentials waiting for one URL, the next waiter tries it anonymously for all of them. */
    private static final int ANONYMOUS_ATTEMPT_THRESHOLD = 2;

    private final RunningClock clock;
    private final FetchCounters counters;
    private final DemandMeter demand;
    private final WaiterOutcomes outcomes;
    private final CacheRefresher refresher;
    private final ResponseCache cache;
    private final UrlHistory history;
    private final RequestIndex requests;
    private final int selectiveCachingDemand;

    RequestCoalescer(
            RunningClock clock,
            FetchCounters counters,
            DemandMeter demand,
            WaiterOutcomes outcomes,
            CacheRefresher refresher,
            ResponseCache cache,
            UrlHistory history,
            RequestIndex requests,
            int selectiveCachingDemand) {
        this.clock = clock;
        this.counters = counters;
        this.demand = demand;
        this.outcomes = outcomes;
        this.refresher = refresher;
        this.cache = cache;
        this.history = history;
        this.requests = requests;
        this.selectiveCachingDemand = selectiveCachingDemand;
    }

    /** Completes {@code waiter} with a stored response if there is one that may serve it, and returns whether there is. */
    boolean tryServeStored(Waiter waiter) {
        if (waiter.requester.context.bypassesCaches()) {
            return false;
        }
        return (!waiter.scope.isAnonymous() && tryServeStored(waiter, waiter.scope))
                || tryServeStored(waiter, CredentialScope.ANONYMOUS);
    }

    /**
     * Returns whether {@code waiter} should be served by an anonymous request. For a waiter that accepts an anonymous copy,
     * false means that none is to be expected.
     */
    boolean prefersAnonymous(Pod pod, Waiter waiter) {
        if (waiter.scope.isAnonymous() || waiter.wasRejected) {
            return true;
        }
        int requestCount = 0;
        for (PodRequest open = requests.findFirstRequest(pod, waiter.url, waiter.urlHash);
                open != null;
                open = RequestIndex.findNextRequest(open)) {
            if (open.scope.equals(waiter.scope) && !waiter.acceptsAnonymousCopy && canJoin(open, waiter)) {
                return false;
            }
            requestCount += open.shared ? ANONYMOUS_ATTEMPT_THRESHOLD : 1;
        }
        boolean isContended = requestCount >= ANONYMOUS_ATTEMPT_THRESHOLD;
        Visibility visibility = history.getVisibility(waiter.url);
        waiter.hasAnonymousCopy = visibility == Visibility.READABLE;
        if (visibility == Visibility.UNKNOWN) {
            PodResponse stored = findStored(waiter, CredentialScope.ANONYMOUS);
            if (waiter.acceptsAnonymousCopy) {
                return (stored != null && stored.isAnonymousDocument())
                        || findJoinable(pod, waiter, CredentialScope.ANONYMOUS) != null;
            }
            return !waiter.requiresCredential
                    && (isContended
                            || waiter.url.representation() == Representation.JSON_LD_CONTEXT
                            || (stored != null && stored.canStandIn()));
        }
        if (visibility != Visibility.SHARED && isContended && history.tryBeginRecheck(waiter.url)) {
            // It will probably fail again, so no query waits for it.
            outcomes.resubmitWaiter(Waiter.createInternal(
                    waiter.url, waiter.locator, FetchPriority.NEAR_SEED, clock, (requestId, result) -> {}));
        }
        return waiter.acceptsAnonymousCopy
                ? visibility != Visibility.RESTRICTED
                : visibility == Visibility.SHARED && !waiter.requiresCredential;
    }

    /** Adds {@code waiter} to an open request of {@code scope} that can serve it, if there is one, and returns that. */
    @Nullable
    PodRequest joinRequest(Pod pod, Waiter waiter, CredentialScope scope) {
        PodRequest joined = findJoinable(pod, waiter, scope);
        if (joined != null) {
            joined.addWaiter(waiter);
            counters.addCount(FetchCounter.COALESCED, 1);
            if (scope.isAnonymous() && !waiter.hasUser(joined.user)) {
                recordContention(pod);
            }
        }
        return joined;
    }

    /** Creates a request for {@code waiter}; an anonymous one if {@code token} is null. */
    PodRequest createRequest(Pod pod, Waiter waiter, @Nullable AccessToken token) {
        PodResponse stored = findStored(waiter, token == null ? CredentialScope.ANONYMOUS : waiter.scope);
        boolean revalidates = stored != null
                && stored.canRevalidate(waiter.requester.context, clock.getMonotonicNanos())
                && stored.findValidator() != null;
        PodRequest request = new PodRequest(requests, pod, waiter, token, revalidates ? stored : null);
        request.replacesStored = stored != null;
        if (request.isForIssuer()) {
            request.shared = request.isForListedIssuer();
        } else if (token == null) {
            classifyAnonymousRequest(request);
        }
        request.addWaiter(waiter);
        requests.addRequest(request);
        return request;
    }

    /** Ends {@code request}, and serves every waiter for its URL that may use {@code response}. */
    void publishResponse(PodRequest request, PodResponse response) {
        publishResponse(request, response, null);
    }

    /** {@code podBody} is present if {@code response} has only its projection for {@link PodRequest#findSoleWaiter}. */
    void publishResponse(PodRequest request, PodResponse response, @Nullable Body podBody) {
        boolean conclusive = !(response.result() instanceof FetchResult.Missed);
        if (conclusive) {
            updateCache(request, response, podBody);
        }
        history.recordResponse(request.url, response);
        for (Waiter waiter = request.endRequest(), next; waiter != null; waiter = next) {
            next = waiter.unlinkNext();
            if (canServe(response, waiter)) {
                if (request.bypassesCaches && conclusive && !waiter.scope.isAnonymous()) {
                    // The user's next query would otherwise get the old version from the other scope.
                    cache.removeResponse(
                            request.url, request.scope.isAnonymous() ? waiter.scope : CredentialScope.ANONYMOUS);
                }
                serveWaiter(waiter, response);
            } else if (waiter.acceptsAnonymousCopy && !response.isAnonymousDocument()) {
                outcomes.skipWaiter(waiter, Reason.POD_RATE_LIMIT);
            } else {
                waiter.requiresCredential |= !response.scope().equals(waiter.scope) && !response.canStandIn();
                outcomes.resubmitWaiter(waiter);
            }
        }
        Pod pod = request.pod;
        for (PodRequest other = conclusive ? requests.findFirstRequest(pod, request.url, request.urlHash) : null, next;
                other != null;
                other = next) {
            next = RequestIndex.findNextRequest(other);
            if (request.bypassesCaches || !other.bypassesCaches) {
                other.removeWaiters(waiter -> canServe(response, waiter), waiter -> serveWaiter(waiter, response));
            }
        }
    }

    private boolean canServe(PodResponse response, Waiter waiter) {
        CredentialScope scope = waiter.acceptsAnonymousCopy && response.isAnonymousDocument()
                ? CredentialScope.ANONYMOUS
                : waiter.scope;
        return response.canServe(scope, waiter.requester.context, clock.getMonotonicNanos());
    }

    private void serveWaiter(Waiter waiter, PodResponse response) {
        FetchResult result = response.result();
        PredicateSet predicates = waiter.getPredicates();
        if (predicates != null
                && result instanceof FetchResult.Fetched document
                && document.projection() == null
                && !waiter.requester.isClosed()) {
            result = cache.projectDocument(
                    waiter.url,
                    response.scope(),
                    document,
                    predicates,
                    () -> outcomes.projectDocument(waiter, document));
        }
        if (waiter.priority.isNearSeed()) {
            refresher.recordUse(waiter, response);
        }
        if (waiter.acceptsAnonymousCopy && !response.scope().equals(waiter.scope) && !response.canStandIn()) {
            counters.addCount(FetchCounter.ANONYMOUS_COPIES, 1);
            outcomes.completeWaiter(waiter, ((FetchResult.Fetched) result).asAnonymousCopy());
        } else {
            outcomes.completeWaiter(waiter, result);
        }
    }

    private boolean tryServeStored(Waiter waiter, CredentialScope scope) {
        PodResponse stored = findStored(waiter, scope);
        if (stored == null) {
            return false;
        }
        clock.updateTime();
        if (!canServe(stored, waiter)) {
            return false;
        }
        counters.addCount(FetchCounter.CACHE_HITS, 1);
        serveWaiter(waiter, stored);
        return true;
    }

    private @Nullable PodResponse findStored(Waiter waiter, CredentialScope scope) {
        return cache.findResponse(waiter.url, scope, waiter.location.rules());
    }

    /** Prefers the request that was sent first, because its response comes first. */
    private @Nullable PodRequest findJoinable(Pod pod, Waiter waiter, CredentialScope scope) {
        PodRequest best = null;
        for (PodRequest open = requests.findFirstRequest(pod, waiter.url, waiter.urlHash);
                open != null;
                open = RequestIndex.findNextRequest(open)) {
            if (open.scope.equals(scope) && canJoin(open, waiter) && (best == null || wasSentBefore(open, best))) {
                best = open;
            }
        }
        return best;
    }

    private boolean canJoin(PodRequest request, Waiter waiter) {
        FetchContext context = waiter.requester.context;
        return (request.state != State.SENT || request.sentAtNanos - context.acceptedAtNanos() >= 0)
                && (request.bypassesCaches || !context.bypassesCaches())
                && (request.revalidated == null
                        || request.revalidated.canRevalidate(context, clock.getMonotonicNanos()));
    }

    private static boolean wasSentBefore(PodRequest request, PodRequest other) {
        return request.state == State.SENT
                && (other.state != State.SENT || request.sentAtNanos - other.sentAtNanos < 0);
    }

    private void classifyAnonymousRequest(PodRequest request) {
        Pod pod = request.pod;
        PodRequest first = requests.findFirstRequest(pod, request.url, request.urlHash);
        boolean repeated = history.getResponseAgeMillis(request.url) < UrlHistory.REPETITION_WINDOW_MS;
        for (PodRequest other = first; other != null; other = RequestIndex.findNextRequest(other)) {
            if (other.scope.isAnonymous()) {
                repeated = true;
                recordContention(pod);
            }
        }
        request.paced = repeated && clock.getNanos() < pod.contendedUntilNanos;
        request.shared = request.paced || first != null;
    }

    private void recordContention(Pod pod) {
        pod.contendedUntilNanos = clock.getNanos() + MILLISECONDS.toNanos(UrlHistory.REPETITION_WINDOW_MS);
    }

    private void updateCache(PodRequest request, PodResponse response, @Nullable Body podBody) {
        boolean keptFresh = request.keepsFresh
                && response.canStandIn()
                && response.directives().lifetimeSeconds() > 0;
        if (response.directives().storable()
                && (keptFresh
                        || (response.canStandIn() && request.pod.hasBacklog())
                        || history.predictsReuse(request.url, response)
                        || demand.getDemandPerSecond() < selectiveCachingDemand)) {
            cache.storeResponse(request.url, podBody == null ? response : response.withBody(podBody.toByteArray()));
            if (response.result() instanceof FetchResult.Fetched document && document.projection() != null) {
                cache.projectDocument(request.url, request.scope, document, document.projection(), () -> document);
            }
        } else if (request.replacesStored) {
            cache.removeResponse(request.url, request.scope);
        }
    }
}
