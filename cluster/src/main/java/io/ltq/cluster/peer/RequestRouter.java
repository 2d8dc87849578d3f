package io.ltq.cluster.peer;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.PodLocator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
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
        PolicyState(FetchPolicy policy) {
            this(PodLocator.of(policy), new HotDocumentCache());
        }
    }

    private record WaitingRequest(OpenRequest request, long sinceNanos) {}

    private final TransportContext context;
    private final Membership membership;
    private final SenderLookup senders;
    private final Map<Long, ClusterSession> sessions = new ConcurrentHashMap<>();

    /** Bounded by the open requests of this node's queries. */
    private final BlockingQueue<WaitingRequest> waitingRequests = new LinkedBlockingQueue<>();

    private volatile PolicyState policyState;

    RequestRouter(TransportContext context, SenderLookup senders) {
        this.context = context;
        this.membership = context.membership();
        this.senders = senders;
        this.policyState = new PolicyState(membership.getPolicy());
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

    /** The caller must flush the request's session afterwards. */
    void routeRequest(OpenRequest request) {
        PolicyState state = policyState;
        Fetched cached = state.hotDocuments()
                .findDocument(request.url, request.session.getContext().predicates());
        if (cached != null
                && HotDocumentCache.isFresh(
                        cached,
                        request.session.getContext().maxAgeSeconds(),
                        context.time().getNanos())) {
            context.counters().addCount(PeerCounter.HOT_CACHE_HITS, 1);
            request.session.deliverResult(request.requestId, cached);
            return;
        }
        Member owner = membership.getOwner(state.locator().getShard(request.url));
        if (membership.getSelf().equals(owner)) {
            request.session.requestLocally(request);
            return;
        }
        RequestSender sender = owner == null ? null : senders.findSender(owner);
        if (sender == null) {
            deferRequest(request);
        } else {
            sender.sendRequest(request);
        }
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
            policyState = new PolicyState(policy);
        }
        policyState.hotDocuments().evictExpiredDocuments(context.time().getNanos());
        sessions.values().forEach(ClusterSession::recordLocalDelay);
        routeWaitingRequests();
    }

    private void deferRequest(OpenRequest request) {
        waitingRequests.add(new WaitingRequest(request, context.time().getNanos()));
    }

    private void routeWaitingRequests() {
        List<WaitingRequest> batch = new ArrayList<>();
        waitingRequests.drainTo(batch);
        Map<ClusterSession, Long> waitStartTimes = new HashMap<>();
        for (WaitingRequest waiting : batch) {
            if (!waiting.request().session.isClosed()) {
                waitStartTimes.putIfAbsent(waiting.request().session, waiting.sinceNanos());
                routeRequest(waiting.request());
            }
        }
        waitStartTimes.forEach((session, sinceNanos) -> {
            session.recordFaultDelay(context.time().getNanos() - sinceNanos);
            session.flushRequests();
        });
    }
}
