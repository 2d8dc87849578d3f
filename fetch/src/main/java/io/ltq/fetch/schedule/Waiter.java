package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.TokenGrant;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One session's demand for one document. It belongs to one event loop at a time. */
public final class Waiter {
    /** A deadline is only a hint, and its extensions arrive late; a waiter is assumed to wait this long. */
    private static final long MIN_WAIT_NANOS = SECONDS.toNanos(4);

    final Requester requester;
    final int requestId;
    final DocumentUrl url;

    /** The key of {@link #url} in the {@link RequestIndex}. */
    long urlHash;

    final FetchPriority priority;
    PodLocator locator;
    PodLocation location;
    /** The session's credential at the last admission, if it may be sent to this document's origin. */
    @Nullable
    Credential credential;
    /** The scope of {@link #credential}. */
    CredentialScope scope = CredentialScope.ANONYMOUS;

    /** The token for which it has been waiting. */
    @Nullable
    CompletableFuture<AccessToken> pendingToken;

    /** The next waiter of the same {@link PodRequest}. */
    @Nullable
    Waiter next;

    /** When it was last admitted, on the monotonic clock. */
    long joinedAtNanos;

    /** Whether {@link #url} is spelled as it was requested, so that it is the document's base IRI. */
    boolean hasRequestedSpelling;

    /** Whether the document is one that {@link CacheRefresher} keeps in the cache if it is public. */
    boolean keepsFresh;

    int retryCount;
    /** How often its requests were lost with a shared connection. */
    int interruptionCount;

    boolean faultDelayed;
    /** Set once an anonymous response could not stand in for the credential. */
    boolean requiresCredential;

    /** Whether an anonymous copy is expected to exist, so that shedding still serves it. */
    boolean hasAnonymousCopy;

    /** Set once the pod limit has prevented the request with its credential, or that {@link #wasRejected}. */
    boolean acceptsAnonymousCopy;

    /** Whether the request with its credential got a 401. */
    boolean wasRejected;

    boolean requiresNewConnection;
    boolean requiresHttp1;
    private boolean counted;

    /** Whether it has outlasted a silence of its server or of the path, from {@link #silentSinceNanos} on the monotonic clock. */
    private boolean hasMetSilence;

    private long silentSinceNanos;

    public Waiter(Requester requester, int requestId, DocumentUrl url, PodLocator locator, FetchPriority priority) {
        this.priority = priority;
        keepsFresh = priority.isNearSeed();
        this.requester = requester;
        this.requestId = requestId;
        this.url =
                requester.representation == Representation.RDF ? url : url.withRepresentation(requester.representation);

        requiresCredential = TokenGrant.isRequestedBy(this.url);
        locatePod(locator);
    }

    /**
     * Creates an anonymous waiter of the owner's own, which no stored response serves. If its shard moves away before it is
     * sent, {@code listener} receives {@code POD_UNAVAILABLE}.
     */
    static Waiter createInternal(
            DocumentUrl url, PodLocator locator, FetchPriority priority, RunningClock clock, FetchListener listener) {
        long nowNanos = clock.getMonotonicNanos();
        long deadlineNanos = nowNanos + MILLISECONDS.toNanos(QueryRequest.DEFAULT_TIMEOUT_MS);
        FetchContext context =
                new FetchContext("", null, nowNanos, deadlineNanos, QueryRequest.DEFAULT_FETCH_TIMEOUT_MS, 0);
        IntConsumer returnListener =
                requestId -> listener.onResult(requestId, new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0));
        return new Waiter(new Requester(context, null, listener, returnListener), 0, url, locator, priority);
    }

    public boolean isUrgent() {
        return priority == FetchPriority.URGENT;
    }

    public boolean isBackground() {
        return priority.isBackground();
    }

    public void setRequestedIri(byte[] iri) {
        hasRequestedSpelling = Arrays.equals(iri, url.bytes());
    }

    public PodLocation getLocation() {
        return location;
    }

    /** Returns true on the first call only, so that a waiter that is submitted again is not counted twice. */
    public boolean markCounted() {
        boolean first = !counted;
        counted = true;
        return first;
    }

    /** Locates the pod again if the policy has changed, and returns whether it has. */
    public boolean updateLocation(PodLocator currentLocator) {
        if (currentLocator.equals(locator)) {
            return false;
        }
        locatePod(currentLocator);
        return true;
    }

    private void locatePod(PodLocator currentLocator) {
        locator = currentLocator;
        location = currentLocator.locatePod(url);
        urlHash = location.hashUrl(url);
        pendingToken = null;
    }

    /** Returns the token for which it has waited, which must stay with its credential, or adopts the session's current one. */
    @Nullable
    CompletableFuture<AccessToken> takePendingToken() {
        CompletableFuture<AccessToken> token = pendingToken;
        pendingToken = null;
        if (token == null) {
            updateCredential();
        }
        return token;
    }

    private void updateCredential() {
        Credential offered = requester.credential;
        credential = offered != null && offered.isUsableAt(location.rules()) ? offered : null;
        scope = credential == null ? CredentialScope.ANONYMOUS : credential.scope();
    }

    /** Returns whether its query can wait another {@code delayNanos} from the monotonic time {@code nowNanos}. */
    boolean canWait(long delayNanos, long nowNanos) {
        long regularNanos = requester.context.deadlineNanos() - joinedAtNanos;
        long extensionNanos = Math.max(0, requester.getExtensionNanos(nowNanos) + Math.min(0, regularNanos));
        return nowNanos + delayNanos - joinedAtNanos <= Math.max(MIN_WAIT_NANOS, regularNanos) + extensionNanos;
    }

    /** Records that its server, or the path to it, has been silent since its last admission or an earlier one. */
    void markSilence() {
        if (!hasMetSilence) {
            hasMetSilence = true;
            silentSinceNanos = joinedAtNanos;
        }
    }

    /**
     * Records that its server reacts. Silence beyond the fetch timeout was tolerated because the cause may have been this
     * node's route, so that part extends the deadline.
     */
    void recordRecovery(long nowNanos) {
        if (hasMetSilence) {
            requester.recordPoolDelay(nowNanos - silentSinceNanos - getTimeoutNanos(), nowNanos);
        }
    }

    /** Returns the predicates to which its document may be reduced, or null if it needs the body. */
    @Nullable
    PredicateSet getPredicates() {
        return hasRequestedSpelling ? requester.context.predicates() : null;
    }

    long getTimeoutNanos() {
        return MILLISECONDS.toNanos(requester.context.fetchTimeoutMs());
    }

    boolean hasUser(String user) {
        return requester.context.user().equals(user);
    }

    /** Removes this waiter from the head of a list, and returns the rest. */
    @Nullable
    Waiter unlinkNext() {
        Waiter rest = next;
        next = null;
        return rest;
    }

    void setFaultDelayed(boolean delayed, long nowNanos) {
        if (delayed != faultDelayed) {
            faultDelayed = delayed;
            requester.countFaultDelayed(delayed ? 1 : -1, nowNanos);
        }
    }
}
