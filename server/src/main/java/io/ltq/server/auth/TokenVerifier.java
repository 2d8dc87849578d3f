package io.ltq.server.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import java.lang.ref.WeakReference;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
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

    /** Also bounds how long a profile's last version is used while its pod is down. */
    private static final Duration PROFILE_RETENTION = Duration.ofHours(1);

    private static final int MAX_PROFILE_COUNT = 20_000;
    private static final int MAX_CLAIM_LENGTH = 2048;

    /**
     * The claims of a token.
     *
     * @param issuer without a trailing slash
     * @param keyThumbprint that of the key to which the token is bound; null for a bearer token
     */
    record Claims(
            String issuer,
            String user,
            @Nullable String webId,
            List<String> audiences,
            @Nullable String keyThumbprint,
            Instant expiresAt) {}

    /** The reference to the key set that had the signing key is weak, so that tokens keep no old sets in memory. */
    private record SignedClaims(Claims claims, WeakReference<JWKSet> keys) {}

    private final AuthConfig config;
    private final WebLookups lookups;
    private final Executor workers;
    private final TimeSource time;
    private final IssuerKeys issuerKeys;
    private final Cache<String, SignedClaims> signedTokens;
    private final Cache<String, RefreshingValue<Set<String>>> issuersByWebId;

    TokenVerifier(AuthConfig config, WebLookups lookups, Executor workers, TimeSource time) {
        this.config = config;
        this.lookups = lookups;
        this.workers = workers;
        this.time = time;
        issuerKeys = new IssuerKeys(lookups, time);
        signedTokens = Caffeine.newBuilder()
                .ticker(time::getNanos)
                .executor(workers)
                .expireAfterAccess(FetchConfig.CACHE_IDLE_TIMEOUT)
                .maximumWeight(MAX_CACHED_CHARACTERS)
                .<String, SignedClaims>weigher((token, signed) -> token.length())
                .build();
        issuersByWebId = Caffeine.newBuilder()
                .ticker(time::getNanos)
                .executor(workers)
                .expireAfterWrite(PROFILE_RETENTION)
                .maximumSize(MAX_PROFILE_COUNT)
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
        SignedClaims cached = signedTokens.getIfPresent(token);
        CompletableFuture<Claims> parsed = cached != null
                ? CompletableFuture.completedFuture(cached.claims())
                : CompletableFuture.supplyAsync(() -> Jwts.parseJwt(token, "the token", this::readClaims), workers);
        return parsed.thenCompose(claims -> {
            checkClaims(claims, issuers);
            RefreshingValue<JWKSet> keys = issuers.isListed(claims.issuer())
                    ? issuerKeys.getListedKeys(claims.issuer())
                    : issuerKeys.getUnlistedKeys(claims.issuer());
            return keys.getValue()
                    .thenCompose(known -> cached != null && cached.keys().refersTo(known)
                            ? CompletableFuture.completedFuture(claims)
                            : checkSignature(token, claims, known, keys));
        });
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
        RefreshingValue<Set<String>> profile =
                issuersByWebId.get(webId, unused -> new RefreshingValue<>(() -> lookups.fetchIssuers(webId), time));
        Predicate<Set<String>> namesIssuer =
                named -> named.contains(claims.issuer()) || named.contains(claims.issuer() + "/");
        return profile.getValue()
                .thenCompose(known ->
                        namesIssuer.test(known) ? CompletableFuture.completedFuture(known) : profile.refreshValue())
                .thenAccept(current -> {
                    if (!namesIssuer.test(current)) {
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
        if (!getCurrentTime().isBefore(claims.expiresAt())) {
            throw createRejection("expired at " + claims.expiresAt());
        }
        if (!config.acceptsAudience(claims.audiences()) && !(isListed && config.acceptsAnyAudience(claims.issuer()))) {
            throw createRejection(
                    "has no aud claim that names this service; the node option --audience sets the accepted values");
        }
    }

    private CompletableFuture<Claims> checkSignature(
            String token, Claims claims, JWKSet knownKeys, RefreshingValue<JWKSet> keys) {
        return CompletableFuture.supplyAsync(() -> hasValidSignature(token, knownKeys), workers)
                .thenCompose(isValid -> isValid
                        ? CompletableFuture.completedFuture(knownKeys)
                        : keys.refreshValue().thenApplyAsync(current -> requireSignature(token, current), workers))
                .thenApply(signingKeys -> {
                    signedTokens.put(token, new SignedClaims(claims, new WeakReference<>(signingKeys)));
                    return claims;
                });
    }

    private static JWKSet requireSignature(String token, JWKSet keys) {
        if (!hasValidSignature(token, keys)) {
            throw createRejection("has a signature that matches no key of its issuer");
        }
        return keys;
    }

    private static boolean hasValidSignature(String token, JWKSet keys) {
        return Jwts.parseJwt(
                token,
                "the token",
                jwt -> new JWKSelector(JWKMatcher.forJWSHeader(jwt.getHeader()))
                        .select(keys).stream().anyMatch(key -> Jwts.isSignedWith(jwt, key)));
    }

    private Instant getCurrentTime() {
        return Instant.ofEpochMilli(time.getEpochMillis());
    }

    private static LtqException createRejection(String defect) {
        return Jwts.createRejection("the token " + defect);
    }
}
