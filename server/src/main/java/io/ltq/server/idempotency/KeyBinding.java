package io.ltq.server.idempotency;

import java.util.Comparator;
import java.util.UUID;

/**
 * The query of one key, or the use of one proof. The journal of version 0.2.0 lacks the last two components.
 *
 * @param key the digest of the key and its owner
 * @param createdAtMillis the wall-clock time of the proposal, which only breaks ties
 * @param lifetimeMillis how long the receiver keeps the binding at least. With 0, a proposal is a lookup and a journal line a removal
 * @param userHash identifies the user to whom the binding is charged
 * @param isProof whether it ends with its lifetime. Otherwise it also lasts as long as the log of its query
 */
record KeyBinding(UUID key, String queryId, long createdAtMillis, long lifetimeMillis, long userHash, boolean isProof) {
    static final Comparator<KeyBinding> BY_AGE =
            Comparator.comparingLong(KeyBinding::createdAtMillis).thenComparing(KeyBinding::queryId);

    /** The id for which a registrar votes if it has no room for the user's proposal. */
    static final String NO_CAPACITY_ID = "no capacity";

    KeyBinding(UUID key, String queryId, long createdAtMillis, long lifetimeMillis) {
        this(key, queryId, createdAtMillis, lifetimeMillis, 0, false);
    }

    KeyBinding withLifetime(long newLifetimeMillis) {
        return new KeyBinding(key, queryId, createdAtMillis, newLifetimeMillis, userHash, isProof);
    }
}
