package io.ltq.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a token toward pods states about itself. Nothing is verified, and a token that is no JWT states nothing. */
public final class TokenClaims {
    private final JsonNode claims;

    private TokenClaims(JsonNode claims) {
        this.claims = claims;
    }

    public static TokenClaims parseToken(String token) {
        String[] parts = token.split("\\.", 4);
        try {
            return new TokenClaims(
                    parts.length == 3
                            ? Json.MAPPER.readTree(Base64.getUrlDecoder().decode(parts[1]))
                            : MissingNode.getInstance());
        } catch (IOException | IllegalArgumentException opaqueToken) {
            return new TokenClaims(MissingNode.getInstance());
        }
    }

    /** Returns the claims of the token in {@code credential}, or none if it has no token. */
    public static TokenClaims parseCredential(@Nullable PodCredential credential) {
        return parseToken(credential instanceof PodCredential.Token token ? token.token() : "");
    }

    /** Returns whether the credentials are JWTs of different users, or name different clients. */
    public static boolean haveDifferentUsers(@Nullable PodCredential first, @Nullable PodCredential second) {
        if (first instanceof PodCredential.ClientCredentials client
                && second instanceof PodCredential.ClientCredentials other) {
            return !client.issuer().equals(other.issuer()) || !client.clientId().equals(other.clientId());
        }
        List<String> firstUser = parseCredential(first).findUser();
        List<String> secondUser = parseCredential(second).findUser();
        return firstUser != null && secondUser != null && !firstUser.equals(secondUser);
    }

    /** Returns {@code iss} with {@code webid}, or else with {@code sub}; null if the token names no user. */
    public @Nullable List<String> findUser() {
        String subject =
                claims.path(claims.hasNonNull("webid") ? "webid" : "sub").asText();
        return subject.isEmpty() ? null : List.of(claims.path("iss").asText(), subject);
    }

    /** Returns {@code cnf.jkt}, or the empty string if the token is bound to no key. */
    public String getKeyThumbprint() {
        return claims.path("cnf").path("jkt").asText();
    }

    /** Returns {@code iat} in epoch milliseconds. */
    public OptionalLong findIssueMillis() {
        return findMillis("iat");
    }

    /** Returns {@code exp} in epoch milliseconds. */
    public OptionalLong findExpiryMillis() {
        return findMillis("exp");
    }

    private OptionalLong findMillis(String claimName) {
        JsonNode seconds = claims.path(claimName);
        return seconds.isNumber() ? OptionalLong.of((long) (1000 * seconds.asDouble())) : OptionalLong.empty();
    }
}
