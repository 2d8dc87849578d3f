package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.fetch.http.Sha256;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Whose requests a response may serve: those with one exact credential, or anonymous ones. Every cache key and open
 * request has one. It holds a SHA-256 hash, never the credential.
 */
public final class CredentialScope {
    public static final CredentialScope ANONYMOUS = new CredentialScope(new byte[0]);

    private final byte[] credentialHash;
    private final int hashCode;

    private CredentialScope(byte[] credentialHash) {
        this.credentialHash = credentialHash;
        this.hashCode = Arrays.hashCode(credentialHash);
    }

    /**
     * The hash covers the type and every secret, so a DPoP token without its private key has another scope. An issued token
     * has the scope of its client credentials.
     */
    public static CredentialScope of(PodCredential credential) {
        return credential instanceof PodCredential.IssuedToken issued
                ? new CredentialScope(HexFormat.of().parseHex(issued.clientHash()))
                : hashCredential(credential.withoutExpiry());
    }

    /** Identifies one token. The hash covers {@code expiresAt}, since an issuer may extend the same token. */
    static CredentialScope ofToken(PodCredential.Token token) {
        return hashCredential(token);
    }

    private static CredentialScope hashCredential(PodCredential credential) {
        String text = credential instanceof PodCredential.Bearer bearer
                ? "Bearer " + bearer.token() + " " + bearer.expiresAt()
                : Json.MAPPER.valueToTree(credential).toString();
        return new CredentialScope(Sha256.computeHash(text.getBytes(UTF_8)));
    }

    /** Returns {@code token} as a credential of this scope, which must be that of the client that obtained it. */
    PodCredential.IssuedToken bindToken(PodCredential.Dpop token) {
        return new PodCredential.IssuedToken(token, HexFormat.of().formatHex(credentialHash));
    }

    @SuppressWarnings("ReferenceEquality") // Reading a field would be a cache miss.
    public boolean isAnonymous() {
        return this == ANONYMOUS;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof CredentialScope scope
                        && hashCode == scope.hashCode
                        && Arrays.equals(credentialHash, scope.credentialHash));
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    @Override
    public String toString() {
        return isAnonymous() ? "anonymous" : "credentialed";
    }
}
