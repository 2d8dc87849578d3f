package io.ltq.engine.execution;

import io.ltq.api.PodCredential;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf a query runs.
 *
 * @param user null for an anonymous caller
 * @param credential the credential toward pods; it is never logged
 */
public record Caller(@Nullable String user, @Nullable PodCredential credential) {
    public static final Caller ANONYMOUS = new Caller(null, null);
}
