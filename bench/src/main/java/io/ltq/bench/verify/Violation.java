package io.ltq.bench.verify;

/** Evidence that a check failed; {@code subject} is the id of a query or the URL of a pod. */
public record Violation(Check check, String subject, String detail) {
    @Override
    public String toString() {
        return check.getWireName() + ": " + subject + ": " + detail;
    }
}
