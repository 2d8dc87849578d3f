package io.ltq.engine.reachability;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Reachability;
import java.util.BitSet;
import java.util.List;
import org.apache.jena.sparql.core.TriplePath;

/**
 * The seeds and the rule in effect for a query, with defaults applied. Immutable.
 *
 * @param reachability the rule as the {@code accepted} event and the manifest report it
 * @param required the request's {@code required} path; without starts if it has none
 * @param patterns the query's distinct triple patterns
 */
public record CompiledRule(
        List<String> seeds,
        Reachability reachability,
        LinkRule links,
        DocumentScope scope,
        PathAutomaton required,
        List<TriplePath> patterns) {
    private static final int MAX_DESCRIBED_LINES = 100;

    public String describeRule() {
        StringBuilder text = new StringBuilder("Reachability: ")
                .append(requireNonNull(reachability.rule()).getWireName());
        if (reachability.within() != null) {
            text.append(" within ").append(reachability.within());
        }
        List<String> lines = links.describeLinks();
        lines.stream()
                .limit(MAX_DESCRIBED_LINES)
                .forEach(line -> text.append("\n  ").append(line));
        if (lines.size() > MAX_DESCRIBED_LINES) {
            text.append("\n  and ").append(lines.size() - MAX_DESCRIBED_LINES).append(" more");
        }
        required.describeLinks().forEach(line -> text.append("\nRequired: ").append(line));
        return text.toString();
    }

    /** Returns the indexes of the {@link #patterns} for which a term in {@code state} is read; none if that is unknown. */
    public BitSet getRemainingPatterns(int state) {
        return ((PathAutomaton) links).getRemainingPatterns(state);
    }
}
