package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A credential toward pods. It is never stored, and {@code toString} reveals none of it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = PodCredential.Bearer.class, name = "bearer"),
    @JsonSubTypes.Type(value = PodCredential.Dpop.class, name = "dpop"),
    @JsonSubTypes.Type(value = PodCredential.ClientCredentials.class, name = "client_credentials"),
    @JsonSubTypes.Type(value = PodCredential.Withheld.class, name = "withheld")
})
public sealed interface PodCredential {
    /** The request header that carries, as JSON, the credential to which an anonymous query belongs. */
    String HEADER_NAME = "Ltq-Pod-Credential";

    /** Above what common servers accept in a header. */
    int MAX_TOKEN_LENGTH = 64 << 10;

    /** Applies to a key as JSON, and to each field of client credentials. A private RSA key of 8,192 bits has 6,400. */
    int MAX_FIELD_LENGTH = 16 << 10;

    /** The latest {@link Token#expiresAt} that RFC 3339 can express. It suits a token that never expires. */
    Instant MAX_EXPIRY = Instant.parse("9999-12-31T23:59:59.999999999Z");

    /**
     * An access token. Many pods treat an expired token as none, and no response distinguishes that from a missing document.
     * A query is therefore refused unless {@link #findExpiryMillis} is present.
     */
    sealed interface Token extends PodCredential {
        String token();

        /** Returns the time from which pods refuse the token. It is ignored if the token is a JWT with {@code exp}. */
        @Nullable
        Instant expiresAt();

        Token withExpiresAt(@Nullable Instant newExpiresAt);

        /** Returns the token's {@code exp}, or else {@link #expiresAt}, in epoch milliseconds. */
        default OptionalLong findExpiryMillis() {
            OptionalLong claimedMillis = TokenClaims.parseToken(token()).findExpiryMillis();
            Instant expiresAt = expiresAt();
            return claimedMillis.isPresent() || expiresAt == null
                    ? claimedMillis
                    : OptionalLong.of(expiresAt.toEpochMilli());
        }
    }

    /** A replayable token, sent to the configured bearer origins only. */
    record Bearer(
            String token,

            @JsonSerialize(using = ToStringSerializer.class) @Nullable
            Instant expiresAt) implements Token {
        public Bearer {
            requireToken(token);
            requireExpiryRange(expiresAt);
        }

        /** {@code token} must be a JWT with {@code exp}. */
        public Bearer(String token) {
            this(token, null);
        }

        @JsonCreator
        static Bearer parseFields(
                @JsonProperty("token") String token, @JsonProperty("expiresAt") @Nullable String expiresAt) {
            return new Bearer(token, parseExpiry(expiresAt));
        }

        @Override
        public Bearer withExpiresAt(@Nullable Instant newExpiresAt) {
            return new Bearer(token, newExpiresAt);
        }

        @Override
        public String toString() {
            return "Bearer[redacted]";
        }
    }

    /** A token bound to the key {@code privateJwk}, which signs a proof for each request (RFC 9449). */
    record Dpop(
            String token,
            Map<String, Object> privateJwk,

            @JsonSerialize(using = ToStringSerializer.class) @Nullable
            Instant expiresAt)
            implements Token {
        public Dpop {
            requireToken(token);
            requireField(privateJwk, "privateJwk");
            requireLength(Json.encodeValue(privateJwk).length, MAX_FIELD_LENGTH, "privateJwk");
            requireExpiryRange(expiresAt);
        }

        /** {@code token} must be a JWT with {@code exp}. */
        public Dpop(String token, Map<String, Object> privateJwk) {
            this(token, privateJwk, null);
        }

        @JsonCreator
        static Dpop parseFields(
                @JsonProperty("token") String token,
                @JsonProperty("privateJwk") Map<String, Object> privateJwk,
                @JsonProperty("expiresAt") @Nullable String expiresAt) {
            return new Dpop(token, privateJwk, parseExpiry(expiresAt));
        }

        @Override
        public Dpop withExpiresAt(@Nullable Instant newExpiresAt) {
            return new Dpop(token, privateJwk, newExpiresAt);
        }

        @Override
        public String toString() {
            return "Dpop[redacted]";
        }
    }

    /** OAuth client credentials that the engine exchanges at {@code issuer} for DPoP-bound tokens. */
    record ClientCredentials(String issuer, String clientId, String clientSecret) implements PodCredential {
        public ClientCredentials {
            requireText(issuer, MAX_FIELD_LENGTH, "issuer");
            requireText(clientId, MAX_FIELD_LENGTH, "clientId");
            requireText(clientSecret, MAX_FIELD_LENGTH, "clientSecret");
        }

        @Override
        public String toString() {
            return "ClientCredentials[redacted]";
        }
    }

    /**
     * Internal to ltq: a token that a node has obtained with the client credentials whose hash is {@code clientHash}. Tokens
     * with the same hash share responses. It is no JSON subtype, so that no API request can supply a hash.
     */
    record IssuedToken(Dpop dpop, String clientHash) implements PodCredential {
        @Override
        public String toString() {
            return "IssuedToken[redacted]";
        }
    }

    /** The user has access that ltq is not given, so a private document is {@code credential_withheld}, not denied. */
    record Withheld() implements PodCredential {}

    /** Returns this credential without {@link Token#expiresAt}, which pods never see and which identifies nobody. */
    default PodCredential withoutExpiry() {
        return this instanceof Token token && token.expiresAt() != null ? token.withExpiresAt(null) : this;
    }

    /** RFC 3339 permits a space in place of the T. */
    private static @Nullable Instant parseExpiry(@Nullable String expiresAt) {
        try {
            return expiresAt == null ? null : Instant.parse(expiresAt.replace(' ', 'T'));
        } catch (DateTimeParseException e) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "podCredential.expiresAt must be an RFC 3339 date-time with an offset, such as 2030-01-31T12:00:00Z");
        }
    }

    private static void requireExpiryRange(@Nullable Instant expiresAt) {
        if (expiresAt != null && (expiresAt.isAfter(MAX_EXPIRY) || expiresAt.isBefore(Instant.EPOCH))) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "podCredential.expiresAt must be in the years 1970 to 9999, got " + expiresAt);
        }
    }

    private static void requireField(@Nullable Object value, String name) {
        if (value == null) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, "podCredential." + name + " is required");
        }
    }

    private static void requireText(String text, int maxLength, String name) {
        requireField(text, name);
        requireLength(text.length(), maxLength, name);
    }

    private static void requireLength(int length, int maxLength, String name) {
        if (length > maxLength) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "podCredential." + name + " must have at most " + maxLength + " characters, got " + length);
        }
    }

    /** The token becomes a header value, so it must not be able to end that header. */
    private static void requireToken(String token) {
        requireText(token, MAX_TOKEN_LENGTH, "token");
        // Every owner checks every query's token, and a stream takes more than twice as long as this loop.
        int validCount = 0;
        while (validCount < token.length() && token.charAt(validCount) > ' ' && token.charAt(validCount) <= '~') {
            validCount++;
        }
        if (token.isEmpty() || validCount < token.length()) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "podCredential.token must consist of visible ASCII characters");
        }
    }
}
