package io.ltq.server.auth;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Interprets Authorization headers under an {@link AuthConfig}. Thread-safe; no method blocks or throws. */
public final class Authenticator {
    private static final String BEARER_PREFIX = "Bearer ";

    private final AuthConfig config;
    private final @Nullable TokenVerifier verifier;
    private final Set<String> operators = new HashSet<>();

    /** Signatures are verified on {@code workers}. */
    public Authenticator(AuthConfig config, Executor workers, TimeSource time) {
        this.config = config;
        verifier = config.issuers().isEmpty() ? null : new TokenVerifier(config, workers, time);
        for (String operator : config.operators()) {
            String[] issuerAndSubject = operator.split(" ", 2);
            operators.add(TokenVerifier.formatUser(issuerAndSubject[0], issuerAndSubject[1]));
        }
    }

    /** Identifies the sender. Without an issuer a token cannot be verified, so it is ignored. */
    public CompletableFuture<Identity> authenticateUser(@Nullable String authorization) {
        if (verifier == null || (authorization == null && config.allowAnonymous())) {
            return CompletableFuture.completedFuture(Identity.ANONYMOUS);
        }
        String token = findBearerToken(authorization);
        return token == null ? rejectMissingToken() : verifier.verifyToken(token);
    }

    /** The future fails with {@code invalid_token} or {@code forbidden} unless the sender is an operator. */
    public CompletableFuture<Identity> authenticateOperator(@Nullable String authorization) {
        String operatorToken = config.operatorToken();
        if (operatorToken == null && operators.isEmpty()) {
            return CompletableFuture.failedFuture(new LtqException(
                    ErrorCode.FORBIDDEN,
                    "this node has no operators; start it with --operator or --operator-token-file"));
        }
        String token = findBearerToken(authorization);
        if (token == null) {
            return rejectMissingToken();
        }
        if (operatorToken != null
                && MessageDigest.isEqual(
                        token.getBytes(StandardCharsets.UTF_8), operatorToken.getBytes(StandardCharsets.UTF_8))) {
            return CompletableFuture.completedFuture(Identity.ANONYMOUS);
        }
        return authenticateUser(authorization).thenApply(identity -> {
            if (!operators.contains(identity.user())) {
                throw new LtqException(
                        ErrorCode.FORBIDDEN, "this call requires the operator token or the token of an --operator");
            }
            return identity;
        });
    }

    private static @Nullable String findBearerToken(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return null;
        }
        return authorization.substring(BEARER_PREFIX.length()).strip();
    }

    private static CompletableFuture<Identity> rejectMissingToken() {
        return CompletableFuture.failedFuture(new LtqException(
                ErrorCode.INVALID_TOKEN, "this call requires the header 'Authorization: Bearer <token>'"));
    }
}
