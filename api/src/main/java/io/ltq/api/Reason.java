package io.ltq.api;

/** Why a reachable URL makes an answer partial. */
public enum Reason implements WireNamed {
    TIMEOUT(Outcome.FAILED),
    UNREACHABLE(Outcome.FAILED),
    HTTP_ERROR(Outcome.FAILED),
    PARSE_ERROR(Outcome.FAILED),
    TOO_LARGE(Outcome.FAILED),
    TOO_MANY_REDIRECTS(Outcome.FAILED),
    CREDENTIAL_REJECTED(Outcome.FAILED),
    MAX_DOCUMENTS(Outcome.SKIPPED),
    DEADLINE(Outcome.SKIPPED),
    POD_RATE_LIMIT(Outcome.SKIPPED),
    POD_UNAVAILABLE(Outcome.SKIPPED),
    LIMIT_REACHED(Outcome.SKIPPED),
    CANCELLED(Outcome.SKIPPED),
    BLOCKED_ADDRESS(Outcome.SKIPPED),
    CREDENTIAL_WITHHELD(Outcome.SKIPPED),

    /** The pod limit left only the anonymous variant of a document that may differ for this user. */
    ANONYMOUS_COPY(Outcome.READ);

    private final Outcome outcome;

    Reason(Outcome outcome) {
        this.outcome = outcome;
    }

    public Outcome getOutcome() {
        return outcome;
    }
}
