package io.ltq.server.idempotency;

import java.util.Comparator;
import java.util.UUID;

/**
 * The query of one key.
 *
 * @param key the digest of the key and its owner
 * @param createdAtMillis the wall-clock time of the proposal, which only breaks ties
 * @param lifetimeMillis how long the receiver keeps the binding. With 0, a proposal is a lookup and a journal line a removal
 */
record KeyBinding(UUID key, String queryId, long createdAtMillis, long lifetimeMillis) {
    static final Comparator<KeyBinding> BY_AGE =
            Comparator.comparingLong(KeyBinding::createdAtMillis).thenComparing(KeyBinding::queryId);

    KeyBinding withLifetime(long newLifetimeMillis) {
        return new KeyBinding(key, queryId, createdAtMillis, newLifetimeMillis);
    }
}
