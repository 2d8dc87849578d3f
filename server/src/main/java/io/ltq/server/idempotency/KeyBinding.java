package io.ltq.server.idempotency;

import java.util.UUID;

/**
 * The query of one key.
 *
 * @param key the digest of the key and its owner
 * @param createdAtMillis the wall-clock time of the proposal, which only breaks ties
 * @param lifetimeMillis how long the receiver keeps the binding; with 0 it only reports the binding that it has
 */
record KeyBinding(UUID key, String queryId, long createdAtMillis, long lifetimeMillis) {}
