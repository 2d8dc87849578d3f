package io.ltq.bench.verify;

import java.util.List;
import java.util.Locale;

/**
 * The verdict on a run.
 *
 * @param answerCount the queries whose answer was verified in full; the others have only their stream checked
 */
public record VerificationReport(
        long acceptedCount,
        long resumedCount,
        long answerCount,
        long podRequestCount,
        long clockSkewMillis,
        List<Violation> violations) {
    private static final int MAX_EXAMPLES_PER_CHECK = 3;

    /** A run without any verified answer proves nothing, and so does not pass. */
    public boolean hasPassed() {
        return violations.isEmpty() && answerCount > 0;
    }

    public String formatReport() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "Checked %,d accepted queries (%,d resumed), %,d answers in full and %,d pod requests, allowing for %,d ms of clock skew%n",
                acceptedCount,
                resumedCount,
                answerCount,
                podRequestCount,
                clockSkewMillis));
        for (Check check : Check.values()) {
            List<Violation> found = violations.stream()
                    .filter(violation -> violation.check() == check)
                    .toList();
            text.append(String.format(
                    Locale.ROOT,
                    "  %-5s%s%s%n",
                    found.isEmpty() ? "ok" : "FAIL",
                    check.getDescription(),
                    found.isEmpty() ? "" : " (" + found.size() + " violations)"));
            found.stream()
                    .limit(MAX_EXAMPLES_PER_CHECK)
                    .forEach(violation -> text.append(String.format("         %s%n", violation)));
        }
        String verdict = violations.isEmpty() ? "INCONCLUSIVE: the record has no manifest" : "VIOLATED";
        return text.append(hasPassed() ? "VERIFIED" : verdict).toString();
    }
}
