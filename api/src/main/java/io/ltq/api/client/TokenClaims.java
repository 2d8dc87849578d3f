package io.ltq.api.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;

/** A JWT's user and expiry, each empty or 0 if absent. They are not verified, so they may only tell tokens apart. */
record TokenClaims(String issuer, String subject, long expirySeconds) {
    private static final TokenClaims EMPTY = new TokenClaims("", "", 0);

    /** Returns empty claims if {@code token} is not a JWT. */
    static TokenClaims parseToken(String token) {
        String[] parts = token.split("\\.", -1);
        if (parts.length < 2) {
            return EMPTY;
        }
        try {
            JsonNode claims = Json.MAPPER.readTree(Base64.getUrlDecoder().decode(parts[1]));
            return new TokenClaims(
                    claims.path("iss").asText(),
                    claims.path(claims.hasNonNull("webid") ? "webid" : "sub").asText(),
                    claims.path("exp").asLong());
        } catch (IOException | IllegalArgumentException e) {
            return EMPTY;
        }
    }

    boolean isKnownUnexpired() {
        return expirySeconds > Instant.now().getEpochSecond();
    }

    boolean hasSameUser(TokenClaims other) {
        return issuer.equals(other.issuer) && subject.equals(other.subject);
    }
}
