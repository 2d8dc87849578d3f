package io.ltq.fetch.credential;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.TokenEndpointClient.Grant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds an issued token and requests the next one before it expires, one request at a time. Thread-safe. */
final class RenewingTokenSource implements TokenSource {
    /** Keeps a refused credential, or a pod that answers 401 to every token, from flooding the issuer. */
    private static final long MIN_REQUEST_INTERVAL_NANOS = SECONDS.toNanos(2);

    private final Supplier<CompletableFuture<Grant>> issuer;
    private final TimeSource timeSource;
    private @Nullable CompletableFuture<AccessToken> current;
    private @Nullable AccessToken issuedToken;
    private long renewAtNanos;
    private long nextReplacementNanos;

    RenewingTokenSource(Supplier<CompletableFuture<Grant>> issuer, TimeSource timeSource) {
        this.issuer = issuer;
        this.timeSource = timeSource;
        nextReplacementNanos = timeSource.getNanos();
    }

    @Override
    public synchronized CompletableFuture<AccessToken> getToken() {
        if (current == null || (current.isDone() && timeSource.getNanos() - renewAtNanos >= 0)) {
            issuedToken = null;
            current = issuer.get()
                    .whenComplete((grant, error) -> recordGrant(grant))
                    .thenApply(Grant::token);
        }
        return current;
    }

    @Override
    public synchronized boolean replaceToken(AccessToken rejected) {
        if (!rejected.equals(issuedToken)) {
            return true;
        }
        long nowNanos = timeSource.getNanos();
        if (nowNanos - nextReplacementNanos < 0) {
            return false;
        }
        nextReplacementNanos = nowNanos + MIN_REQUEST_INTERVAL_NANOS;
        issuedToken = null;
        current = null;
        return true;
    }

    private synchronized void recordGrant(@Nullable Grant grant) {
        issuedToken = grant == null ? null : grant.token();
        renewAtNanos =
                timeSource.getNanos() + (grant == null ? MIN_REQUEST_INTERVAL_NANOS : grant.lifetimeNanos() / 4 * 3);
    }
}
