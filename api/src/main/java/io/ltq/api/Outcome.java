package io.ltq.api;

/** What became of one reachable URL. */
public enum Outcome implements WireNamed {
    READ,
    REDIRECTED,
    DENIED,
    ABSENT,
    NOT_RDF,
    FAILED,
    SKIPPED
}
