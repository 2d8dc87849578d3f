package io.ltq.api;

/** Whether the request for a document carried a credential. */
public enum Access implements WireNamed {
    ANONYMOUS,
    CREDENTIALED
}
