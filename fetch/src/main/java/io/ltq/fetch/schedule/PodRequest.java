package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One GET of a URL under one credential scope, and the waiters that share it. It is sent at most once, and is listed in
 * its pod until it ends. Confined to the pod's event loop.
 */
final class PodRequest {
    enum State {
        QUEUED,
        /** It has a permit and waits for a socket. */
        RESERVED,
        SENT,
        ENDED
    }

    final Pod pod;
    final DocumentUrl url;
    final long urlHash;
    final CredentialScope scope;
    final PodLocator locator;
    final PodLocation location;
    final String user;
    final boolean requiresNewConnection;
    final boolean requiresOwnConnection;
    final boolean requiresHttp1;
    final boolean keepsFresh;
    final boolean bypassesCaches;
    final @Nullable Credential credential;
    final @Nullable AccessToken token;

    /** The stale response whose entity tag the request carries. */
    final @Nullable PodResponse revalidated;

    /** When its first waiter was admitted, on the monotonic clock. */
    final long createdAtNanos;

    State state = State.QUEUED;
    FetchPriority priority;

    /** Whether a stored response is outdated by the response to this request. */
    boolean replacesStored;

    /** When it was sent, on the monotonic clock. */
    long sentAtNanos;

    /** Whether it serves several users, and so waits in the shared lane of its pod's queue. */
    boolean shared;

    /** Whether it repeats a recent request of a contended pod, and so gains waiters while it waits. */
    boolean paced;

    /** Written by {@link PodQueue}: whether it is queued and yields to others, which it does until {@link #promotionNanos}. */
    boolean background;

    long promotionNanos;

    // Written by PromotionHeap.
    @Nullable
    PodRequest heapChild;

    @Nullable
    PodRequest heapSibling;

    /** Written by {@link PodQueue}: whether it counts in {@link Pod#foregroundCount}. */
    boolean foreground;

    /** Written by {@link FairQueue}: its turn among the requests of its rank. */
    long turnNanos;

    /** For a hedge, the slow request whose waiters it serves. */
    @Nullable
    PodRequest hedgedRequest;

    // Written by RequestIndex: the other open requests for this URL.
    @Nullable
    PodRequest olderRequest;

    @Nullable
    PodRequest newerRequest;

    /** The index that lists this request; null for a hedge. */
    private final @Nullable RequestIndex index;

    private @Nullable Waiter firstWaiter;
    private int minTimeoutMs = Integer.MAX_VALUE;

    /** Creates a request for the document of {@code waiter}; an anonymous one if {@code token} is null. */
    PodRequest(
            RequestIndex index,
            Pod pod,
            Waiter waiter,
            @Nullable AccessToken token,
            @Nullable PodResponse revalidated) {
        this.index = index;
        this.pod = pod;
        this.token = token;
        this.revalidated = revalidated;
        url = waiter.url;
        urlHash = waiter.urlHash;
        createdAtNanos = waiter.joinedAtNanos;
        priority = waiter.priority;
        keepsFresh = waiter.keepsFresh;
        bypassesCaches = waiter.requester.context.bypassesCaches();
        locator = waiter.locator;
        location = waiter.location;
        user = waiter.requester.context.user();
        requiresNewConnection = waiter.requiresNewConnection;
        requiresOwnConnection = waiter.interruptionCount >= Exchange.MAX_INTERRUPTION_COUNT;
        requiresHttp1 = waiter.requiresHttp1;
        credential = token == null ? null : requireNonNull(waiter.credential);
        scope = credential == null ? CredentialScope.ANONYMOUS : credential.scope();
    }

    /** Returns a second request for the same document and scope, without waiters of its own. */
    PodRequest createHedge() {
        return new PodRequest(this);
    }

    private PodRequest(PodRequest hedged) {
        hedgedRequest = hedged;
        pod = hedged.pod;
        token = hedged.token;
        revalidated = hedged.revalidated;
        url = hedged.url;
        urlHash = hedged.urlHash;
        index = null;
        createdAtNanos = hedged.createdAtNanos;
        priority = hedged.priority;
        keepsFresh = hedged.keepsFresh;
        bypassesCaches = hedged.bypassesCaches;
        locator = hedged.locator;
        location = hedged.location;
        user = hedged.user;
        requiresNewConnection = false;
        requiresOwnConnection = false;
        requiresHttp1 = hedged.requiresHttp1;
        credential = hedged.credential;
        scope = hedged.scope;
    }

    /** Returns the fields that this request adds to the common ones, or null if its token is spent. */
    @Nullable
    List<HeaderField> createHeaderFields() {
        List<HeaderField> fields = token == null ? List.of() : token.createHeaderFields(url);
        if (fields == null || (revalidated == null && !bypassesCaches)) {
            return fields;
        }
        HeaderField[] extendedFields = new HeaderField[fields.size() + 1];
        for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
            extendedFields[fieldIndex] = fields.get(fieldIndex);
        }
        extendedFields[fields.size()] = revalidated == null
                ? HeaderField.NO_CACHE
                : new HeaderField(HeaderField.Name.IF_NONE_MATCH, requireNonNull(revalidated.findValidator()));
        // A third class of list would make every call on a request's fields an interface dispatch.
        return List.of(extendedFields);
    }

    void addWaiter(Waiter waiter) {
        waiter.next = firstWaiter;
        firstWaiter = waiter;
        minTimeoutMs = Math.min(minTimeoutMs, waiter.requester.context.fetchTimeoutMs());
    }

    /** Ends this request, and returns its waiters as a list that {@link Waiter#unlinkNext} consumes. */
    @Nullable
    Waiter endRequest() {
        if (state != State.ENDED) {
            state = State.ENDED;
            PodQueue.uncountRequest(this);
            if (index != null) {
                index.removeRequest(this);
            }
        }
        return detachWaiters();
    }

    /** Ends this request and passes its waiters to {@code receiver}. */
    void endRequest(Consumer<Waiter> receiver) {
        for (Waiter waiter = endRequest(), next; waiter != null; waiter = next) {
            next = waiter.unlinkNext();
            receiver.accept(waiter);
        }
    }

    /** Passes the waiters that {@code filter} accepts to {@code receiver}, and ends a queued request that has none left. */
    void removeWaiters(Predicate<Waiter> filter, Consumer<Waiter> receiver) {
        for (Waiter waiter = detachWaiters(), next; waiter != null; waiter = next) {
            next = waiter.unlinkNext();
            if (filter.test(waiter)) {
                receiver.accept(waiter);
            } else {
                addWaiter(waiter);
            }
        }
        if (firstWaiter == null && state == State.QUEUED) {
            endRequest();
        }
    }

    void forEachWaiter(Consumer<Waiter> action) {
        for (Waiter waiter = firstWaiter; waiter != null; waiter = waiter.next) {
            action.accept(waiter);
        }
    }

    /** Returns the waiter of this request if no other waiter of the pod can receive its response. */
    @Nullable
    Waiter findSoleWaiter() {
        boolean isSoleRequest = index != null && state != State.ENDED && olderRequest == null && newerRequest == null;
        return isSoleRequest && firstWaiter != null && firstWaiter.next == null ? firstWaiter : null;
    }

    boolean isForIssuer() {
        return url.representation().isIssuerResponse();
    }

    boolean isForListedIssuer() {
        return url.representation() == Representation.LISTED_ISSUER_METADATA;
    }

    boolean hasWaiters() {
        return firstWaiter != null;
    }

    /** Returns the least fetch timeout of the waiters, of which there must be one. */
    long getMinTimeoutNanos() {
        return MILLISECONDS.toNanos(minTimeoutMs);
    }

    /** Returns whether a session that is still open waits for this request. */
    boolean isNeeded() {
        for (Waiter waiter = firstWaiter; waiter != null; waiter = waiter.next) {
            if (!waiter.requester.isClosed()) {
                return true;
            }
        }
        return hedgedRequest != null && hedgedRequest.isNeeded();
    }

    /**
     * Returns whether the session of a waiter has got a credential of another scope since the request was made, or no
     * waiter's session has its token any more. The sessions of one client have a token for each node.
     */
    boolean hasOutdatedCredential() {
        if (credential == null || firstWaiter == null) {
            return false;
        }
        boolean isTokenCurrent = false;
        for (Waiter waiter = firstWaiter; waiter != null; waiter = waiter.next) {
            Credential current = requireNonNull(waiter.requester.credential);
            if (!current.scope().equals(scope)) {
                return true;
            }
            isTokenCurrent |= current.tokenScope().equals(credential.tokenScope());
        }
        return !isTokenCurrent;
    }

    /** Returns whether the session of a waiter has a token other than that of this request. */
    boolean hasWaiterWithOtherToken() {
        for (Waiter waiter = firstWaiter; credential != null && waiter != null; waiter = waiter.next) {
            if (!requireNonNull(waiter.requester.credential).tokenScope().equals(credential.tokenScope())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the newest waiter. */
    @Nullable
    Waiter peekWaiter() {
        return firstWaiter;
    }

    private @Nullable Waiter detachWaiters() {
        Waiter first = firstWaiter;
        firstWaiter = null;
        minTimeoutMs = Integer.MAX_VALUE;
        return first;
    }
}
