package io.ltq.cluster.peer;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.PodLocator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request to the owner of its pod. A request without a reachable owner waits here, as fault delay, and
 * never fails. Thread-safe.
 */
final class RequestRouter {
    /** Looks up the connection with a member. */
    @FunctionalInterface
    interface SenderLookup {
        @Nullable
        RequestSender findSender(Member member);
    }

    /** What depends on the policy. The cache does, because a new policy may block an origin. */
    private record PolicyState(PodLocator locator, HotDocumentCache hotDocuments) {
        PolicyState(FetchPolicy policy, long maxCacheBytes) {
            this(PodLocator.of(policy), new HotDocumentCache(maxCacheBytes));
        }
    }

    private record WaitingRequest(OpenRequest request, long sinceNanos) {}

    private final TransportContext context;
    private final Membership membership;
    private final SenderLookup senders;
    private final long maxCacheBytes;
    private final Map<Long, ClusterSession> sessions = new ConcurrentHashMap<>();

    /** Bounded by the open requests of this node's queries. */
    private final BlockingQueue<WaitingRequest> waitingRequests = new LinkedBlockingQueue<>();

    private volatile PolicyState policyState;

    RequestRouter(TransportContext context, SenderLookup senders, long maxCacheBytes) {
        this.context = context;
        this.membership = context.membership();
        this.senders = senders;
        this.maxCacheBytes = maxCacheBytes;
        this.policyState = new PolicyState(membership.getPolicy(), maxCacheBytes);
    }

    void addSession(ClusterSession session) {
        sessions.put(session.getId(), session);
    }

    void removeSession(ClusterSession session) {
        sessions.remove(session.getId());
    }

    @Nullable
    ClusterSession findSession(long sessionId) {
        return sessions.get(sessionId);
    }

    Collection<ClusterSession> getSessions() {
        return sessions.values();
    }

    /** Routes requests of {@code session}. Each owner's connection is looked up and locked once for all its requests. */
    void routeRequests(ClusterSession session, List<OpenRequest> requests) {
        PolicyState state = policyState;
        FetchContext fetchContext = session.getContext();
        long nowNanos = context.time().getNanos();
        state.hotDocuments().prefetchSlots(requests, fetchContext.predicates());
        // Equal members that are not the same instance only split a batch.
        IdentityHashMap<@Nullable Member, List<OpenRequest>> requestsByOwner = new IdentityHashMap<>();
        for (OpenRequest request : requests) {
            Fetched cached = state.hotDocuments().findDocument(request.url, fetchContext.predicates());
            if (cached != null && HotDocumentCache.isFresh(cached, fetchContext.maxAgeSeconds(), nowNanos)) {
                context.counters().addCount(PeerCounter.HOT_CACHE_HITS, 1);
                session.deliverResult(request.requestId, cached);
            } else {
                int shard = state.locator().getShard(request.url);
                membership.countRequest(shard);
                Member owner = membership.getOwner(shard);
                requestsByOwner
                        .computeIfAbsent(owner, unused -> new ArrayList<>())
                        .add(request);
            }
        }
        requestsByOwner.forEach((owner, batch) -> sendRequests(owner, session, batch));
    }

    /** Delivers the result that another node fetched. */
    void completeRequest(OpenRequest request, FetchResult result) {
        if (result instanceof Fetched document) {
            policyState
                    .hotDocuments()
                    .offerDocument(request.url, request.session.getContext().predicates(), document);
        }
        request.session.deliverResult(request.requestId, result);
    }

    /** Takes back a request that its owner returned or lost. It waits for a change, since views may still disagree. */
    void retryRequest(OpenRequest request) {
        context.counters().addCount(PeerCounter.REQUESTS_REROUTED, 1);
        deferRequest(request);
    }

    /** Follows the policy and routes the waiting requests. One thread calls it, periodically and after each change. */
    void processChanges() {
        FetchPolicy policy = membership.getPolicy();
        if (!policy.equals(policyState.locator().getPolicy())) {
            policyState = new PolicyState(policy, maxCacheBytes);
        }
        policyState.hotDocuments().evictExpiredDocuments(context.time().getNanos());
        sessions.values().forEach(ClusterSession::recordLocalDelay);
        routeWaitingRequests();
    }

    private void sendRequests(@Nullable Member owner, ClusterSession session, List<OpenRequest> requests) {
        RequestSender sender = owner == null ? null : senders.findSender(owner);
        if (sender != null) {
            sender.sendRequests(session, requests);
        } else if (membership.getSelf().equals(owner)) {
            session.requestLocally(requests);
        } else {
            requests.forEach(this::deferRequest);
        }
    }

    private void deferRequest(OpenRequest request) {
        waitingRequests.add(new WaitingRequest(request, context.time().getNanos()));
    }

    private void routeWaitingRequests() {
        List<WaitingRequest> batch = new ArrayList<>();
        waitingRequests.drainTo(batch);
        batch.stream()
                .filter(waiting -> !waiting.request().session.isClosed())
                .collect(Collectors.groupingBy(waiting -> waiting.request().session))
                .forEach((session, waiting) -> {
                    session.recordFaultDelay(
                            context.time().getNanos() - waiting.get(0).sinceNanos());
                    routeRequests(
                            session,
                            waiting.stream().map(WaitingRequest::request).toList());
                });
    }
}
