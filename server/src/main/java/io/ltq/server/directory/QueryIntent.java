package io.ltq.server.directory;

import io.ltq.api.PodCredential;
import org.jspecify.annotations.Nullable;

/** What a call does to an interrupted query. */
public sealed interface QueryIntent {
    /** Leaves it interrupted. */
    record Read() implements QueryIntent {}

    /** Takes it over, with {@code podCredential} or else the caller's own token toward pods. */
    record Resume(@Nullable PodCredential podCredential) implements QueryIntent {}

    /** Takes it over and ends it without a fetch. */
    record Cancel() implements QueryIntent {}
}
