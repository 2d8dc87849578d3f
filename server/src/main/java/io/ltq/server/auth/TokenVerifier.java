package io.ltq.server.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.NativeCrypto;
import java.net.http.HttpClient;
import java.security.Provider;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies JWTs against the keys of the trusted issuers and caches the result. Thread-safe; no method blocks. */
final class TokenVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(TokenVerifier.class);

    /** Bounds how long a token outlives the removal of its signing key from the cached key set. */
    private static final Duration CACHE_LIFETIME = Duration.ofMinutes(5);

    private static final long MAX_CACHED_CHARACTERS = 16 << 20;

    /** Applies to {@code nbf} only: a token that was just issued must work, and an expired one never has to. */
    private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);

    private record VerifiedToken(Identity identity, Instant expiresAt) {}

    private final Map<String, IssuerKeys> keysByIssuer = new HashMap<>();
    private final Optional<Provider> nativeProvider = NativeCrypto.findProvider();
    private final AuthConfig config;
    private final Executor workers;
    private final TimeSource time;
    private final Cache<String, VerifiedToken> verifiedTokens;

    TokenVerifier(AuthConfig config, Executor workers, TimeSource time) {
        this.workers = workers;
        this.time = time;
        this.config = config;
        verifiedTokens = Caffeine.newBuilder()
                .ticker(time::getNanos)
                .executor(workers)
                .expireAfterWrite(CACHE_LIFETIME)
                .maximumWeight(MAX_CACHED_CHARACTERS)
                .<String, VerifiedToken>weigher((token, verified) -> token.length())
                .build();
        // Community Solid Server answers 400 to the h2c upgrade that this client attempts by default.
        HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
        for (String issuer : config.issuers()) {
            if (config.acceptsAnyAudience(issuer)) {
                LOG.warn("Accepting tokens for any audience from the loopback issuer {}; set --audience", issuer);
            }
            keysByIssuer
                    .computeIfAbsent(normalizeIssuer(issuer), name -> new IssuerKeys(name, client, time))
                    .refreshKeys();
        }
    }

    /** Returns the name of a user. An issuer URL contains no space, so different pairs have different names. */
    static String formatUser(String issuer, String subject) {
        return normalizeIssuer(issuer) + " " + subject;
    }

    /** The future fails with {@code invalid_token}, or with {@code unavailable} if the issuer's keys cannot be loaded. */
    CompletableFuture<Identity> verifyToken(String token) {
        VerifiedToken cached = verifiedTokens.getIfPresent(token);
        if (cached != null && getCurrentTime().isBefore(cached.expiresAt())) {
            return CompletableFuture.completedFuture(cached.identity());
        }
        return CompletableFuture.completedFuture(token)
                .thenComposeAsync(this::verifyUncachedToken, workers)
                .thenApply(verified -> {
                    verifiedTokens.put(token, verified);
                    return verified.identity();
                });
    }

    private CompletableFuture<VerifiedToken> verifyUncachedToken(String token) {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            JWTClaimsSet claims = jwt.getJWTClaimsSet();
            JWSAlgorithm algorithm = jwt.getHeader().getAlgorithm();
            if (!JWSAlgorithm.Family.RSA.contains(algorithm) && !JWSAlgorithm.Family.EC.contains(algorithm)) {
                throw createRejection("must be signed with RSA or ECDSA");
            }
            IssuerKeys keys = claims.getIssuer() == null ? null : keysByIssuer.get(normalizeIssuer(claims.getIssuer()));
            if (keys == null) {
                throw createRejection("has an iss claim that is not a configured --issuer");
            }
            Instant expiresAt = checkValidityPeriod(claims);
            checkIntendedUse(claims);
            Identity identity = new Identity(readUser(claims), new PodCredential.Bearer(token));
            return checkSignature(jwt, keys).thenApply(unused -> new VerifiedToken(identity, expiresAt));
        } catch (ParseException exception) {
            // The parser's message may quote the token.
            throw createRejection("is not a well-formed signed JWT");
        }
    }

    private Instant checkValidityPeriod(JWTClaimsSet claims) {
        if (claims.getExpirationTime() == null) {
            throw createRejection("has no exp claim");
        }
        Instant expiresAt = claims.getExpirationTime().toInstant();
        Instant now = getCurrentTime();
        if (!now.isBefore(expiresAt)) {
            throw createRejection("expired at " + expiresAt);
        }
        if (claims.getNotBeforeTime() != null
                && claims.getNotBeforeTime().toInstant().isAfter(now.plus(CLOCK_SKEW))) {
            throw createRejection(
                    "is not valid before " + claims.getNotBeforeTime().toInstant());
        }
        return expiresAt;
    }

    /** Rejects a token that is not meant as a bearer token for this service. */
    private void checkIntendedUse(JWTClaimsSet claims) {
        if (claims.getClaim("cnf") != null) {
            // Every pod that was sent such a token could otherwise replay it here.
            throw createRejection(
                    "is bound to a key (cnf claim), so it is no bearer token; pass it as a podCredential of type dpop");
        }
        if (!config.acceptsAudience(claims.getIssuer(), claims.getAudience())) {
            throw createRejection(
                    "has no aud claim that names this service; the node option --audience sets the accepted values");
        }
    }

    private static String readUser(JWTClaimsSet claims) throws ParseException {
        String webId = claims.getStringClaim("webid");
        String subject = webId != null ? webId : claims.getSubject();
        if (subject == null || subject.isEmpty()) {
            throw createRejection("has neither a webid nor a sub claim");
        }
        return formatUser(claims.getIssuer(), subject);
    }

    private CompletableFuture<?> checkSignature(SignedJWT jwt, IssuerKeys keys) {
        if (hasValidSignature(jwt, keys.getCachedKeys())) {
            return CompletableFuture.completedFuture(jwt);
        }
        return keys.refreshKeys()
                .thenAcceptAsync(
                        currentKeys -> {
                            if (!hasValidSignature(jwt, currentKeys)) {
                                throw createRejection("has a signature that matches no key of its issuer");
                            }
                        },
                        workers);
    }

    private boolean hasValidSignature(SignedJWT jwt, JWKSet keys) {
        return new JWKSelector(JWKMatcher.forJWSHeader(jwt.getHeader()))
                .select(keys).stream().anyMatch(key -> isSignedWith(jwt, key));
    }

    private boolean isSignedWith(SignedJWT jwt, JWK key) {
        try {
            if (key instanceof ECKey ellipticCurveKey) {
                ECDSAVerifier verifier = new ECDSAVerifier(ellipticCurveKey);
                nativeProvider.ifPresent(verifier.getJCAContext()::setProvider);
                return jwt.verify(verifier);
            }
            return key instanceof RSAKey rsaKey && jwt.verify(new RSASSAVerifier(rsaKey));
        } catch (JOSEException unsuitableKey) {
            return false;
        }
    }

    private Instant getCurrentTime() {
        return Instant.ofEpochMilli(time.getEpochMillis());
    }

    private static String normalizeIssuer(String issuer) {
        return issuer.endsWith("/") ? issuer.substring(0, issuer.length() - 1) : issuer;
    }

    private static LtqException createRejection(String defect) {
        return new LtqException(ErrorCode.INVALID_TOKEN, "the token " + defect);
    }
}
