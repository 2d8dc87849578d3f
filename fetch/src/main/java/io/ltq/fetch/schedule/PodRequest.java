package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One GET of a URL under one credential scope, and the waiters that share it. It is sent at most once. */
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
    final CredentialScope scope;
    final PodLocator locator;
    final PodLocation location;
    final String user;
    final boolean requiresNewConnection;
    final boolean requiresOwnConnection;
    final FetchPriority priority;
    final boolean keepsFresh;
    final @Nullable Credential credential;
    final @Nullable AccessToken token;
    /** The stale response that this request replaces. */
    final @Nullable PodResponse stored;

    /** {@link #stored}, if the request may carry its entity tag. */
    final @Nullable PodResponse revalidated;

    State state = State.QUEUED;
    /** When it was sent, on the monotonic clock. */
    long sentAtNanos;
    /** Whether it waits in the shared lane of its pod's queue. */
    boolean shared;
    /** Whether it repeats a recent request of a contended pod, and so gains waiters while it waits. */
    boolean paced;
    /** Whether it yields to all other requests, as it does at most until {@link #promotionNanos} on the running clock. */
    boolean background;

    long promotionNanos;

    /** For a hedge, the slow request whose waiters it serves. */
    @Nullable
    PodRequest hedgedRequest;
    /** The next open request for the same URL. */
    @Nullable
    PodRequest nextForUrl;

    private @Nullable Waiter firstWaiter;
    private int minTimeoutMs = Integer.MAX_VALUE;

    /** Creates a request for the document of {@code waiter}; an anonymous one if {@code token} is null. */
    PodRequest(Pod pod, Waiter waiter, @Nullable AccessToken token, @Nullable PodResponse stored) {
        this.pod = pod;
        this.token = token;
        this.stored = stored;
        revalidated =
                stored != null && stored.canRevalidate(waiter.requester.context, waiter.joinedAtNanos) ? stored : null;
        url = waiter.url;
        priority = waiter.priority;
        keepsFresh = waiter.keepsFresh;
        locator = waiter.locator;
        location = waiter.location;
        user = waiter.requester.context.user();
        requiresNewConnection = waiter.requiresNewConnection;
        requiresOwnConnection = waiter.interruptionCount >= Exchange.MAX_INTERRUPTION_COUNT;
        credential = token == null ? null : requireNonNull(waiter.credential);
        scope = credential == null ? CredentialScope.ANONYMOUS : credential.scope();
    }

    /** Returns whether the session of a waiter has got another credential since the request was made. */
    boolean hasOutdatedCredential() {
        for (Waiter waiter = firstWaiter; credential != null && waiter != null; waiter = waiter.next) {
            if (!requireNonNull(waiter.requester.credential).scope().equals(scope)) {
                return true;
            }
        }
        return false;
    }

    /** Returns a second request for the same document, without waiters of its own. */
    PodRequest createHedge() {
        PodRequest hedge = new PodRequest(pod, requireNonNull(firstWaiter), token, stored);
        hedge.hedgedRequest = this;
        return hedge;
    }

    void addWaiter(Waiter waiter) {
        waiter.next = firstWaiter;
        firstWaiter = waiter;
        minTimeoutMs = Math.min(minTimeoutMs, waiter.requester.context.fetchTimeoutMs());
    }

    void prefetchWaiter(Prefetcher prefetcher) {
        if (firstWaiter != null) {
            Requester requester = firstWaiter.requester;
            // The identity hash code is in the object header, the one part of a listener that can be read from here.
            prefetcher.consumeValue(
                    requester.context.maxAgeSeconds() + scope.hashCode() + System.identityHashCode(requester.listener));
        }
    }

    boolean hasWaiters() {
        return firstWaiter != null;
    }

    /** Returns the least fetch timeout of the waiters, of which there must be one. */
    long getMinTimeoutNanos() {
        return MILLISECONDS.toNanos(minTimeoutMs);
    }

    void forEachWaiter(Consumer<Waiter> action) {
        for (Waiter waiter = firstWaiter; waiter != null; waiter = waiter.next) {
            action.accept(waiter);
        }
    }

    /** Removes the waiters that {@code filter} accepts and passes each to {@code receiver}. */
    void removeWaiters(Predicate<Waiter> filter, Consumer<Waiter> receiver) {
        Waiter waiter = firstWaiter;
        firstWaiter = null;
        minTimeoutMs = Integer.MAX_VALUE;
        while (waiter != null) {
            Waiter next = waiter.next;
            waiter.next = null;
            if (filter.test(waiter)) {
                receiver.accept(waiter);
            } else {
                addWaiter(waiter);
            }
            waiter = next;
        }
    }

    void removeAllWaiters(Consumer<Waiter> receiver) {
        removeWaiters(waiter -> true, receiver);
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
}
