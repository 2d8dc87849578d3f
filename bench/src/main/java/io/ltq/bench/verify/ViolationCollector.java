package io.ltq.bench.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the first few violations of each check for one query, since one defect can affect every entry. */
final class ViolationCollector {
    private static final int MAX_VIOLATIONS_PER_CHECK = 3;

    private final String queryId;
    private final List<Violation> violations = new ArrayList<>();
    private final Map<Check, Integer> counts = new EnumMap<>(Check.class);

    ViolationCollector(String queryId) {
        this.queryId = queryId;
    }

    void addViolation(Check check, String detail) {
        if (counts.merge(check, 1, Integer::sum) <= MAX_VIOLATIONS_PER_CHECK) {
            violations.add(new Violation(check, queryId, detail));
        }
    }

    void requireEqual(Check check, String name, @Nullable Object actual, @Nullable Object expected) {
        if (!Objects.equals(actual, expected)) {
            addViolation(check, name + " is " + actual + ", expected " + expected);
        }
    }

    List<Violation> getViolations() {
        return List.copyOf(violations);
    }
}
