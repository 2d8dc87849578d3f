package io.ltq.server.auth;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.TimeSource;
import io.ltq.server.auth.TokenVerifier.Claims;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Identifies the senders of requests, by bearer token or by DPoP. Thread-safe; no method blocks or throws. */
public final class Authenticator {
    /**
     * What sign-in needs from the cluster.
     *
     * @param issuers returns those of the current policy
     * @param proofSpender records the use of a DPoP proof, and fails if it was used before
     */
    public record ClusterServices(
            Supplier<List<String>> issuers,
            WebLookups lookups,
            Function<ProofVerifier.Proof, CompletableFuture<Void>> proofSpender) {}

    private final AuthConfig config;
    private final ClusterServices cluster;
    private final Executor workers;
    private final TokenVerifier tokens;
    private final ProofVerifier proofs;
    private final Set<String> operators = new HashSet<>();
    private volatile TrustedIssuers trustedIssuers;
    private volatile boolean hasHadIssuer;

    /** Signatures are verified on {@code workers}, except those of short tokens from a listed issuer. */
    public Authenticator(AuthConfig config, ClusterServices cluster, Executor workers, TimeSource time) {
        this.config = config;
        this.cluster = cluster;
        this.workers = workers;
        tokens = new TokenVerifier(config, cluster.lookups(), workers, time);
        proofs = new ProofVerifier(config.baseUrls(), time);
        trustedIssuers = new TrustedIssuers(cluster.issuers().get());
        hasHadIssuer =
                !config.issuers().isEmpty() || !trustedIssuers.getValues().isEmpty();
        for (String operator : config.operators()) {
            String[] issuerAndSubject = operator.split(" ", 2);
            operators.add(TrustedIssuers.formatUser(issuerAndSubject[0], issuerAndSubject[1]));
        }
    }

    /** Starts to load the keys of the issuers that the policy lists, so that the first request need not wait. */
    public void preloadKeys() {
        tokens.preloadKeys(getTrustedIssuers());
    }

    /**
     * Identifies the sender. A node that has had no issuer since its start ignores tokens. One whose last issuer
     * was removed refuses them, so that a change of the policy cannot open the cluster to everyone.
     */
    public CompletableFuture<Identity> authenticateUser(AuthRequest request) {
        TrustedIssuers issuers = getTrustedIssuers();
        if (!hasHadIssuer || (request.authorization() == null && config.allowAnonymous())) {
            return CompletableFuture.completedFuture(Identity.ANONYMOUS);
        }
        String bearerToken = request.findToken("Bearer");
        String token = bearerToken != null ? bearerToken : request.findToken("DPoP");
        if (token == null) {
            return rejectMissingToken();
        }
        return tokens.verifyToken(token, issuers).thenCompose(claims -> {
            CompletableFuture<Identity> identity = bearerToken != null
                    ? CompletableFuture.completedFuture(identifyBearer(token, claims))
                    : identifyKeyHolder(request, token, claims);
            return identity.thenCompose(
                    sender -> tokens.verifyWebId(claims, issuers).thenApply(unused -> sender));
        });
    }

    /**
     * Returns the owner of {@code renewal} if its token is unexpired and signed by its issuer, so that its sender could
     * read the pods without ltq. The future fails with {@code invalid_token} or {@code unavailable} otherwise.
     */
    public CompletableFuture<Identity> verifyRenewal(Identity.Renewal renewal) {
        return tokens.verifyPodToken(renewal.credential().token(), getTrustedIssuers())
                .thenApply(claims -> Identity.ofCredentialOwner(renewal.owner()));
    }

    /** The future fails with {@code invalid_token} or {@code forbidden} unless the sender is an operator. */
    public CompletableFuture<Identity> authenticateOperator(AuthRequest request) {
        String operatorToken = config.operatorToken();
        if (operatorToken == null && operators.isEmpty()) {
            return CompletableFuture.failedFuture(new LtqException(
                    ErrorCode.FORBIDDEN,
                    "this node has no operators; start it with --operator or --operator-token-file"));
        }
        if (request.authorization() == null) {
            return rejectMissingToken();
        }
        String token = request.findToken("Bearer");
        if (operatorToken != null
                && token != null
                && MessageDigest.isEqual(
                        token.getBytes(StandardCharsets.UTF_8), operatorToken.getBytes(StandardCharsets.UTF_8))) {
            return CompletableFuture.completedFuture(Identity.ANONYMOUS);
        }
        return authenticateUser(request).thenApply(identity -> {
            if (!operators.contains(identity.user())) {
                throw new LtqException(
                        ErrorCode.FORBIDDEN, "this call requires the operator token or the token of an --operator");
            }
            return identity;
        });
    }

    private static Identity identifyBearer(String token, Claims claims) {
        if (claims.keyThumbprint() != null) {
            // Every pod that was sent such a token could otherwise replay it here.
            throw Jwts.createRejection(
                    "the token is bound to a key (cnf claim), so it needs 'Authorization: DPoP' and a proof");
        }
        return new Identity(claims.user(), claims.clientId(), new PodCredential.Bearer(token));
    }

    private CompletableFuture<Identity> identifyKeyHolder(AuthRequest request, String token, Claims claims) {
        String keyThumbprint = claims.keyThumbprint();
        if (keyThumbprint == null) {
            throw Jwts.createRejection(
                    "the token is not bound to a key (cnf claim), so it needs 'Authorization: Bearer'");
        }
        // Without the key, the token reads no pod.
        Identity identity = new Identity(claims.user(), claims.clientId(), new PodCredential.Withheld());
        if (request.isForwarded()) {
            return CompletableFuture.completedFuture(identity);
        }
        return CompletableFuture.supplyAsync(
                        () -> proofs.verifyProof(request, token, claims.user(), keyThumbprint), workers)
                .thenCompose(cluster.proofSpender())
                .thenApply(unused -> identity);
    }

    /** Must be called after each change of the policy, since no request need arrive before the next change. */
    public void recordIssuers(List<String> values) {
        if (!values.isEmpty()) {
            hasHadIssuer = true;
        }
    }

    private TrustedIssuers getTrustedIssuers() {
        List<String> values = cluster.issuers().get();
        recordIssuers(values);
        TrustedIssuers issuers = trustedIssuers;
        if (!values.equals(issuers.getValues())) {
            issuers = new TrustedIssuers(values);
            trustedIssuers = issuers;
        }
        return issuers;
    }

    private static CompletableFuture<Identity> rejectMissingToken() {
        return CompletableFuture.failedFuture(Jwts.createRejection(
                "this call requires the header 'Authorization: Bearer <token>' or 'Authorization: DPoP <token>'"));
    }
}
