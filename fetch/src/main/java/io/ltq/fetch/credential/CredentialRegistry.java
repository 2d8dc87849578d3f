package io.ltq.fetch.credential;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Prepares credentials, and keeps keys and nonces in memory between a user's queries. Thread-safe. */
public final class CredentialRegistry {
    private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 64;

    /** Covers a parsed key and the objects around it. */
    private static final int SOURCE_OVERHEAD_BYTES = 2048;

    private record CachedSource(TokenSource source, int byteCount) {}

    private final Cache<CredentialScope, CachedSource> tokenSources;
    private final SigningPool signingPool;

    public CredentialRegistry(TimeSource timeSource) {
        signingPool = SigningPool.create(timeSource);
        tokenSources = Caffeine.newBuilder()
                .maximumWeight(MAX_CACHE_BYTES)
                .<CredentialScope, CachedSource>weigher((scope, cached) -> cached.byteCount())
                .expireAfterAccess(FetchConfig.CACHE_IDLE_TIMEOUT)
                .ticker(timeSource::getNanos)
                .executor(Runnable::run)
                .build();
    }

    /**
     * Checks what can be checked without a request, so that a query can be refused before it is accepted. It makes
     * one signature, so it must not run on an event loop.
     *
     * @throws LtqException {@code invalid_request}, naming the field
     */
    public static void validateCredential(PodCredential credential) {
        if (credential instanceof PodCredential.Token token
                && token.findExpiryMillis().isEmpty()) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "podCredential.expiresAt is required, because the token is no JWT with an exp claim; give its expiry as an RFC 3339 date-time, or 9999-12-31T23:59:59Z if it never expires");
        }
        if (credential instanceof PodCredential.Dpop dpop) {
            ProofKey.parseKey(dpop.privateJwk()).signBytes(new byte[1]);
        } else if (credential instanceof PodCredential.ClientCredentials client) {
            TokenEndpointClient.getDiscoveryUrl(client);
            TokenEndpointClient.createAuthentication(client, Map.of());
        }
    }

    /** An invalid {@code credential} yields no token, so its requests fail as {@code credential_rejected}. Client credentials count as withheld, since {@link ClientCredentialsFetcher} exchanges them. */
    public Credential prepareCredential(PodCredential credential) {
        if (credential instanceof PodCredential.Withheld || credential instanceof PodCredential.ClientCredentials) {
            return new Credential(
                    CredentialScope.ANONYMOUS,
                    CredentialScope.ANONYMOUS,
                    null,
                    () -> CompletableFuture.failedFuture(
                            new IllegalStateException("a withheld credential has no token")),
                    signingPool);
        }
        CredentialScope scope = CredentialScope.of(credential);
        if (credential instanceof PodCredential.Bearer bearer) {
            AccessToken token = new AccessToken(bearer, null);
            CredentialScope tokenScope = bearer.expiresAt() == null ? scope : CredentialScope.ofToken(bearer);
            return new Credential(scope, tokenScope, token, createFixedSource(token), signingPool);
        }
        PodCredential.Dpop dpop = credential instanceof PodCredential.IssuedToken issued
                ? issued.dpop()
                : (PodCredential.Dpop) credential;
        CredentialScope tokenScope = CredentialScope.ofToken(dpop);
        try {
            return new Credential(
                    scope,
                    tokenScope,
                    null,
                    tokenSources.get(tokenScope, key -> createBoundSource(dpop)).source(),
                    signingPool);
        } catch (LtqException e) {
            return new Credential(scope, tokenScope, null, () -> CompletableFuture.failedFuture(e), signingPool);
        }
    }

    /** Returns the time spent on signatures outside the event loops. */
    public long getSigningNanos() {
        return signingPool.getTotalNanos();
    }

    /** The credential is retained as text and as header values. */
    private CachedSource createBoundSource(PodCredential.Dpop dpop) {
        ProofSigner signer = new ProofSigner(ProofKey.parseKey(dpop.privateJwk()));
        return new CachedSource(
                createFixedSource(new AccessToken(dpop, signer)),
                SOURCE_OVERHEAD_BYTES + 2 * Json.encodeValue(dpop).length);
    }

    private static TokenSource createFixedSource(AccessToken token) {
        CompletableFuture<AccessToken> future = CompletableFuture.completedFuture(token);
        return () -> future;
    }
}
