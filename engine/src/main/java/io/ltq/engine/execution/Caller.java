package io.ltq.engine.execution;

import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf a query runs.
 *
 * @param user null for an anonymous caller
 * @param credential the credential toward pods; it is never logged
 * @param reuseScope a query may start from an earlier one only if this is equal in both, and not null
 */
public record Caller(
        @Nullable String user,
        @Nullable PodCredential credential,
        @Nullable String reuseScope) {
    public static final Caller ANONYMOUS = new Caller(null, null, computeReuseScope(null, null, null));

    private record Sender(
            @Nullable String user,
            @Nullable String clientId,
            @Nullable PodCredential podCredential) {}

    /** Creates a caller whose queries are unrelated to all others. */
    public Caller(@Nullable String user, @Nullable PodCredential credential) {
        this(user, credential, null);
    }

    /** Hashes everything by which pods can tell the senders of two queries apart. */
    public static String computeReuseScope(
            @Nullable String user, @Nullable String clientId, @Nullable PodCredential podCredential) {
        byte[] json = Json.encodeValue(new Sender(user, clientId, podCredential));
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(json));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java runtime has SHA-256", e);
        }
    }
}
