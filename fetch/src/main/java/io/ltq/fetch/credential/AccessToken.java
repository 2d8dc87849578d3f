package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.nimbusds.jose.util.Base64URL;
import io.ltq.api.PodCredential;
import io.ltq.api.TokenClaims;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.Sha256;
import io.ltq.fetch.http.TokenGrant;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A token and, if it is bound to a key, the signer of its proofs or one proof that was signed ahead. Thread-safe. */
public final class AccessToken {
    /** Servers accept a proof for a minute or more. */
    private static final long MAX_PROOF_AGE_NANOS = SECONDS.toNanos(30);

    private record SignedProof(HeaderField field, long signedAtNanos, TimeSource time, AtomicBoolean isUsed) {
        boolean tryUse() {
            return !isUsed.getAndSet(true) && time.getNanos() - signedAtNanos < MAX_PROOF_AGE_NANOS;
        }
    }

    private final HeaderField authorization;
    private final List<HeaderField> bearerFields;
    private final @Nullable ProofSigner signer;
    private final @Nullable String tokenHash;
    private final @Nullable SignedProof signedProof;
    private final long expiryMillis;
    private final boolean statesExpiry;

    AccessToken(PodCredential.Token credential, @Nullable ProofSigner signer) {
        String token = credential.token();
        this.signer = signer;
        authorization = new HeaderField(HeaderField.Name.AUTHORIZATION, (signer == null ? "Bearer " : "DPoP ") + token);
        bearerFields = List.of(authorization);
        tokenHash = signer == null
                ? null
                : Base64URL.encode(Sha256.computeHash(token.getBytes(US_ASCII))).toString();
        signedProof = null;
        expiryMillis = credential.findExpiryMillis().orElse(Long.MAX_VALUE);
        // Every query opens a session at every owner, so the usual token is parsed only once.
        statesExpiry = credential.expiresAt() == null
                ? expiryMillis != Long.MAX_VALUE
                : TokenClaims.parseToken(token).findExpiryMillis().isPresent();
    }

    private AccessToken(AccessToken token, SignedProof signedProof) {
        signer = token.signer;
        authorization = token.authorization;
        bearerFields = token.bearerFields;
        tokenHash = token.tokenHash;
        this.signedProof = signedProof;
        expiryMillis = token.expiryMillis;
        statesExpiry = token.statesExpiry;
    }

    /** Returns the epoch time from which pods refuse this token, or {@link Long#MAX_VALUE} if that is unknown. */
    public long getExpiryMillis() {
        return expiryMillis;
    }

    /** Returns whether the expiry is the token's {@code exp}. Otherwise it is a time on the cluster's clock. */
    public boolean statesExpiry() {
        return statesExpiry;
    }

    /**
     * Returns the fields that authorize one request for {@code url}, or null if the proof was signed ahead and is used or too
     * old. The caller then needs another token from {@link Credential#requestToken}.
     */
    public @Nullable List<HeaderField> createHeaderFields(DocumentUrl url) {
        if (signer == null) {
            return bearerFields;
        }
        if (TokenGrant.isRequestedBy(url)) {
            return List.of(
                    new HeaderField(HeaderField.Name.AUTHORIZATION, "Basic " + getValue()),
                    signer.createProof("POST", url, null));
        }
        if (signedProof == null) {
            return List.of(authorization, createProof("GET", url));
        }
        return signedProof.tryUse() ? List.of(authorization, signedProof.field()) : null;
    }

    public void prefetchValue(Prefetcher prefetcher) {
        bearerFields.get(0).prefetchValue(prefetcher);
    }

    /**
     * Learns from the response to a request with {@code sentFields} what the server expects in a proof. Returns whether
     * it is a refusal that the next proof may overcome.
     */
    public boolean acceptChallenge(DocumentUrl url, List<HeaderField> sentFields, ResponseHead head) {
        if (signer == null) {
            return false;
        }
        boolean hasNonce = signer.storeNonce(url, head.getField(ResponseHead.Field.DPOP_NONCE));
        if (TokenGrant.isRequestedBy(url)) {
            // A token endpoint demands a nonce in the body of a 400, which is not read.
            return hasNonce && head.getStatus() == HttpResponseStatus.BAD_REQUEST.code();
        }
        if (head.getStatus() != HttpResponseStatus.UNAUTHORIZED.code()) {
            return false;
        }
        String challenge = head.getField(ResponseHead.Field.WWW_AUTHENTICATE);
        if (hasNonce && challenge != null && challenge.contains(ProofSigner.NONCE_ERROR)) {
            return true;
        }
        return signer.switchSpelling(
                url,
                sentFields.stream()
                        .filter(field -> field.getName() == HeaderField.Name.DPOP)
                        .findFirst()
                        .orElseThrow());
    }

    private String getValue() {
        return authorization.getValue().split(" ", 2)[1];
    }

    HeaderField createProof(String method, DocumentUrl url) {
        return requireNonNull(signer).createProof(method, url, tokenHash);
    }

    boolean hasExpensiveProofs() {
        return signer != null && !signer.isCheap();
    }

    /** Returns this token with a proof for one GET of {@code url}. */
    AccessToken signProof(DocumentUrl url, TimeSource time) {
        HeaderField proof = createProof("GET", url);
        return new AccessToken(this, new SignedProof(proof, time.getNanos(), time, new AtomicBoolean()));
    }
}
