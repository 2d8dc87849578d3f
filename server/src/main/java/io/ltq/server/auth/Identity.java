package io.ltq.server.auth;

import com.google.common.hash.Hashing;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.TokenClaims;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param user the issuer, a space, and the WebID or subject; null for an anonymous request
 * @param credential the credential toward pods unless the request brings another
 * @param owner whose queries the sender may see: the user, else a hash of the pod credential, else null for everyone's
 * @param renewal present if {@code owner} is that of a {@code dpop} credential whose token names a user
 */
public record Identity(
        @Nullable String user,
        @Nullable PodCredential credential,
        @Nullable String owner,
        @Nullable Renewal renewal) {
    public static final Identity ANONYMOUS = new Identity(null, null);

    private static final String CREDENTIAL_PREFIX = "credential ";

    /** Once the token of {@code credential} is verified, its sender is {@code owner}, which covers all tokens with its key and user. */
    public record Renewal(PodCredential.Dpop credential, String owner) {}

    public Identity(@Nullable String user, @Nullable PodCredential credential) {
        this(user, credential, user, null);
    }

    /** Makes {@code podCredential} the owner if there is none yet, so that a query's id alone reveals no private rows. */
    public Identity bindTo(@Nullable PodCredential podCredential) {
        if (owner != null || podCredential == null) {
            return this;
        }
        if (!(podCredential instanceof PodCredential.Dpop dpop)) {
            return new Identity(null, null, CREDENTIAL_PREFIX + hashValue(podCredential), null);
        }
        // A key outlasts its tokens. Its public part would not do, because every pod has seen it.
        String prefix = CREDENTIAL_PREFIX
                + hashValue("key " + dpop.privateJwk().get("d") + " "
                        + dpop.privateJwk().get("p"));
        // A backend may bind the tokens of all its users to one key. With the thumbprint, a token that the issuer has
        // bound to another key is no renewal.
        TokenClaims claims = TokenClaims.parseToken(dpop.token());
        List<String> tokenUser = claims.findUser();
        Renewal tokenRenewal = tokenUser == null
                ? null
                : new Renewal(dpop, prefix + " " + hashValue(List.of(tokenUser, claims.getKeyThumbprint())));
        return new Identity(
                null,
                null,
                (tokenRenewal == null ? prefix : tokenRenewal.owner()) + " " + hashValue(dpop.token()),
                tokenRenewal);
    }

    /** Returns the owner of the sender's idempotency keys, which a renewed {@code dpop} token must find again. */
    public @Nullable String getKeyOwner() {
        return renewal == null ? owner : renewal.owner();
    }

    private static String hashValue(Object value) {
        return Hashing.sha256().hashBytes(Json.encodeValue(value)).toString();
    }
}
