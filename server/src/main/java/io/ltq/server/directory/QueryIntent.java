package io.ltq.server.directory;

import io.ltq.api.PodCredential;
import org.jspecify.annotations.Nullable;

/** What a call does to an interrupted query. */
public sealed interface QueryIntent {
    /** Leaves it interrupted. */
    record Read() implements QueryIntent {}

    /** Takes it over, or renews a running query's credential, with {@code podCredential} or else the caller's token. */
    record Resume(@Nullable PodCredential podCredential) implements QueryIntent {}

    /** Takes it over and ends it without a fetch. */
    record Cancel() implements QueryIntent {}
}
