package io.ltq.fetch;

/** Whose requests have been waiting for connections or body buffers. Waits that one provider or slow pods cause do not count. */
public enum BacklogExtent {
    NONE,
    /** One or two users' bodies wait for buffers. */
    FEW_USERS,
    /** More users' bodies wait for buffers, or requests wait for connections at most providers. */
    WIDESPREAD
}
