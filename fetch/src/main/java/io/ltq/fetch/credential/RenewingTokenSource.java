package io.ltq.fetch.credential;

import static io.ltq.fetch.FetchTimes.BACKOFF_NANOS;

import io.ltq.api.PodCredential;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.TokenEndpointClient.Grant;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds an issued token and requests the next one before it expires, one request at a time. Until it expires or has a
 * successor, the token stays in use, also while the issuer is slow or failing. Thread-safe; no method blocks.
 */
final class RenewingTokenSource {

    /** A token's {@code exp} counts whole seconds, and its request takes time, so its last moments wait for a successor. */
    private static final long EXPIRY_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Supplier<CompletableFuture<Grant>> issuer;
    private final TimeSource timeSource;
    private @Nullable CompletableFuture<PodCredential.Dpop> latestRequest;
    private @Nullable CompletableFuture<PodCredential.Dpop> issuedToken;
    private long expiresAtNanos;
    private long renewAtNanos;
    private long nextReplacementNanos;

    RenewingTokenSource(Supplier<CompletableFuture<Grant>> issuer, TimeSource timeSource) {
        this.issuer = issuer;
        this.timeSource = timeSource;
        nextReplacementNanos = timeSource.getNanos();
    }

    /** Returns the current token. The future fails as the issuer's has. */
    synchronized CompletableFuture<PodCredential.Dpop> getToken() {
        long nowNanos = timeSource.getNanos();
        if (latestRequest == null || (latestRequest.isDone() && nowNanos - renewAtNanos >= 0)) {
            latestRequest = requestToken(nowNanos);
        }
        CompletableFuture<PodCredential.Dpop> current = issuedToken;
        if (current == null || nowNanos - expiresAtNanos >= 0) {
            return latestRequest;
        }
        return expiresAtNanos - nowNanos < EXPIRY_MARGIN_NANOS
                ? latestRequest.exceptionallyCompose(failure -> current)
                : current;
    }

    /** Returns a token for the request at which one pod has rejected {@code rejected}; the same if there is no other. */
    synchronized CompletableFuture<PodCredential.Dpop> replaceToken(PodCredential.Dpop rejected) {
        if (latestRequest == null || issuedToken == null || !rejected.equals(issuedToken.join())) {
            return getToken();
        }
        long nowNanos = timeSource.getNanos();
        // A pod that answers 401 to every token must not flood the issuer.
        if (latestRequest.isDone() && nowNanos - nextReplacementNanos >= 0) {
            nextReplacementNanos = nowNanos + BACKOFF_NANOS;
            latestRequest = requestToken(nowNanos);
        }
        return latestRequest;
    }

    private CompletableFuture<PodCredential.Dpop> requestToken(long nowNanos) {
        return issuer.get().thenApply(grant -> recordGrant(grant, nowNanos)).whenComplete((token, failure) -> {
            if (failure != null) {
                recordFailure();
            }
        });
    }

    /** Returns the token of {@code grant} with the end of its lifetime as {@code expiresAt}. */
    private synchronized PodCredential.Dpop recordGrant(Grant grant, long requestedAtNanos) {
        expiresAtNanos = requestedAtNanos + grant.lifetimeNanos();
        renewAtNanos = requestedAtNanos + grant.lifetimeNanos() / 4 * 3;
        PodCredential.Dpop token = grant.token()
                .withExpiresAt(Instant.ofEpochMilli(timeSource.getEpochMillis()
                        + TimeUnit.NANOSECONDS.toMillis(expiresAtNanos - timeSource.getNanos())));
        issuedToken = CompletableFuture.completedFuture(token);
        return token;
    }

    private synchronized void recordFailure() {
        if (issuedToken == null || timeSource.getNanos() - renewAtNanos >= 0) {
            renewAtNanos = timeSource.getNanos() + BACKOFF_NANOS;
        }
    }
}
