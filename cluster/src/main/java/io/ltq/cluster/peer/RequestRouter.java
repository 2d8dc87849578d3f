package io.ltq.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.PodLocator;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owner of each request's pod. A request without a reachable owner waits in its session, as fault delay, and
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
        PolicyState(FetchPolicy policy, MemoryAccount memory) {
            this(PodLocator.of(policy), new HotDocumentCache(memory));
        }
    }

    private final TransportContext context;
    private final Membership membership;

    private final MemoryAccount hotDocumentMemory;
    private final Map<Long, ClusterSession> sessions = new ConcurrentHashMap<>();
    private final AtomicInteger lastHolderId = new AtomicInteger();
    private final List<BatchDispatcher> dispatchers = new ArrayList<>();
    private final AtomicInteger sessionCount = new AtomicInteger();
    private volatile PolicyState policyState;

    RequestRouter(TransportContext context, SenderLookup senders, EventLoopGroup eventLoops, long maxCacheBytes) {
        this.context = context;
        this.membership = context.membership();

        hotDocumentMemory = HotDocumentCache.createMemoryAccount(maxCacheBytes);
        this.policyState = new PolicyState(membership.getPolicy(), hotDocumentMemory);
        eventLoops.forEach(loop -> dispatchers.add(new BatchDispatcher(loop, membership, senders)));
    }

    /** Returns a positive id that no other sender of this node has. */
    int createHolderId() {
        return lastHolderId.incrementAndGet();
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

    int getShard(String url) {
        return getShard(url.getBytes(UTF_8));
    }

    int getShard(byte[] url) {
        return policyState.locator().getShard(url);
    }

    /** Returns the dispatcher of the next session. */
    BatchDispatcher selectDispatcher() {
        return dispatchers.get(Math.floorMod(sessionCount.getAndIncrement(), dispatchers.size()));
    }

    HotDocumentCache getHotDocuments() {
        return policyState.hotDocuments();
    }

    /** Returns this node's copy of {@code url} if it may serve the query. */
    @Nullable
    Fetched findHotDocument(String url, FetchContext fetchContext) {
        Fetched cached = usesHotDocuments(fetchContext)
                ? policyState.hotDocuments().findDocument(url, fetchContext.predicates())
                : null;
        if (cached == null
                || !HotDocumentCache.isFresh(
                        cached, fetchContext.maxAgeSeconds(), context.time().getNanos())) {
            return null;
        }
        context.counters().addCount(PeerCounter.HOT_CACHE_HITS, 1);
        return cached;
    }

    /** Offers the cache a document that another node has fetched for the request in {@code slot}. */
    void offerHotDocument(ClusterSession session, int slot, Fetched document) {
        HotDocumentCache cache = policyState.hotDocuments();
        RequestTable requests = session.getRequests();
        if (usesHotDocuments(session.getContext())
                && cache.recordArrival(
                        requests.getUrlHash(slot), session.getContext().predicates(), document)) {
            cache.storeDocument(requests.getUrl(slot), session.getContext().predicates(), document);
        }
    }

    /** The cache's keys are URLs, which do not tell an issuer's response from a document. */
    private static boolean usesHotDocuments(FetchContext fetchContext) {
        return fetchContext.representation() == Representation.RDF;
    }

    MemoryAccount getMemoryAccount() {
        return hotDocumentMemory;
    }

    /** Takes back a request that its owner returned or lost. It waits for a change, since views may still disagree. */
    void retryRequest(ClusterSession session, int slot) {
        context.counters().addCount(PeerCounter.REQUESTS_REROUTED, 1);
        session.deferRequest(slot);
    }

    /** Follows the policy and routes the waiting requests. One thread calls it, periodically and after each change. */
    void processChanges() {
        FetchPolicy policy = membership.getPolicy();
        if (!policy.equals(policyState.locator().getPolicy())) {
            policyState = new PolicyState(policy, hotDocumentMemory);
        }
        policyState.hotDocuments().evictExpiredDocuments(context.time().getNanos());
        for (ClusterSession session : sessions.values()) {
            session.recordLocalDelay();
            session.routeDeferredRequests();
        }
    }
}
