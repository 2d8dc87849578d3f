package io.ltq.api;

/** The label of an ended query: complete exactly when no manifest entry is failed or skipped. */
public enum Completeness implements WireNamed {
    COMPLETE,
    PARTIAL
}
