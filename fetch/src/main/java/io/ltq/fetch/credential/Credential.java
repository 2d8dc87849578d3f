package io.ltq.fetch.credential;

import io.ltq.api.LtqException;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A user's credential, ready for use toward pods.
 *
 * @param scope anonymous if the credential is withheld from every pod
 * @param tokenScope identifies the token. It differs from {@code scope} for a token with {@code expiresAt}, as those of client credentials have
 * @param bearerToken the one token of {@code tokenSource}, if that is a bearer token
 */
public record Credential(
        CredentialScope scope,
        CredentialScope tokenScope,
        @Nullable AccessToken bearerToken,
        TokenSource tokenSource,
        SigningPool signingPool) {
    /** Returns whether {@code other} is another token of the same client, or the same token with another expiry. */
    public boolean isOtherTokenOfClient(@Nullable Credential other) {
        return other != null && scope.equals(other.scope) && !tokenScope.equals(other.tokenScope);
    }

    /** A bearer token is restricted to the bearer origins, because its receiver could use it elsewhere. */
    public boolean isUsableAt(OriginRules rules) {
        return bearerToken == null ? !scope.isAnonymous() : rules.acceptsBearer();
    }

    /**
     * Returns the token for one GET of {@code url}. The future is complete unless the key is
     * too expensive for an event loop. Call it before taking a permit, so that the wait delays no other user.
     *
     * @param user who is charged for an expensive signature
     * @param isCancelled whether the token is no longer needed
     */
    public CompletableFuture<AccessToken> requestToken(DocumentUrl url, String user, BooleanSupplier isCancelled) {
        CompletableFuture<AccessToken> issued = tokenSource.getToken();
        AccessToken token = issued.isDone() && !issued.isCompletedExceptionally() ? issued.join() : null;
        return token != null && token.hasExpensiveProofs()
                ? signingPool.signProof(token, url, user, isCancelled)
                : issued;
    }

    /** Returns the cause of a failed {@link #requestToken}, which quotes no secret. */
    public static String describeFailure(CompletableFuture<AccessToken> failed) {
        Throwable failure = failed.handle((token, error) -> error).join();
        return (failure instanceof LtqException ? failure : failure.getCause()) instanceof LtqException cause
                ? cause.getDetail()
                : "the credential yields no token";
    }
}
