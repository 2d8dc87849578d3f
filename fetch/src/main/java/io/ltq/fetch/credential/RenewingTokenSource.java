package io.ltq.fetch.credential;

import static io.ltq.fetch.FetchTimes.BACKOFF_NANOS;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.TokenEndpointClient.Grant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds an issued token and requests the next one before it expires, one request at a time. Until it expires or a pod
 * rejects it, the token stays in use, also while the issuer is slow or failing. Thread-safe.
 */
final class RenewingTokenSource implements TokenSource {

    private final Supplier<CompletableFuture<Grant>> issuer;
    private final TimeSource timeSource;
    private @Nullable CompletableFuture<AccessToken> latestRequest;
    private @Nullable CompletableFuture<AccessToken> issuedToken;
    private long expiresAtNanos;
    private long renewAtNanos;
    private long nextReplacementNanos;

    RenewingTokenSource(Supplier<CompletableFuture<Grant>> issuer, TimeSource timeSource) {
        this.issuer = issuer;
        this.timeSource = timeSource;
        nextReplacementNanos = timeSource.getNanos();
    }

    @Override
    public synchronized CompletableFuture<AccessToken> getToken() {
        long nowNanos = timeSource.getNanos();
        if (latestRequest == null || (latestRequest.isDone() && nowNanos - renewAtNanos >= 0)) {
            latestRequest = issuer.get()
                    .whenComplete((grant, error) -> recordGrant(grant, nowNanos))
                    .thenApply(Grant::token);
        }
        return issuedToken != null && nowNanos - expiresAtNanos < 0 ? issuedToken : latestRequest;
    }

    @Override
    public synchronized boolean replaceToken(AccessToken rejected) {
        if (issuedToken == null || !rejected.equals(issuedToken.join())) {
            return true;
        }
        long nowNanos = timeSource.getNanos();
        if (nowNanos - nextReplacementNanos < 0) {
            return false;
        }
        // A pod that answers 401 to every token must not flood the issuer.
        nextReplacementNanos = nowNanos + BACKOFF_NANOS;
        issuedToken = null;
        renewAtNanos = nowNanos;
        return true;
    }

    private synchronized void recordGrant(@Nullable Grant grant, long requestedAtNanos) {
        if (grant == null) {
            renewAtNanos = timeSource.getNanos() + BACKOFF_NANOS;
        } else {
            issuedToken = CompletableFuture.completedFuture(grant.token());
            expiresAtNanos = requestedAtNanos + grant.lifetimeNanos();
            renewAtNanos = requestedAtNanos + grant.lifetimeNanos() / 4 * 3;
        }
    }
}
