package io.ltq.server.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import java.lang.ref.WeakReference;
import java.text.ParseException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies access tokens. Thread-safe; no method blocks.
 *
 * <p>Invariant: only the parsing and the signature of a token are cached. Its expiry, the trust in its issuer, the
 * issuer's keys and the WebID's consent are checked at every call.
 */
final class TokenVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(TokenVerifier.class);
    private static final long MAX_CACHED_CHARACTERS = 16 << 20;

    private static final long MAX_CONSENT_BYTES = Runtime.getRuntime().maxMemory() / 128;
    private static final int CONSENT_OVERHEAD_BYTES = 400;
    private static final int MAX_CLAIM_LENGTH = 2048;

    /** Such a token of a listed issuer is verified in less time than two changes of thread take on a busy machine. */
    private static final int MAX_SHORT_TOKEN_LENGTH = 2048;

    /**
     * The claims of a token.
     *
     * @param issuer without a trailing slash
     * @param keyThumbprint that of the key to which the token is bound; null for a bearer token
     * @param clientId the claim {@code client_id}, else {@code azp}
     */
    record Claims(
            String issuer,
            String user,
            @Nullable String clientId,
            @Nullable String webId,
            List<String> audiences,
            @Nullable String keyThumbprint,
            Instant expiresAt) {}

    /** The reference to the key set that had the signing key is weak, so that tokens keep no old sets in memory. */
    private record SignedClaims(Claims claims, WeakReference<SigningKeys> keys) {}

    /** The statement of a profile that {@code issuer} may sign tokens for {@code webId}. */
    private record Consent(String webId, String issuer) {}

    private final AuthConfig config;
    private final WebLookups lookups;
    private final Executor workers;
    private final TimeSource time;
    private final IssuerKeys issuerKeys;
    private final Cache<String, SignedClaims> signedTokens;
    private final Cache<Consent, RefreshingValue<Boolean>> consents;

    TokenVerifier(AuthConfig config, WebLookups lookups, Executor workers, TimeSource time) {
        this.config = config;
        this.lookups = lookups;
        this.workers = workers;
        this.time = time;
        issuerKeys = new IssuerKeys(lookups, time);
        signedTokens = Caffeine.newBuilder()
                .ticker(time::getNanos)
                .executor(Runnable::run)
                .expireAfterAccess(FetchConfig.CACHE_IDLE_TIMEOUT)
                .maximumWeight(MAX_CACHED_CHARACTERS)
                .<String, SignedClaims>weigher((token, signed) -> token.length())
                .build();
        consents = Caffeine.newBuilder()
                .ticker(time::getNanos)
                .executor(workers)
                .expireAfterAccess(FetchConfig.CACHE_IDLE_TIMEOUT)
                .maximumWeight(MAX_CONSENT_BYTES)
                .<Consent, RefreshingValue<Boolean>>weigher((key, consent) -> CONSENT_OVERHEAD_BYTES
                        + 2 * (key.webId().length() + key.issuer().length()))
                .build();
    }

    /** Downloads the keys of the listed issuers before the first token needs them. */
    void preloadKeys(TrustedIssuers issuers) {
        for (String issuer : issuers.getListedIssuers()) {
            if (config.acceptsAnyAudience(issuer)) {
                LOG.warn("Accepting tokens for any audience from the loopback issuer {}; set --audience", issuer);
            }
            issuerKeys.getListedKeys(issuer).refreshValue();
        }
    }

    /**
     * Checks the claims and the signature of {@code token}, but not its WebID. The future fails with {@code
     * invalid_token}, or with {@code unavailable} if the issuer's keys cannot be loaded.
     */
    CompletableFuture<Claims> verifyToken(String token, TrustedIssuers issuers) {
        return verifyToken(token, issuers, claims -> checkClaims(claims, issuers));
    }

    /** As {@link #verifyToken}, for a token toward pods, which may have any issuer and audience. */
    CompletableFuture<Claims> verifyPodToken(String token, TrustedIssuers issuers) {
        return verifyToken(token, issuers, this::checkExpiry);
    }

    private CompletableFuture<Claims> verifyToken(String token, TrustedIssuers issuers, Consumer<Claims> claimCheck) {
        SignedClaims cached = signedTokens.getIfPresent(token);
        boolean isShort = token.length() <= MAX_SHORT_TOKEN_LENGTH;
        Executor executor = cached != null || isShort ? Runnable::run : workers;
        return CompletableFuture.completedFuture(token)
                .thenComposeAsync(
                        unused -> {
                            Claims claims = cached != null
                                    ? cached.claims()
                                    : Jwts.parseJwt(token, "the token", this::readClaims);
                            claimCheck.accept(claims);
                            boolean isListed = issuers.isListed(claims.issuer());
                            RefreshingValue<SigningKeys> keys = isListed
                                    ? issuerKeys.getListedKeys(claims.issuer())
                                    : issuerKeys.getUnlistedKeys(claims.issuer());
                            CompletableFuture<SigningKeys> currentKeys = keys.getValue();
                            // The thread that has parsed the token also checks its signature, unless it would have to
                            // wait for the keys,
                            // or is an event loop and the sender could have chosen expensive ones.
                            Executor verifier = cached == null && currentKeys.isDone() && (isListed || !isShort)
                                    ? Runnable::run
                                    : workers;
                            return currentKeys.thenCompose(
                                    known -> cached != null && cached.keys().refersTo(known)
                                            ? CompletableFuture.completedFuture(claims)
                                            : checkSignature(token, claims, known, keys, verifier));
                        },
                        executor);
    }

    /**
     * Checks that the profile of the token's WebID names its issuer, as Solid-OIDC requires. A listed issuer's bearer
     * tokens are exempt: the operator vouches for them, and they need not be Solid-OIDC tokens.
     */
    CompletableFuture<?> verifyWebId(Claims claims, TrustedIssuers issuers) {
        String webId = claims.webId();
        if (webId == null || (claims.keyThumbprint() == null && issuers.isListed(claims.issuer()))) {
            return CompletableFuture.completedFuture(claims);
        }
        RefreshingValue<Boolean> consent = consents.get(
                new Consent(webId, claims.issuer()),
                key -> new RefreshingValue<>(
                        () -> lookups.fetchIssuers(key.webId())
                                .thenApply(named -> named.contains(key.issuer()) || named.contains(key.issuer() + "/")),
                        time));
        return consent.getValue()
                .thenCompose(isNamed -> isNamed
                        ? CompletableFuture.completedFuture(true)
                        : consent.refreshValueFor(Boolean::booleanValue, workers))
                .thenAccept(isNamed -> {
                    if (!isNamed) {
                        throw createRejection("is from " + claims.issuer() + ", which the profile of " + webId
                                + " does not name as its solid:oidcIssuer");
                    }
                });
    }

    private Claims readClaims(SignedJWT jwt) throws ParseException {
        JWTClaimsSet claims = jwt.getJWTClaimsSet();
        if (claims.getExpirationTime() == null) {
            throw createRejection("has no exp claim");
        }
        if (claims.getNotBeforeTime() != null
                && claims.getNotBeforeTime()
                        .toInstant()
                        .isAfter(getCurrentTime().plus(ProofVerifier.MAX_CLOCK_DIFFERENCE))) {
            throw createRejection(
                    "is not valid before " + claims.getNotBeforeTime().toInstant());
        }
        String issuer = claims.getIssuer();
        if (issuer == null || issuer.length() > MAX_CLAIM_LENGTH || !TrustedIssuers.isBaseUrl(issuer)) {
            throw createRejection("has no http(s) URL as its iss claim");
        }
        String webId = claims.getStringClaim("webid");
        String subject = webId != null ? webId : claims.getSubject();
        if (subject == null || subject.isEmpty() || subject.length() > MAX_CLAIM_LENGTH) {
            throw createRejection("has neither a webid nor a sub claim of 1 to " + MAX_CLAIM_LENGTH + " characters");
        }
        return new Claims(
                TrustedIssuers.normalizeIssuer(issuer),
                TrustedIssuers.formatUser(issuer, subject),
                Objects.toString(claims.getClaim(claims.getClaim("client_id") == null ? "azp" : "client_id"), null),
                webId,
                claims.getAudience(),
                readKeyThumbprint(claims),
                claims.getExpirationTime().toInstant());
    }

    private static @Nullable String readKeyThumbprint(JWTClaimsSet claims) throws ParseException {
        Map<String, Object> confirmation = claims.getJSONObjectClaim("cnf");
        if (confirmation == null) {
            return null;
        }
        if (confirmation.get("jkt") instanceof String thumbprint) {
            return thumbprint;
        }
        throw createRejection("is bound to something other than a DPoP key (cnf claim without jkt)");
    }

    private void checkClaims(Claims claims, TrustedIssuers issuers) {
        boolean isListed = issuers.isListed(claims.issuer());
        if (!isListed && !issuers.trustsWebIds()) {
            throw createRejection("has an iss claim that is not a configured --issuer");
        }
        if (!isListed && claims.webId() == null) {
            throw createRejection("needs a webid claim, because its issuer is not a configured --issuer");
        }
        checkExpiry(claims);
        if (!config.acceptsAudience(claims.audiences()) && !(isListed && config.acceptsAnyAudience(claims.issuer()))) {
            throw createRejection(
                    "has no aud claim that names this service; the node option --audience sets the accepted values");
        }
    }

    private void checkExpiry(Claims claims) {
        if (!getCurrentTime().isBefore(claims.expiresAt())) {
            throw createRejection("expired at " + claims.expiresAt());
        }
    }

    private CompletableFuture<Claims> checkSignature(
            String token, Claims claims, SigningKeys knownKeys, RefreshingValue<SigningKeys> keys, Executor verifier) {
        return CompletableFuture.supplyAsync(() -> hasValidSignature(token, knownKeys), verifier)
                .thenCompose(isValid -> isValid
                        ? CompletableFuture.completedFuture(knownKeys)
                        : keys.refreshValueFor(
                                        current -> !current.equals(knownKeys) && hasValidSignature(token, current),
                                        workers)
                                .thenApplyAsync(
                                        current -> {
                                            if (current.equals(knownKeys) || !hasValidSignature(token, current)) {
                                                throw createRejection(
                                                        "has a signature that matches no key of its issuer");
                                            }
                                            return current;
                                        },
                                        workers))
                .thenApply(signingKeys -> {
                    signedTokens.put(token, new SignedClaims(claims, new WeakReference<>(signingKeys)));
                    return claims;
                });
    }

    private static boolean hasValidSignature(String token, SigningKeys keys) {
        return Jwts.parseJwt(token, "the token", keys::verifySignature);
    }

    private Instant getCurrentTime() {
        return Instant.ofEpochMilli(time.getEpochMillis());
    }

    private static LtqException createRejection(String defect) {
        return Jwts.createRejection("the token " + defect);
    }
}
