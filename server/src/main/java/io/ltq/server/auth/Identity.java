package io.ltq.server.auth;

import static io.ltq.engine.record.QueryHeader.CREDENTIAL_PREFIX;
import static io.ltq.engine.record.QueryHeader.OWNER_SEPARATOR;

import com.google.common.hash.Hashing;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.TokenClaims;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param user the issuer, a space, and the WebID or subject; null for an anonymous request
 * @param clientId the application to which the user's token was issued, if it names one
 * @param credential the credential toward pods unless the request brings another
 * @param owner whose queries the sender may see: the user, else the hashes of the pod credentials, else null for everyone's
 * @param keyOwners the owners of the sender's idempotency keys, which a renewed {@code dpop} token must find again
 * @param renewals one for each {@code dpop} credential in {@code owner} whose token names a user
 */
public record Identity(
        @Nullable String user,
        @Nullable String clientId,
        @Nullable PodCredential credential,
        @Nullable String owner,
        List<String> keyOwners,
        List<Renewal> renewals) {
    public static final Identity ANONYMOUS = new Identity(null, null);

    /** Once the token of {@code credential} is verified, its sender is {@code owner}, which covers all tokens with its key and user. */
    public record Renewal(PodCredential.Dpop credential, String owner) {}

    public Identity(@Nullable String user, @Nullable PodCredential credential) {
        this(user, null, credential);
    }

    public Identity(@Nullable String user, @Nullable String clientId, @Nullable PodCredential credential) {
        this(user, clientId, credential, user, Stream.ofNullable(user).toList(), List.of());
    }

    static Identity ofCredentialOwner(String owner) {
        return new Identity(null, null, null, owner, List.of(owner), List.of());
    }

    /** Binds to both credentials, so that either proves the ownership of a query, and a new query belongs to both. */
    public Identity bindTo(@Nullable PodCredential firstCredential, @Nullable PodCredential secondCredential) {
        Identity first = bindTo(firstCredential);
        Identity second = bindTo(secondCredential);
        if (first.owner == null) {
            return second;
        }
        if (second.owner == null || second.owner.equals(first.owner)) {
            return first;
        }
        return new Identity(
                null,
                null,
                null,
                first.owner + OWNER_SEPARATOR + second.owner,
                Stream.concat(first.keyOwners.stream(), second.keyOwners.stream())
                        .distinct()
                        .toList(),
                Stream.concat(first.renewals.stream(), second.renewals.stream()).toList());
    }

    /** Makes {@code podCredential} the owner if there is none yet, so that a query's id alone reveals no private rows. */
    public Identity bindTo(@Nullable PodCredential podCredential) {
        if (owner != null || podCredential == null) {
            return this;
        }
        if (!(podCredential instanceof PodCredential.Dpop dpop)) {
            return ofCredentialOwner(CREDENTIAL_PREFIX + hashValue(podCredential.withoutExpiry()));
        }
        // A key outlasts its tokens. Its public part would not do, because every pod has seen it.
        String prefix = CREDENTIAL_PREFIX
                + hashValue("key " + dpop.privateJwk().get("d") + " "
                        + dpop.privateJwk().get("p"));
        // A backend may bind the tokens of all its users to one key. With the thumbprint, a token that the issuer has
        // bound to another key is no renewal.
        TokenClaims claims = TokenClaims.parseToken(dpop.token());
        List<String> tokenUser = claims.findUser();
        String tokenSuffix = " " + hashValue(dpop.token());
        if (tokenUser == null) {
            return ofCredentialOwner(prefix + tokenSuffix);
        }
        String keyOwner = prefix + " " + hashValue(List.of(tokenUser, claims.getKeyThumbprint()));
        return new Identity(
                null, null, null, keyOwner + tokenSuffix, List.of(keyOwner), List.of(new Renewal(dpop, keyOwner)));
    }

    /** Returns {@link #owner} as if all {@link #renewals} were verified. */
    public @Nullable String getUnverifiedOwner() {
        return keyOwners.isEmpty() ? null : String.join(OWNER_SEPARATOR, keyOwners);
    }

    private static String hashValue(Object value) {
        return Hashing.sha256().hashBytes(Json.encodeValue(value)).toString();
    }
}
