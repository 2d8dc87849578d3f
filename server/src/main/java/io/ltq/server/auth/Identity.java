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
 */
public record Identity(
        @Nullable String user,
        @Nullable PodCredential credential,
        @Nullable String owner) {
    public static final Identity ANONYMOUS = new Identity(null, null);

    private static final String CREDENTIAL_PREFIX = "credential ";

    public Identity(@Nullable String user, @Nullable PodCredential credential) {
        this(user, credential, user);
    }

    /** Makes {@code podCredential} the owner if there is none yet, so that a query's id alone reveals no private rows. */
    public Identity bindTo(@Nullable PodCredential podCredential) {
        if (owner != null || podCredential == null) {
            return this;
        }
        if (!(podCredential instanceof PodCredential.Dpop dpop)) {
            return new Identity(null, null, CREDENTIAL_PREFIX + hashValue(podCredential));
        }
        // A key outlasts its tokens. Its public part would not do, because every pod has seen it.
        String keyHash = hashValue(
                "key " + dpop.privateJwk().get("d") + " " + dpop.privateJwk().get("p"));
        // A backend may bind the tokens of all its users to one key.
        Object tokenUser = TokenClaims.parseToken(dpop.token()).findUser();
        return new Identity(
                null,
                null,
                CREDENTIAL_PREFIX + keyHash + " " + hashValue(tokenUser != null ? tokenUser : dpop.token()));
    }

    /** Returns whether the credentials are JWTs of different users, or name different clients. */
    public static boolean haveDifferentUsers(@Nullable PodCredential first, @Nullable PodCredential second) {
        if (first instanceof PodCredential.ClientCredentials client
                && second instanceof PodCredential.ClientCredentials other) {
            return !client.issuer().equals(other.issuer()) || !client.clientId().equals(other.clientId());
        }
        List<String> firstUser = TokenClaims.parseCredential(first).findUser();
        List<String> secondUser = TokenClaims.parseCredential(second).findUser();
        return firstUser != null && secondUser != null && !firstUser.equals(secondUser);
    }

    private static String hashValue(Object value) {
        return Hashing.sha256().hashBytes(Json.encodeValue(value)).toString();
    }
}
