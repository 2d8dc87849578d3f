package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;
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

    /** A replayable token, sent to the configured bearer origins only. */
    record Bearer(String token) implements PodCredential {
        public Bearer {
            requireToken(token);
        }

        @Override
        public String toString() {
            return "Bearer[redacted]";
        }
    }

    /** A token bound to the key {@code privateJwk}, which signs a proof for each request (RFC 9449). */
    record Dpop(String token, Map<String, Object> privateJwk) implements PodCredential {
        public Dpop {
            requireToken(token);
            requireField(privateJwk, "privateJwk");
            requireLength(Json.encodeValue(privateJwk).length, MAX_FIELD_LENGTH, "privateJwk");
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
     *
     * @param expiryMillis the end of the grant's {@code expires_in} on the cluster's clock, for a token without {@code exp}
     */
    record IssuedToken(Dpop dpop, String clientHash, long expiryMillis) implements PodCredential {
        @Override
        public String toString() {
            return "IssuedToken[redacted]";
        }
    }

    /** The user has access that ltq is not given, so a private document is {@code credential_withheld}, not denied. */
    record Withheld() implements PodCredential {}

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
        if (token.isEmpty() || !token.chars().allMatch(character -> character > ' ' && character <= '~')) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "podCredential.token must consist of visible ASCII characters");
        }
    }
}
